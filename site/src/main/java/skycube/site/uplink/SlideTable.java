package skycube.site.uplink;

import java.util.Collections;
import java.util.function.IntConsumer;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.Totals;
import skycube.cube.ViewShape;

/**
 * Holds the groups of as many consecutive slides as one window has. Each key is kept once. A group has an <em>entry</em> for each
 * slide in which it has records, and its entries are linked from the newest to the oldest. A window lies in at most two such
 * tables, so old groups go with their table, and none is ever removed by itself.
 */
final class SlideTable {
    /** Stands for no row, entry or bucket. Links are stored plus one, so a new row has none. */
    static final int NONE = NumberedKeySet.ABSENT;

    /** The columns of {@link #groupLinks}. */
    private static final int NEWEST_ENTRY = 0, EARLIER_ROW = 1, LATER_ROW = 2, IS_RELEASED = 3;

    /** The columns of {@link #entryLinks}. There is a first bucket for each distribution. */
    private static final int SLIDE = 0, OLDER_ENTRY = 1, FIRST_BUCKET = 2;

    /** The columns of {@link #buckets}. */
    private static final int BUCKET = 0, COUNT = 1, NEXT_BUCKET = 2;

    private final long firstSlide;
    private final int distributions;
    private final KeyedTotals groups;
    private final Totals groupLinks = numbers(4);
    private final Totals entries;
    private final Totals entryLinks;
    private final Totals buckets = numbers(3);

    SlideTable(ViewShape shape, long firstSlide) {
        this.firstSlide = firstSlide;
        distributions = shape.distributions();
        groups = new KeyedTotals(shape.folds());
        entries = Totals.narrow(shape.folds());
        entryLinks = numbers(FIRST_BUCKET + distributions);
    }

    private static Totals numbers(int columns) {
        return Totals.narrow(Collections.nCopies(columns, Fold.COUNT));
    }

    /** For reading: each group's totals over all the table's slides. */
    KeyedTotals groups() {
        return groups;
    }

    /** For reading. */
    Totals entries() {
        return entries;
    }

    long memoryBytes() {
        return groups.memoryBytes()
                + groupLinks.memoryBytes()
                + entries.memoryBytes()
                + entryLinks.memoryBytes()
                + buckets.memoryBytes();
    }

    /**
     * Adds a row of another table to its group's entry for that slide, and returns the group's row.
     *
     * @param places scratch space of zeros, one for each of the histogram's buckets
     */
    int add(long slide, IndexedPartial more, int from, int[] places) {
        int row = groupLinks.ensure(groups.row(more.groups().keys(), from));
        groups.merge(row, more.groups(), from);
        int entry = entryOf(row, slide);
        entries.merge(entry, more.groups(), from);
        for (int distribution = 0; distribution < distributions; distribution++) {
            addBuckets(entry, distribution, more, from, places);
        }
        return row;
    }

    /** Notes that a row here and one in the table that follows this one are the same group. */
    void link(int row, SlideTable later, int laterRow) {
        groupLinks.set(row, LATER_ROW, laterRow + 1L);
        later.groupLinks.set(laterRow, EARLIER_ROW, row + 1L);
    }

    int earlierRow(int row) {
        return follow(groupLinks, row, EARLIER_ROW);
    }

    int laterRow(int row) {
        return follow(groupLinks, row, LATER_ROW);
    }

    /** Whether some window may have {@linkplain WindowSlides released} that group. */
    boolean isReleased(int row) {
        return groupLinks.get(row, IS_RELEASED) != 0;
    }

    void markReleased(int row) {
        groupLinks.set(row, IS_RELEASED, 1);
    }

    int newestEntry(int row) {
        return follow(groupLinks, row, NEWEST_ENTRY);
    }

    int olderEntry(int entry) {
        return follow(entryLinks, entry, OLDER_ENTRY);
    }

    long slideOf(int entry) {
        return firstSlide + entryLinks.get(entry, SLIDE);
    }

    void forEachBucket(int entry, int distribution, IndexedPartial.BucketReader reader) {
        forEachRow(entry, distribution, row -> reader.accept((int) buckets.get(row, BUCKET), buckets.get(row, COUNT)));
    }

    private int entryOf(int row, long slide) {
        int newer = NONE;
        int entry = newestEntry(row);
        for (; entry != NONE && slideOf(entry) > slide; entry = olderEntry(entry)) {
            newer = entry;
        }
        if (entry != NONE && slideOf(entry) == slide) {
            return entry;
        }
        int added = entryLinks.ensure(entries.ensure(entries.size()));
        entryLinks.set(added, SLIDE, slide - firstSlide);
        entryLinks.set(added, OLDER_ENTRY, entry + 1L);
        if (newer == NONE) {
            groupLinks.set(row, NEWEST_ENTRY, added + 1L);
        } else {
            entryLinks.set(newer, OLDER_ENTRY, added + 1L);
        }
        return added;
    }

    private void addBuckets(int entry, int distribution, IndexedPartial more, int from, int[] places) {
        forEachRow(entry, distribution, row -> places[(int) buckets.get(row, BUCKET)] = row + 1);
        more.forEachBucket(from, distribution, (bucket, count) -> {
            int row = places[bucket] - 1;
            if (row == NONE) {
                row = buckets.ensure(buckets.size());
                buckets.set(row, BUCKET, bucket);
                buckets.set(row, NEXT_BUCKET, entryLinks.get(entry, FIRST_BUCKET + distribution));
                entryLinks.set(entry, FIRST_BUCKET + distribution, row + 1L);
            }
            buckets.merge(row, COUNT, count);
        });
        forEachRow(entry, distribution, row -> places[(int) buckets.get(row, BUCKET)] = 0);
    }

    private void forEachRow(int entry, int distribution, IntConsumer action) {
        int row = follow(entryLinks, entry, FIRST_BUCKET + distribution);
        for (; row != NONE; row = follow(buckets, row, NEXT_BUCKET)) {
            action.accept(row);
        }
    }

    private static int follow(Totals links, int row, int column) {
        return (int) links.get(row, column) - 1;
    }
}
