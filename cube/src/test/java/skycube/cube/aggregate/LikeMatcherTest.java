package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Schema;

class LikeMatcherTest {
    private static final Column PATH = Schema.CDN.column("path").orElseThrow();
    /** Code points of one to four bytes, two of which share their first byte. */
    private static final List<String> LETTERS = List.of("a", "a", "a", "b", "é", "è", "€", "😀");

    private final Random random = new Random(1);

    @Test
    void shortPatternsMeanWhatTheDefinitionSays() {
        List<String> parts = List.of("a", "a", "b", "é", "😀", "%", "%", "_");
        int matches = 0;
        for (int i = 0; i < 200_000; i++) {
            matches += check(draw(parts, random.nextInt(8)), draw(LETTERS, random.nextInt(10))) ? 1 : 0;
        }
        assertThat(matches).isBetween(10_000, 190_000);
    }

    @Test
    void longPatternsThatNearlyMatchMeanWhatTheDefinitionSays() {
        int matches = 0;
        for (int i = 0; i < 5_000; i++) {
            String unit = draw(LETTERS, 1 + random.nextInt(4));
            String text = draw(List.of(unit, unit, unit, unit, unit, "b"), random.nextInt(120));
            matches += check(patternNear(text, i % 2 == 0 ? 0 : 20), text) ? 1 : 0;
        }
        assertThat(matches).isBetween(1_000, 4_000);
    }

    /** Backtracking would need 10^12 steps for these. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aTextThatNearlyMatchesEverywhereIsReadOnce() {
        String text = "a".repeat(20_000_000);
        String run = "a".repeat(50_000);

        for (String pattern : List.of("%" + run + "b%", "%" + run + "b_", "%" + run + "%a_b%")) {
            assertThat(passes(pattern, text)).isFalse();
        }
    }

    /** Copies the text, with gaps, with that percentage of wildcards, and now and then with a wrong letter. */
    private String patternNear(String text, int wildcardPercent) {
        var pattern = new StringBuilder("%");
        int[] letters = text.codePoints().toArray();
        for (int at = random.nextInt(30); at < letters.length; at++) {
            int dice = random.nextInt(100);
            if (dice == 99) {
                pattern.append('%');
                at += random.nextInt(20);
            } else if (dice == 98) {
                pattern.append(draw(LETTERS, 1));
            } else {
                pattern.appendCodePoint(dice < wildcardPercent ? '_' : letters[at]);
            }
        }
        return pattern + (random.nextInt(4) == 0 ? "" : "%");
    }

    private String draw(List<String> parts, int count) {
        return Stream.generate(() -> parts.get(random.nextInt(parts.size())))
                .limit(count)
                .collect(Collectors.joining());
    }

    private static boolean check(String pattern, String text) {
        boolean expected = oracle(pattern, text);
        assertThat(passes(pattern, text)).as("'%s' LIKE '%s'", text, pattern).isEqualTo(expected);
        return expected;
    }

    /** The text lies between others, as it does in a batch. */
    private static boolean passes(String pattern, String text) {
        byte[] padded = ("a" + text + "a").getBytes(UTF_8);
        return TextMatcher.of(new Filter.Like(PATH, pattern)).passes(padded, 1, padded.length - 1);
    }

    /** Keeps, for each prefix of the text, whether the pattern so far matches it. */
    private static boolean oracle(String pattern, String text) {
        int[] letters = text.codePoints().toArray();
        var matched = new boolean[letters.length + 1];
        matched[0] = true;
        for (int wanted : pattern.codePoints().toArray()) {
            var next = new boolean[matched.length];
            for (int length = 0; length < next.length; length++) {
                next[length] = wanted == '%'
                        ? matched[length] || (length > 0 && next[length - 1])
                        : length > 0 && matched[length - 1] && (wanted == '_' || wanted == letters[length - 1]);
            }
            matched = next;
        }
        return matched[letters.length];
    }
}
