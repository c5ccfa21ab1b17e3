package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import skycube.formats.JsonGrammar;

/** Finds a member's name among the few that matter, without making a string of it. */
final class FieldNameMatcher {
    static final int UNKNOWN = -1;

    private final byte[][] names;
    /** Each name's first word, so that most members are told apart by one comparison. */
    private final long[] heads;

    FieldNameMatcher(List<String> names) {
        this.names = names.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
        this.heads = Arrays.stream(this.names)
                .mapToLong(name -> head(Arrays.copyOf(name, Long.BYTES), 0, name.length))
                .toArray();
    }

    /** The name's index in the list, or {@link #UNKNOWN}. A whole word must be readable at {@code from}. */
    int indexOf(byte[] bytes, int from, int to) {
        int length = to - from;
        long head = head(bytes, from, length);
        for (int index = 0; index < heads.length; index++) {
            if (heads[index] == head
                    && names[index].length == length
                    && (length <= Long.BYTES || Arrays.equals(names[index], 0, length, bytes, from, to))) {
                return index;
            }
        }
        return UNKNOWN;
    }

    private static long head(byte[] bytes, int from, int length) {
        long word = JsonGrammar.word(bytes, from);
        return length < Long.BYTES ? word & ((1L << 8 * length) - 1) : word;
    }
}
