package skycube.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A format's {@code only_if}, which tells visitors' requests from those that a CDN makes inside itself. The first of its
 * fields that has a value decides, and a line that has none counts.
 */
record RequestCondition(List<Choice> choices, boolean isUsers) {
    static final RequestCondition ALWAYS = new RequestCondition(List.of(), false);

    /** No line has such a value, so every line would be passed over, or the wrong ones. */
    private static final Pattern SYNTAX_OF_OTHER_LANGUAGES =
            Pattern.compile("[\"'`,\\p{Pi}\\p{Pf}]|^[!<>~]|^=\\w|^(?i:not)$");

    /** @param values those with which a line counts, in upper or lower case */
    record Choice(String field, List<String> values) {}

    static RequestCondition parse(String text, boolean isUsers) {
        var choices = new ArrayList<Choice>();
        for (String choice : text.split("\\|", -1)) {
            List<String> words = List.of(choice.strip().split("\\s+", -1));
            if (words.size() < 2) {
                throw new FormatException("only_if needs a field and its values, as in `source eyeball`");
            }
            if (words.stream().anyMatch(SYNTAX_OF_OTHER_LANGUAGES.asPredicate())) {
                throw new FormatException(
                        "only_if takes bare words, as in `source eyeball`, with no quotes, commas or operators, but found "
                                + text);
            }
            choices.add(new Choice(words.getFirst(), words.subList(1, words.size())));
        }
        return new RequestCondition(List.copyOf(choices), isUsers);
    }

    Stream<String> fields() {
        return choices.stream().map(Choice::field);
    }

    RequestCondition readableBy(LineLayout layout) {
        return new RequestCondition(
                choices.stream().filter(choice -> layout.has(choice.field)).toList(), isUsers);
    }

    boolean holdsFor(LineLayout.Fields line) {
        for (Choice choice : choices) {
            if (line.get(choice.field) instanceof String value && !LogValueParser.isMissing(value)) {
                return choice.values.stream().anyMatch(value::equalsIgnoreCase);
            }
        }
        return true;
    }
}
