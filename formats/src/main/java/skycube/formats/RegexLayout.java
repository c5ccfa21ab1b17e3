package skycube.formats;

import java.util.function.Function;
import java.util.regex.Matcher;

/** The fields are the named groups of a regular expression. */
record RegexLayout(LinePattern pattern, Escapes escapes) implements LineLayout {
    @Override
    public boolean has(String name) {
        return pattern.pattern().namedGroups().containsKey(name);
    }

    @Override
    public ParsedLine split(String line, Function<Fields, ParsedLine> mapping) {
        Matcher groups = pattern.matcher(line.stripTrailing());
        return groups.matches()
                ? mapping.apply(name ->
                        groups.group(name) instanceof String value ? escapes.undo(LinePattern.bytesOf(value)) : "")
                : ParsedLine.Misfit.ofLayout("the line does not have the format's layout");
    }
}
