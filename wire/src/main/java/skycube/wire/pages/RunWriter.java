package skycube.wire.pages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.ByteWriter;
import skycube.cube.Shape;
import skycube.cube.Sums;
import skycube.cube.Totals;

/** Packs groups into pages. They must come in the order of their keys, and no key twice. */
final class RunWriter {
    /** A page ends once its distinct words have this many bytes, so that it crosses the thinnest link in a sixth of a second. */
    private static final int WORD_BYTES = 48_000;

    private final Shape shape;
    private final int mostGroups;
    private final PageWords words;
    private final ByteWriter[] streams;
    private final List<SortedPage> pages = new ArrayList<>();
    private long bytes;

    RunWriter(Shape shape) {
        this.shape = shape;
        mostGroups = PageFormat.mostGroups(shape);
        words = new PageWords(shape.keys());
        streams = Stream.generate(ByteWriter::new)
                .limit(PageFormat.streams(shape))
                .toArray(ByteWriter[]::new);
    }

    void add(byte[] key, int length, Totals totals, int row) {
        words.add(key, length);
        for (int measure = 0; measure < shape.width(); measure++) {
            long word = totals.get(row, measure);
            boolean hasMore = word >>> 7 != 0;
            streams[PageFormat.lowBitsOf(measure)].oneByte(((int) word & 0x7f) | (hasMore ? 0x80 : 0));
            if (hasMore) {
                ByteWriter high = streams[PageFormat.highBitsOf(measure)].varint(word >>> 7);
                if (totals.isLargeSum(row, measure)) {
                    Sums.write(totals.sum(row, measure), high);
                }
            }
        }
        if (words.keys() == mostGroups
                || words.newWordBytes() >= WORD_BYTES
                || words.keyStart(words.keys()) >= PageFormat.KEY_BYTES) {
            endPage();
        }
    }

    /** Of the pages that have ended. */
    long bytes() {
        return bytes;
    }

    List<SortedPage> finish() {
        if (words.keys() > 0) {
            endPage();
        }
        return pages;
    }

    private void endPage() {
        new KeyEncoder(words, streams).writeAll();
        var out = new ByteWriter(words.newWordBytes()).varint(words.keys());
        PageFormat.pack(streams, out);
        int last = words.keyStart(words.keys() - 1);
        var end = new ByteWriter()
                .raw(words.text(), last, words.keyStart(words.keys()) - last)
                .oneByte(0);
        pages.add(new SortedPage(end.toArray(), out.toArray()));
        bytes += pages.getLast().size();
        words.clear();
        Arrays.stream(streams).forEach(ByteWriter::clear);
    }
}
