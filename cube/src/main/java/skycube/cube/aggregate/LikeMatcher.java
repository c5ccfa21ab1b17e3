package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Column;

/**
 * LIKE, in time that is linear in the text. Each {@code %} ends a piece of the pattern. The first piece must begin the
 * text and the last must end it. Each of the others takes its earliest place after the one before, which leaves the most
 * text for the rest, so no search is ever repeated.
 */
public final class LikeMatcher implements TextMatcher {
    static final int NO_MATCH = -1;

    /** The search for a clue may compare each byte of a text with each of its own. */
    private static final int MAX_CLUE_BYTES = 16;

    /** Finds one piece of a pattern. */
    interface Search {
        /** Where the earliest match in that range ends, or {@link #NO_MATCH}. */
        int endOfMatch(byte[] text, int from, int to);
    }

    private final Column column;
    private final boolean hasPercent;
    private final byte[] first;
    private final Search[] inner;
    private final byte[] last;

    LikeMatcher(Column column, String pattern) {
        this.column = column;
        String[] pieces = pattern.split("%", -1);
        hasPercent = pieces.length > 1;
        first = pieces[0].getBytes(UTF_8);
        inner = innerPieces(pattern).stream().map(LikeMatcher::searchFor).toArray(Search[]::new);
        last = hasPercent ? pieces[pieces.length - 1].getBytes(UTF_8) : new byte[0];
    }

    /** Some bytes, each as a character, that every text holds which matches the pattern. */
    public static String clueOf(String pattern) {
        byte[] longest = Stream.of(pattern.split("[%_]"))
                .max(Comparator.comparingInt(String::length))
                .orElse("")
                .getBytes(UTF_8);
        return new String(longest, 0, Math.min(longest.length, MAX_CLUE_BYTES), StandardCharsets.ISO_8859_1);
    }

    /**
     * The most work that the pattern may need, in passes over the text. It is 0 if only the text's ends are compared.
     * Otherwise it is 1, and 1 more for every 64 bytes, or part of them, of each inner piece that has an {@code _}.
     */
    public static int passesOf(String pattern) {
        List<String> pieces = innerPieces(pattern);
        return Math.min(1, pieces.size())
                + pieces.stream()
                        .filter(piece -> piece.contains("_"))
                        .mapToInt(piece -> Math.ceilDiv(piece.getBytes(UTF_8).length, Long.SIZE))
                        .sum();
    }

    @Override
    public Column column() {
        return column;
    }

    @Override
    public boolean matches(byte[] text, int from, int to) {
        int end = startOfLast(text, from, to);
        int at = end == NO_MATCH ? NO_MATCH : endOfFirst(text, from, end);
        for (int i = 0; i < inner.length && at != NO_MATCH; i++) {
            at = inner[i].endOfMatch(text, at, end);
        }
        return at != NO_MATCH && (hasPercent || at == to);
    }

    static boolean continuesCodePoint(byte value) {
        return (value & 0xc0) == 0x80;
    }

    /** The first boundary between code points at or after that place. */
    static int nextBoundary(byte[] text, int at, int to) {
        int end = at;
        while (end < to && continuesCodePoint(text[end])) {
            end++;
        }
        return end;
    }

    private int endOfFirst(byte[] text, int from, int to) {
        int at = from;
        for (byte wanted : first) {
            if (at == to || (wanted != '_' && wanted != text[at])) {
                return NO_MATCH;
            }
            at = wanted == '_' ? nextBoundary(text, at + 1, to) : at + 1;
        }
        return at;
    }

    private int startOfLast(byte[] text, int from, int to) {
        int at = to;
        for (int i = last.length - 1; i >= 0; i--) {
            if (--at < from || (last[i] != '_' && last[i] != text[at])) {
                return NO_MATCH;
            }
            while (last[i] == '_' && at > from && continuesCodePoint(text[at])) {
                at--;
            }
        }
        return at;
    }

    private static List<String> innerPieces(String pattern) {
        String[] pieces = pattern.split("%", -1);
        return Arrays.stream(pieces, 1, Math.max(1, pieces.length - 1))
                .filter(piece -> !piece.isEmpty())
                .toList();
    }

    private static Search searchFor(String piece) {
        byte[] bytes = piece.getBytes(UTF_8);
        return piece.contains("_") ? new WildcardSearch(bytes) : new LiteralSearch(bytes);
    }
}
