package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;

/**
 * Holds the small groups of large increments that {@link SharedSlides} need not merge, as those of paths or of a flood. They stay in their
 * increments, which have no common index, so a window's caps on them add up over its lots. That is harmless while the sum is well
 * under its thresholds. A group's parts are <em>gathered</em> before it is released, and later lots leave it out.
 */
final class UnmergedLots {
    /** Fewer rows are quick to merge. */
    private static final int LEAST_ROWS = 10_000;

    /** Rows with more records on average come again in the next increment, so merging them saves memory. */
    private static final int MOST_RECORDS_PER_ROW = 3;

    /** Gathering a group looks into every lot. */
    private static final int MOST_LOTS = 256;

    /** Some rows of an increment. */
    static final class Lot {
        final long slide;
        final IndexedPartial table;
        final BitSet rows;
        /** They may be those of rows that have left. */
        long[] caps;

        long[] totals;
        private final ViewShape shape;
        private boolean isOffHeap;

        /** It keeps the set. */
        Lot(long slide, IndexedPartial table, BitSet rows, ViewShape shape) {
            this.slide = slide;
            this.table = table;
            this.rows = rows;
            this.shape = shape;
            survey();
        }

        /** Moves those of its rows to a new lot. */
        Lot split(BitSet some) {
            rows.andNot(some);
            survey();
            return new Lot(slide, table, some, shape);
        }

        private void survey() {
            caps = shape.identities();
            totals = shape.identities();
            table.groups().survey(rows, caps, totals);
        }
    }

    private final ViewShape shape;
    private final List<Lot> lots = new ArrayList<>();
    private NumberedKeySet gathered = new NumberedKeySet();

    UnmergedLots(ViewShape shape) {
        this.shape = shape;
    }

    /** For reading, except that gathering takes rows out. */
    List<Lot> all() {
        return lots;
    }

    Stream<Lot> of(WindowSlides window) {
        return lots.stream().filter(lot -> lot.slide >= window.firstSlide() && lot.slide < window.endSlide());
    }

    long memoryBytes() {
        return gathered.memoryBytes()
                + lots.stream().mapToLong(lot -> lot.table.memoryBytes()).sum();
    }

    /** By measure, the most that one group can have in that window's lots. */
    long[] capsOf(WindowSlides window) {
        long[] caps = shape.identities();
        of(window)
                .forEach(lot -> Arrays.setAll(caps, at -> shape.folds().get(at).merge(caps[at], lot.caps[at])));
        return caps;
    }

    /** Takes the small rows out of a new lot, if they are worth it. */
    void takeSmallRowsOf(Lot lot) {
        if (lot.rows.cardinality() < LEAST_ROWS) {
            return;
        }
        KeyedTotals groups = lot.table.groups();
        BitSet small = new SharedTotalsDelta(lot.table, shape).smallRows();
        small.and(lot.rows);
        IntStream.range(0, gathered.size())
                .map(name -> groups.keys().find(gathered.get(name)))
                .filter(row -> row != NumberedKeySet.ABSENT)
                .forEach(small::clear);
        long records = small.stream().mapToLong(row -> groups.get(row, 0)).sum();
        if (small.cardinality() >= LEAST_ROWS && records <= (long) MOST_RECORDS_PER_ROW * small.cardinality()) {
            lots.add(lot.split(small));
        }
    }

    /** Moves an old lot off the heap, and returns whether there was one. If there is no room for it, it goes to the merger. */
    boolean tidyOne(Consumer<Lot> merger) {
        for (Lot lot : lots.subList(0, Math.max(0, lots.size() - ColdGroups.LOTS_ON_HEAP))) {
            if (lots.size() > MOST_LOTS || !lot.isOffHeap) {
                lot.isOffHeap = lots.size() <= MOST_LOTS && lot.table.partial().moveOffHeap();
                if (!lot.isOffHeap) {
                    lots.remove(lot);
                    merger.accept(lot);
                }
                return true;
            }
        }
        return false;
    }

    /**
     * If that window's lots allow a group more than that amount of a measure, takes the largest rows out of one of them. Repeating that
     * leads to a sum that is low enough.
     */
    Optional<Lot> takeRowsAbove(WindowSlides window, int measure, long amount) {
        if (capsOf(window)[measure] <= amount) {
            return Optional.empty();
        }
        long allowed =
                shape.folds().get(measure).isAdditive() ? amount / of(window).count() : amount;
        Lot lot = of(window)
                .max(Comparator.comparingLong(one -> one.caps[measure]))
                .orElseThrow();
        var above = new BitSet();
        lot.rows.stream()
                .filter(row -> lot.table.groups().get(row, measure) > allowed - allowed / 4)
                .forEach(above::set);
        Lot taken = lot.split(above);
        lots.removeIf(one -> one.rows.isEmpty());
        return Optional.of(taken);
    }

    /** About how many rows {@link #takeRowsAbove} would take in all, if that is most of them. Otherwise it is 0. */
    long rowsAbove(WindowSlides window, int measure, long amount) {
        long rows = of(window).mapToLong(lot -> lot.rows.cardinality()).sum();
        long total = of(window).mapToLong(lot -> lot.totals[measure]).sum();
        boolean takesAverageRow = shape.folds().get(measure).isAdditive()
                && total > (double) rows * amount / of(window).count();
        return takesAverageRow ? Math.min(rows, total) : 0;
    }

    /** Whether no lot has that group, now or later. */
    boolean isGathered(byte[] key, int length) {
        return gathered.find(key, 0, length) != NumberedKeySet.ABSENT;
    }

    /** Returns the group's number among the {@link #gathered}. */
    int markGathered(byte[] key, int length) {
        return gathered.add(key, 0, length);
    }

    /** For reading. Every group that a window has released is among them. */
    NumberedKeySet gathered() {
        return gathered;
    }

    /** Drops the lots that no window needs. */
    void retain(LongPredicate isNeeded) {
        lots.removeIf(lot -> !isNeeded.test(lot.slide));
    }

    /** Forgets the gathered groups that are in none of those sets, and changes the sets to the new numbers of the others. */
    void retainGathered(Stream<BitSet> released) {
        NumberedKeySet before = gathered;
        gathered = new NumberedKeySet();
        released.forEach(numbers -> {
            int[] next =
                    numbers.stream().map(number -> gathered.add(before, number)).toArray();
            numbers.clear();
            IntStream.of(next).forEach(numbers::set);
        });
    }
}
