package skycube.site.uplink;

import static skycube.site.uplink.SlideTable.NONE;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

/**
 * Points at one group at a time, in a {@link SlideTable} and its two neighbours. Those have all that the group has in any window
 * which overlaps the table in the middle.
 */
final class GroupHistory {
    private static final int LATER = 0, MIDDLE = 1, EARLIER = 2;

    private final SlideTable[] tables;
    private final int[] rows = new int[3];
    private final GroupKeyBuilder key = new GroupKeyBuilder();
    private boolean hasKey;
    private int gatheredNumber = NONE;

    /** The next entry that {@link #addBackTo} will read, and its table. */
    private int nextTable;

    private int nextEntry;

    GroupHistory(SlideTable earlier, SlideTable middle, SlideTable later) {
        tables = new SlideTable[] {later, middle, earlier};
    }

    SlideTable middle() {
        return tables[MIDDLE];
    }

    /** Points at a row of the middle table. */
    void moveTo(int row) {
        rows[MIDDLE] = row;
        rows[LATER] = tables[LATER].groups().size() == 0 ? NONE : middle().laterRow(row);
        rows[EARLIER] = tables[EARLIER].groups().size() == 0 ? NONE : middle().earlierRow(row);
        hasKey = false;
        gatheredNumber = NONE;
    }

    /** Points at the group with that key, and returns whether any of the tables has it. */
    boolean moveTo(byte[] name) {
        key.clear().encoded(name, 0, name.length);
        hasKey = true;
        gatheredNumber = NONE;
        Arrays.setAll(rows, at -> rowIn(tables[at].groups().keys()));
        return rows[LATER] != NONE || rows[MIDDLE] != NONE || rows[EARLIER] != NONE;
    }

    /** As {@link SlideTable#add} on the middle table. It then points at that group. */
    void add(long slide, IndexedPartial more, int from, int[] places) {
        int known = middle().groups().size();
        moveTo(middle().add(slide, more, from, places));
        if (rows[MIDDLE] == known) {
            rows[LATER] = rowIn(tables[LATER].groups().keys());
            rows[EARLIER] = rowIn(tables[EARLIER].groups().keys());
            if (rows[LATER] != NONE) {
                middle().link(rows[MIDDLE], tables[LATER], rows[LATER]);
            }
            if (rows[EARLIER] != NONE) {
                tables[EARLIER].link(rows[EARLIER], middle(), rows[MIDDLE]);
            }
        }
    }

    /** It is only lent. */
    GroupKeyBuilder key() {
        if (!hasKey) {
            key.clear().encoded(middle().groups().keys(), rows[MIDDLE]);
            hasKey = true;
        }
        return key;
    }

    /** The group's number among the {@linkplain UnmergedLots#gathered gathered} ones, or {@link SlideTable#NONE} if no window here has released it. */
    int numberIfReleased(NumberedKeySet gathered) {
        if (gatheredNumber == NONE && isReleased()) {
            gatheredNumber = rowIn(gathered);
        }
        return gatheredNumber;
    }

    /** The group's row in those keys, or {@link SlideTable#NONE}. */
    private int rowIn(NumberedKeySet keys) {
        return keys.size() == 0 ? NONE : keys.find(key().bytes(), 0, key.length());
    }

    /** See {@link SlideTable#isReleased}. */
    boolean isReleased() {
        for (int at = 0; at < rows.length; at++) {
            if (rows[at] != NONE && tables[at].isReleased(rows[at])) {
                return true;
            }
        }
        return false;
    }

    void markReleased() {
        for (int at = 0; at < rows.length; at++) {
            if (rows[at] != NONE) {
                tables[at].markReleased(rows[at]);
            }
        }
    }

    /** Sets the sums to the group's totals over all three tables, which no window exceeds. */
    void readAll(GroupSums sums) {
        sums.clear();
        for (int at = 0; at < rows.length; at++) {
            if (rows[at] != NONE) {
                sums.addAtMost(tables[at].groups(), rows[at]);
            }
        }
    }

    /** Makes {@link #addBackTo} begin at the newest entry, and returns the slide of that. */
    long rewind() {
        nextTable = -1;
        nextEntry = NONE;
        return hasNextEntry() ? tables[nextTable].slideOf(nextEntry) : Long.MIN_VALUE;
    }

    /** Adds to the sums the entries from that slide on which it has not yet added. */
    void addBackTo(long firstSlide, GroupSums sums) {
        for (; hasNextEntry() && tables[nextTable].slideOf(nextEntry) >= firstSlide; ) {
            sums.add(tables[nextTable], nextEntry);
            nextEntry = tables[nextTable].olderEntry(nextEntry);
        }
    }

    /** Shows the entries from one slide up to but excluding another. */
    void forEachEntry(long firstSlide, long endSlide, ObjIntConsumer<SlideTable> reader) {
        for (int at = 0; at < rows.length; at++) {
            SlideTable table = tables[at];
            int entry = rows[at] == NONE ? NONE : table.newestEntry(rows[at]);
            for (; entry != NONE && table.slideOf(entry) >= firstSlide; entry = table.olderEntry(entry)) {
                if (table.slideOf(entry) < endSlide) {
                    reader.accept(table, entry);
                }
            }
        }
    }

    /** Returns a table whose only row is the group's totals in those slides. */
    PartialTotals totalsIn(long firstSlide, long endSlide, ViewShape shape) {
        PartialTotals totals = PartialTotals.empty(shape);
        int row = totals.groups().row(key());
        forEachEntry(firstSlide, endSlide, (table, entry) -> totals.groups().merge(row, table.entries(), entry));
        List<KeyedTotals> histograms = totals.histograms();
        IntStream.range(0, histograms.size()).forEach(distribution -> {
            long[] counts = new long[HistogramBuckets.COUNT];
            forEachEntry(
                    firstSlide,
                    endSlide,
                    (table, entry) ->
                            table.forEachBucket(entry, distribution, (bucket, count) -> counts[bucket] += count));
            KeyedTotals histogram = histograms.get(distribution);
            var cell = new GroupKeyBuilder();
            for (int bucket = 0; bucket < counts.length; bucket++) {
                if (counts[bucket] > 0) {
                    cell.clear().encoded(key.bytes(), 0, key.length()).integer(bucket);
                    histogram.merge(histogram.row(cell), 0, counts[bucket]);
                }
            }
        });
        return totals;
    }

    private boolean hasNextEntry() {
        while (nextEntry == NONE && nextTable < EARLIER) {
            nextTable++;
            nextEntry = rows[nextTable] == NONE ? NONE : tables[nextTable].newestEntry(rows[nextTable]);
        }
        return nextEntry != NONE;
    }
}
