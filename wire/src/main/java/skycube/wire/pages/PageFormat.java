package skycube.wire.pages;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Shape;
import skycube.wire.Plain;

/**
 * The bytes of a {@link SortedPage}. A key is a <em>template</em> with <em>holes</em>: the words that are rare in the page are
 * holes, and all else is the template. So {@code x7f3k.shop.example} is one hole of five bytes before {@code .shop.example}.
 * Each kind of byte has a stream of its own, so that zstd finds its alphabet.
 *
 * <pre>
 * page           its number of groups; then for each stream its length and, unless that is 0, its bytes, under zstd if that is shorter
 * TEMPLATE_IDS   for each key its template, numbered in the order of their first use
 * TEMPLATES      for each new template: text, the length of a hole, text, and so on until a length of 0
 * SHARED         for each key how many bytes it shares with the one before
 * STEPS          if the first byte that differs lies in a hole, by how much it is greater
 * HOLES + n      the later bytes of the holes; n counts from a key's last hole, and stops at 3
 * TOTALS + 2m    for each group the low seven bits of measure m, plus 128 if it has more
 * TOTALS + 2m+1  the rest as a varint, and after the word of a large sum that sum
 * </pre>
 */
final class PageFormat {
    static final int TEMPLATE_IDS = 0;
    static final int TEMPLATES = 1;
    static final int SHARED = 2;
    static final int STEPS = 3;
    private static final int HOLES = 4;
    private static final int TOTALS = 8;

    /** A page ends once its keys have this many bytes. */
    static final int KEY_BYTES = 1 << 18;

    /** All streams of a page together, with room for the longest key that a query can have. */
    static final int MAX_PLAIN_BYTES = 16 << 20;

    private static final int MOST_GROUPS = 4_096;
    private static final int MOST_TOTALS = 4 * MOST_GROUPS;
    private static final int LEAST_PACKED_BYTES = 24;

    private PageFormat() {}

    static int mostGroups(Shape shape) {
        return Math.min(MOST_GROUPS, MOST_TOTALS / shape.width());
    }

    static int streams(Shape shape) {
        return lowBitsOf(shape.width());
    }

    static int holeWithLater(int laterHoles) {
        return Math.min(HOLES + laterHoles, TOTALS - 1);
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
            byte[] packed = plain.length < LEAST_PACKED_BYTES ? plain : Plain.compress(plain);
            out.varint(plain.length);
            if (plain.length > 0) {
                out.bytes(packed.length < plain.length ? packed : plain);
            }
        }
    }

    static ByteReader[] unpack(ByteReader in, Shape shape) {
        var streams = new ByteReader[streams(shape)];
        int room = MAX_PLAIN_BYTES;
        for (int stream = 0; stream < streams.length; stream++) {
            int length = in.below(room);
            room -= length;
            byte[] bytes = length == 0 ? new byte[0] : in.bytes();
            streams[stream] = new ByteReader(bytes.length == length ? bytes : Plain.decompress(bytes, length));
        }
        return streams;
    }
}
