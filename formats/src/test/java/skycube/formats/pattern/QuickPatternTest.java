package skycube.formats.pattern;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;
import skycube.formats.pattern.QuickMatch.Outcome;

class QuickPatternTest {
    private static final String[] ATOMS = {
        "a",
        "b",
        " ",
        "\"",
        ".",
        "\\d",
        "\\S",
        "\\s",
        "\\w",
        "[^\"]",
        "[^]a]",
        "[a-b ]",
        "[]a]",
        "\\.",
        "]",
        "}",
        "\\Qa.\\E",
        "\\Q\\E",
        "$",
        "\\x61",
        "é",
        "ā",
        "\\\\"
    };
    private static final String[] RARE = {
        "^", "\\b", "\\1", "(?i)", "(?<=a)", "[a&&b]", "\\p{L}", "(?>a*)", "[[a]b]", "\\R"
    };
    private static final String[] OPENINGS = {"(", "(", "(?:", "(?:", "(?=", "(?!"};
    private static final String[] QUANTIFIERS = {"*", "+", "?", "{2}", "{0,2}", "{1,}", "{0,20}"};
    private static final String CHARACTERS = "aaaabb  \"1.]}\\\né\u0085";

    @Test
    void itMatchesRandomExpressionsAsJavaDoesOrDeclines() {
        var outcomes = new EnumMap<Outcome, Integer>(Outcome.class);
        for (int seed = 0; seed < Integer.getInteger("seeds", 4_000); seed++) {
            var random = new Random(seed);
            Pattern pattern;
            try {
                pattern = Pattern.compile(expression(random, 0), Pattern.DOTALL);
            } catch (PatternSyntaxException _) {
                continue;
            }
            var quick = new QuickPattern(pattern);
            for (int attempt = 0; attempt < 100; attempt++) {
                String text = text(random);
                byte[] bytes = text.getBytes(ISO_8859_1);
                Matcher matcher = pattern.matcher(text);
                outcomes.merge(compare(quick.matches(bytes), matcher::matches, matcher, text), 1, Integer::sum);
                compare(quick.matchesOneWay(bytes), matcher::matches, matcher, text);
                compare(quick.lookingAt(bytes), matcher::lookingAt, matcher, text);
            }
        }
        assertThat(outcomes.get(Outcome.MATCHED)).isGreaterThan(5_000);
        assertThat(outcomes.get(Outcome.DECLINED)).isLessThan(outcomes.get(Outcome.FAILED));
    }

    @Test
    void aTextThatFitsInTwoWaysHasNoOnlyMatch() {
        var quick = new QuickPattern(Pattern.compile("(.*?) (.*?)", Pattern.DOTALL));

        assertThat(quick.matchesOneWay("a b".getBytes(ISO_8859_1)).group(2)).isEqualTo("b");
        assertThat(quick.matchesOneWay("a b c".getBytes(ISO_8859_1)).outcome()).isEqualTo(Outcome.DECLINED);
    }

    @Test
    void aMatchThatWouldTakeHoursIsDeclined() {
        var quick = new QuickPattern(Pattern.compile(".* .* .* .* .* .* .* x", Pattern.DOTALL));

        assertThat(quick.matches(" ".repeat(5_000).getBytes(ISO_8859_1)).outcome())
                .isEqualTo(Outcome.DECLINED);
    }

    /** Java's matcher is not run on what was declined, since it can take hours there. */
    private static Outcome compare(QuickMatch quick, BooleanSupplier isMatch, Matcher expected, String text) {
        if (quick.outcome() != Outcome.DECLINED) {
            assertThat(quick.outcome() == Outcome.MATCHED)
                    .as("%s on '%s'", expected.pattern(), text)
                    .isEqualTo(isMatch.getAsBoolean());
        }
        for (int group = 1; quick.outcome() == Outcome.MATCHED && group <= expected.groupCount(); group++) {
            assertThat(quick.group(group))
                    .as("group %d of %s on '%s'", group, expected.pattern(), text)
                    .isEqualTo(Objects.requireNonNullElse(expected.group(group), ""));
        }
        return quick.outcome();
    }

    private static String expression(Random random, int depth) {
        var regex = new StringBuilder();
        for (int terms = random.nextInt(depth == 0 ? 1 : 0, 5); terms > 0; terms--) {
            if (depth < 3 && random.nextInt(4) == 0) {
                regex.append(oneOf(OPENINGS, random))
                        .append(expression(random, depth + 1))
                        .append(')');
            } else {
                regex.append(oneOf(random.nextInt(60) == 0 ? RARE : ATOMS, random));
            }
            if (random.nextBoolean()) {
                regex.append(oneOf(QUANTIFIERS, random)).append(oneOf(new String[] {"", "", "?", "+"}, random));
            }
            regex.append(random.nextInt(8) == 0 ? "|" : "");
        }
        return regex.toString();
    }

    private static String text(Random random) {
        var text = new StringBuilder();
        for (int runs = random.nextInt(6); runs > 0; runs--) {
            text.repeat(CHARACTERS.charAt(random.nextInt(CHARACTERS.length())), random.nextInt(8) == 0 ? 11 : 1);
        }
        return text.toString();
    }

    private static String oneOf(String[] choices, Random random) {
        return choices[random.nextInt(choices.length)];
    }
}
