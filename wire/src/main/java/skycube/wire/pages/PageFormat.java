package skycube.wire.pages;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.ViewShape;

/**
 * The bytes of a {@link SortedPage}. A key is a <em>template</em> with <em>holes</em>: the words that are rare in the page are
 * holes, and all else is the template. So {@code x7f3k.shop.example} is one hole of five bytes before {@code .shop.example}.
 * Words that come up now and then are numbered. Each kind of byte has a stream of its own, and so its own alphabet.
 *
 * <pre>
 * page           its number of groups; then each stream's length and bytes: plain if few, else under zstd or {@link ByteEntropyCoder}
 * TEMPLATE_IDS   for each key its template, numbered in the order of their first use
 * TEMPLATES      for each new template: text, a hole, text, and so on until a 0
 * SHARED         for each key how many bytes it shares with the one before
 * STEPS          if the first byte that differs lies in a spelled hole, by how much it is greater
 * NEW_WORDS      each numbered word at its first use
 * HIGH_WORD_IDS  the high byte of each word's id: 0 repeats the last word of that stream, 1 is a new word, and n + 2 is word n
 * HOLES + n      the later bytes of the spelled holes; n counts from a key's last hole, and stops at 3
 * HOLES + 4 + n  the low byte of each word's id
 * TOTALS + 2m    for each group the low seven bits of measure m, plus 128 if it has more
 * TOTALS + 2m+1  the rest as a varint, and after the word of a large sum that sum
 * </pre>
 */
final class PageFormat {
    static final int TEMPLATE_IDS = 0;
    static final int TEMPLATES = 1;
    static final int SHARED = 2;
    static final int STEPS = 3;
    static final int NEW_WORDS = 4;
    static final int HIGH_WORD_IDS = 5;
    private static final int HOLES = 6;
    private static final int HOLE_STREAMS = 4;
    private static final int TOTALS = HOLES + 2 * HOLE_STREAMS;

    /** In a template, a hole for a numbered word. Any other hole is given as this plus its length. */
    static final int NUMBERED_HOLE = 1;

    /** A page ends once its keys have this many bytes. */
    static final int KEY_BYTES = 1 << 18;

    /** All streams of a page together, with room for the longest key that a query can have. */
    static final int MAX_PLAIN_BYTES = 4 << 20;

    private static final int MOST_GROUPS = 4_096;
    private static final int MOST_TOTALS = 4 * MOST_GROUPS;
    private static final int LEAST_PACKED_BYTES = 24;

    private PageFormat() {}

    static int mostGroups(ViewShape shape) {
        return Math.min(MOST_GROUPS, MOST_TOTALS / shape.width());
    }

    static int streams(ViewShape shape) {
        return lowBitsOf(shape.width());
    }

    static int lettersOfHole(int laterHoles) {
        return HOLES + Math.min(laterHoles, HOLE_STREAMS - 1);
    }

    static int wordIdsOfHole(int laterHoles) {
        return lettersOfHole(laterHoles) + HOLE_STREAMS;
    }

    static int lowBitsOf(int measure) {
        return TOTALS + 2 * measure;
    }

    static int highBitsOf(int measure) {
        return lowBitsOf(measure) + 1;
    }

    static void pack(ByteWriter[] streams, ByteWriter out) {
        for (ByteWriter stream : streams) {
            byte[] plain = stream.toArray();
            out.varint(plain.length);
            if (plain.length < LEAST_PACKED_BYTES) {
                out.raw(plain, 0, plain.length);
                continue;
            }
            byte[] byMatches = Zstd.compress(plain, 1);
            byte[] byFrequencies = ByteEntropyCoder.encode(plain);
            boolean hasMatches = byMatches.length <= byFrequencies.length;
            out.flag(hasMatches).bytes(hasMatches ? byMatches : byFrequencies);
        }
    }

    static ByteReader[] unpack(ByteReader in, ViewShape shape) {
        var streams = new ByteReader[streams(shape)];
        int room = MAX_PLAIN_BYTES;
        for (int stream = 0; stream < streams.length; stream++) {
            int length = in.below(room);
            room -= length;
            streams[stream] = new ByteReader(length < LEAST_PACKED_BYTES ? in.raw(length) : unpackStream(in, length));
        }
        return streams;
    }

    private static byte[] unpackStream(ByteReader in, int length) {
        try {
            return in.flag()
                    ? Zstd.decompress(in.bytes(), length)
                    : ByteEntropyCoder.decode(new ByteReader(in.bytes()), length);
        } catch (ZstdException e) {
            throw new CorruptException("a page cannot be unpacked", e);
        }
    }
}
