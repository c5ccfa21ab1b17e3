package skycube.wire.pages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.cube.LargeSumConverter;
import skycube.cube.Totals;
import skycube.cube.ViewShape;

/** Packs groups into pages. They must come in the order of their keys, and no key twice. */
final class RunWriter {
    /** A page's distinct words and large totals have at most this many bytes, so that it crosses the thinnest link in a sixth of a second. */
    private static final int PAGE_BYTES = 48_000;

    private final ViewShape shape;
    private final int mostGroups;
    private final KeyWordFrequencies words;
    private final ByteWriter[] streams;
    private final List<SortedPage> pages = new ArrayList<>();
    private long bytes;
    private int highBytes;

    RunWriter(ViewShape shape) {
        this.shape = shape;
        mostGroups = PageFormat.mostGroups(shape);
        words = new KeyWordFrequencies(shape.keys());
        streams = Stream.generate(ByteWriter::new)
                .limit(PageFormat.streams(shape))
                .toArray(ByteWriter[]::new);
    }

    void add(byte[] key, int length, Totals totals, int row) {
        if (words.keys() > 0 && !hasRoomFor(length)) {
            byte[] last = lastKey();
            endPage(Arrays.copyOf(key, 1 + Arrays.mismatch(last, 0, last.length, key, 0, length)));
        }
        words.add(key, length);
        for (int measure = 0; measure < shape.width(); measure++) {
            long word = totals.get(row, measure);
            boolean hasMore = word >>> 7 != 0;
            streams[PageFormat.lowBitsOf(measure)].oneByte(((int) word & 0x7f) | (hasMore ? 0x80 : 0));
            if (hasMore) {
                highBytes += Long.BYTES + 2 - Long.numberOfLeadingZeros(word) / Byte.SIZE;
                ByteWriter high = streams[PageFormat.highBitsOf(measure)].varint(word >>> 7);
                if (totals.isLargeSum(row, measure)) {
                    LargeSumConverter.write(totals.sum(row, measure), high);
                }
            }
        }
    }

    /** The size of the pages that have ended. */
    long bytes() {
        return bytes;
    }

    /** @param end that of the last page, or null if no group follows */
    List<SortedPage> finish(byte @Nullable [] end) {
        if (words.keys() > 0) {
            endPage(end != null ? end : shortestAfter(lastKey()));
        }
        return pages;
    }

    private boolean hasRoomFor(int keyLength) {
        return words.keys() < mostGroups
                && words.newWordBytes() + highBytes + keyLength <= PAGE_BYTES
                && words.keyStart(words.keys()) < PageFormat.KEY_BYTES;
    }

    private static byte[] shortestAfter(byte[] key) {
        int at = 0;
        while (at < key.length && key[at] == -1) {
            at++;
        }
        byte[] after = Arrays.copyOf(key, at + 1);
        after[at]++;
        return after;
    }

    private byte[] lastKey() {
        return Arrays.copyOfRange(words.text(), words.keyStart(words.keys() - 1), words.keyStart(words.keys()));
    }

    private void endPage(byte[] end) {
        new KeyEncoder(words, streams).writeAll();
        var out = new ByteWriter(words.newWordBytes()).varint(words.keys());
        PageFormat.pack(streams, out);

        pages.add(new SortedPage(end, out.toArray()));
        bytes += pages.getLast().size();
        words.clear();
        highBytes = 0;
        Arrays.stream(streams).forEach(ByteWriter::clear);
    }
}
