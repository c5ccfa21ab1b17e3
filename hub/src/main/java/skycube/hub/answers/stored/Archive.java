package skycube.hub.answers.stored;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;

/**
 * Describes the finals of some windows of one plan and hour, whose rows are stored together: in blocks of columns, sorted by their group
 * columns and then by window. The windows have one length, and the same sites.
 *
 * <pre>
 * list     (id length blocks isWhole summary (start's step, heading)*)*
 * block    a {@code ColumnBlock}: the window's start, the row's place less that of the window's last row in the block, and the plan's outputs
 * ranges   for each block its rows, and for each output the number of different values, the least and the greatest
 * </pre>
 *
 * @param id a digest of the blocks, which never change
 * @param isWhole false once a window has been deleted. The blocks still have its rows, and the summary still counts it
 * @param summary a short heading whose sites are the sum of all windows'
 * @param headings the windows' short headings, by their starts
 */
record Archive(
        Series series,
        long id,
        long length,
        int blocks,
        boolean isWhole,
        ShortHeading summary,
        NavigableMap<Long, ShortHeading> headings) {
    static final int START_COLUMN = 0;
    static final int PLACE_COLUMN = 1;
    static final int FIRST_OUTPUT = 2;

    /**
     * The archives that are listed together.
     *
     * @param derivedFor empty for the plan's own finals, and else the id of the query whose outer SQL has given the rows
     */
    record Series(long hour, long plan, OptionalLong derivedFor) {
        static Series own(long hour, long plan) {
            return new Series(hour, plan, OptionalLong.empty());
        }

        ByteWriter key() {
            return derivedFor.isPresent()
                    ? FinalKeys.ofDerivedArchives(hour, plan).fixed(derivedFor.getAsLong())
                    : FinalKeys.ofPlan(hour, plan);
        }

        byte[] keyOfList() {
            return key().oneByte('D').toArray();
        }
    }

    /** See {@link SiteLists}. */
    @SuppressWarnings("ArrayRecordComponent")
    record ShortHeading(byte[] bytes) {}

    boolean has(Span window) {
        return window.length() == length && headings.containsKey(window.start());
    }

    /** Oldest first. */
    List<Span> windows() {
        return headings.keySet().stream()
                .map(start -> new Span(start, start + length))
                .toList();
    }

    ShortHeading headingOf(Span window) {
        return requireNonNull(headings.get(window.start()));
    }

    Archive without(Predicate<Span> isToGo) {
        var left = new TreeMap<>(headings);
        boolean hasChanged = left.keySet().removeIf(start -> isToGo.test(new Span(start, start + length)));
        return hasChanged ? new Archive(series, id, length, blocks, false, summary, left) : this;
    }

    Archive withoutHeadings() {
        return new Archive(series, id, length, blocks, false, summary, Collections.emptyNavigableMap());
    }

    byte[] keyOf(int block) {
        return series.key().oneByte('A').fixed(id).fixed(block).toArray();
    }

    static byte[] toBytes(List<Archive> archives) {
        var out = new ByteWriter();
        return out.list(archives, archive -> archive.write(out)).toArray();
    }

    static List<Archive> listOf(Series series, byte[] bytes) {
        var in = new ByteReader(bytes);
        return List.copyOf(in.list(() -> new Archive(
                series,
                in.fixed(),
                in.varint(),
                in.below(Integer.MAX_VALUE),
                in.flag(),
                new ShortHeading(in.bytes()),
                readHeadings(in))));
    }

    private void write(ByteWriter out) {
        out.fixed(id).varint(length).varint(blocks).flag(isWhole).bytes(summary.bytes);
        out.varint(headings.size());
        long last = 0;
        for (var window : headings.entrySet()) {
            out.signed((window.getKey() - last) / Span.SLICE_MILLIS).bytes(window.getValue().bytes);
            last = window.getKey();
        }
    }

    private static NavigableMap<Long, ShortHeading> readHeadings(ByteReader in) {
        var headings = new TreeMap<Long, ShortHeading>();
        long start = 0;
        for (int left = in.count(); left > 0; left--) {
            start += in.signed() * Span.SLICE_MILLIS;
            headings.put(start, new ShortHeading(in.bytes()));
        }
        return Collections.unmodifiableNavigableMap(headings);
    }
}
