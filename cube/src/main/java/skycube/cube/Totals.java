package skycube.cube;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows of totals, one for each fold, addressed by number. A new row holds the totals of no records.
 *
 * <p>Each total is one word. A {@linkplain LargeSumConverter large sum} is also kept in full, so merging is exact however far sums
 * grow. It takes 2^23 records to make one, which bounds their number. A sum that is given as the word {@link
 * Fold#UNBOUNDED} has no limit, and keeps none when it is merged.
 */
public sealed class Totals permits KeyedTotals {
    /** In bytes, this varint stands in for a large sum, which follows it. No true sum is negative. */
    private static final long LARGE_SUM_FOLLOWS = Long.MIN_VALUE;

    private static final int LARGE_SUM_BYTES = 100;

    /** They cannot spill. It takes 2^38 records, each of the greatest value, to make so many. */
    private static final int MAX_LARGE_SUMS = 1 << 15;

    private final Fold[] folds;
    private Slab words;
    /** By the index of their words. Null until there is one. */
    private @Nullable Long2ObjectOpenHashMap<BigInteger> largeSums;

    private int rows;
    /** Whether each word takes only four bytes, because all have fitted so far. */
    private boolean isNarrow;

    public Totals(List<Fold> folds) {
        this.folds = folds.toArray(Fold[]::new);
        words = new Slab(64);
    }

    /** Makes an empty table with the folds of the other. It takes the least memory, for those who keep a million. */
    public Totals(Totals like) {
        folds = like.folds;
        words = Slab.EMPTY;
        isNarrow = like.isNarrow;
    }

    /** Makes a table that takes half the memory until a total needs more than 32 bits, as do those that are made after it. */
    public static Totals narrow(List<Fold> folds) {
        var totals = new Totals(folds);
        totals.isNarrow = true;
        return totals;
    }

    public final int size() {
        return rows;
    }

    public final int width() {
        return folds.length;
    }

    public final List<Fold> folds() {
        return List.of(folds);
    }

    public final Fold fold(int measure) {
        return folds[measure];
    }

    /** A narrow table counts as wide, since any change may make it so. */
    public long memoryBytes() {
        return words.size() * (isNarrow ? 2 : 1) + objectBytes();
    }

    /** What it takes of the heap at present. The rest has spilled. */
    public long heapBytes() {
        return words.heapBytes() + objectBytes() + (long) Integer.BYTES * folds.length;
    }

    /** The part of {@link #memoryBytes} that cannot spill. */
    public final long objectBytes() {
        return largeSums == null ? 0 : (long) LARGE_SUM_BYTES * largeSums.size();
    }

    /** The word, which is not the whole of a large sum. */
    public final long get(int row, int measure) {
        return word(index(row, measure));
    }

    public final void set(int row, int measure, long value) {
        setWord(index(row, measure), value);
        if (largeSums != null) {
            largeSums.remove(index(row, measure));
        }
    }

    public final boolean hasLargeSums() {
        return largeSums != null && !largeSums.isEmpty();
    }

    public final boolean isLargeSum(int row, int measure) {
        return folds[measure] == Fold.SUM && get(row, measure) == Fold.UNBOUNDED;
    }

    /** A sum in full, or {@link LargeSumConverter#NO_LIMIT}. */
    public final BigInteger sum(int row, int measure) {
        BigInteger large = largeSums == null ? null : largeSums.get(index(row, measure));
        return large != null ? large : LargeSumConverter.of(get(row, measure));
    }

    public final void setSum(int row, int measure, BigInteger sum) {
        set(row, measure, LargeSumConverter.wordOf(sum));
        if (isLargeSum(row, measure) && LargeSumConverter.isFinite(sum)) {
            largeSums = largeSums != null ? largeSums : new Long2ObjectOpenHashMap<>();
            if (largeSums.put(index(row, measure), sum) == null && largeSums.size() > MAX_LARGE_SUMS) {
                throw new IllegalStateException("more large sums than any site's records can make");
            }
        }
    }

    public final void addToSum(int row, int measure, BigInteger more) {
        setSum(row, measure, sum(row, measure).add(more));
    }

    public final void merge(int row, int measure, long value) {
        merge(folds[measure], row, measure, value);
    }

    public final void merge(int row, int measure, Totals other, int otherRow, int otherMeasure) {
        if (other.isLargeSum(otherRow, otherMeasure)) {
            addToSum(row, measure, other.sum(otherRow, otherMeasure));
        } else {
            merge(row, measure, other.get(otherRow, otherMeasure));
        }
    }

    public final void merge(int row, Totals other, int otherRow) {
        for (int measure = 0; measure < folds.length; measure++) {
            merge(row, measure, other, otherRow, measure);
        }
    }

    /** Of each total and the other row's, keeps the one that has moved further from the identity. */
    public final void keepFurthest(int row, Totals other, int otherRow) {
        keep(true, row, other, otherRow);
    }

    /** Of each total and the other row's, keeps the one that is nearer to the identity. */
    public final void keepNearest(int row, Totals other, int otherRow) {
        keep(false, row, other, otherRow);
    }

    /** Counts each of the first {@code count} records in its row. The rows are by record. */
    public final void countEach(int measure, int[] records, int count, int[] rows) {
        for (int i = 0; i < count; i++) {
            long index = index(rows[records[i]], measure);
            setWord(index, word(index) + 1);
        }
    }

    /** Merges the value of each of the first {@code count} records into its row. Rows and values are by record. */
    public final void mergeEach(int measure, int[] records, int count, int[] rows, long[] values) {
        Fold fold = folds[measure];
        for (int i = 0; i < count; i++) {
            merge(fold, rows[records[i]], measure, values[records[i]]);
        }
    }

    /** Merges each value into the row at the same index. The values may be more than the rows. */
    public final void mergeColumn(int measure, int[] rows, long[] values) {
        Fold fold = folds[measure];
        int done = fold.isAdditive()
                ? words.addEach(rows, folds.length, measure, values, isNarrow ? Integer.SIZE : Long.SIZE)
                : 0;
        for (; done < rows.length; done++) {
            merge(fold, rows[done], measure, values[done]);
        }
    }

    public final BitSet allRows() {
        var all = new BitSet(rows);
        all.set(0, rows);
        return all;
    }

    /** By measure, moves the caps to the furthest total of those rows, and merges all their totals into the sums. */
    public final void survey(BitSet among, long[] caps, long[] sums) {
        for (int measure = 0; measure < folds.length; measure++) {
            Fold fold = folds[measure];
            long cap = caps[measure];
            long sum = sums[measure];
            for (int row = among.nextSetBit(0); row >= 0; row = among.nextSetBit(row)) {
                for (int end = among.nextClearBit(row); row < end; row++) {
                    long total = get(row, measure);
                    cap = fold.furthest(cap, total);
                    sum = fold.merge(sum, total);
                }
            }
            caps[measure] = cap;
            sums[measure] = sum;
        }
    }

    /** Writes one total as a varint, or else {@link #LARGE_SUM_FOLLOWS} and the sum as {@link LargeSumConverter#write} has it. */
    public final void write(int row, int measure, ByteWriter out) {
        write(get(row, measure), largeSums == null ? null : largeSums.get(index(row, measure)), out);
    }

    /** The same, for a total that is in no table. */
    public static void write(long word, @Nullable BigInteger largeSum, ByteWriter out) {
        if (largeSum != null) {
            LargeSumConverter.write(largeSum, out.varint(LARGE_SUM_FOLLOWS));
        } else {
            out.varint(word);
        }
    }

    /** Sets one total to what {@link #write} wrote. */
    public final void read(int row, int measure, ByteReader in) {
        long word = in.varint();
        if (word == LARGE_SUM_FOLLOWS && folds[measure] == Fold.SUM) {
            setSum(row, measure, LargeSumConverter.read(in));
        } else {
            set(row, measure, word);
        }
    }

    /** Merges in what {@link #write} wrote, and returns the word of that. */
    public final long merge(int row, int measure, ByteReader in) {
        long word = in.varint();
        if (word == LARGE_SUM_FOLLOWS && folds[measure] == Fold.SUM) {
            addToSum(row, measure, LargeSumConverter.read(in));
            return Fold.UNBOUNDED;
        }
        merge(row, measure, word);
        return word;
    }

    public final void clear(int row) {
        for (int measure = 0; measure < folds.length; measure++) {
            set(row, measure, folds[measure].identity());
        }
    }

    /** Makes room for so many rows in all, which spares it growing step by step. */
    public final void reserve(int count) {
        words = words.toFit(bytesOf(count));
    }

    /** Returns the row, having added it if it is the next one. */
    public final int ensure(int row) {
        if (row == rows) {
            words = words.atLeast(bytesOf(++rows));
            clear(row);
        }
        return row;
    }

    void replaceSlabs(UnaryOperator<Slab> byEqualSlab) {
        words = byEqualSlab.apply(words);
    }

    private void merge(Fold fold, int row, int measure, long value) {
        long index = index(row, measure);
        long merged = fold.merge(word(index), value);
        if (merged == Fold.UNBOUNDED && fold == Fold.SUM) {
            addToSum(row, measure, LargeSumConverter.of(value));
        } else {
            setWord(index, merged);
        }
    }

    private void keep(boolean furthest, int row, Totals other, int otherRow) {
        for (int measure = 0; measure < folds.length; measure++) {
            if (isLargeSum(row, measure) || other.isLargeSum(otherRow, measure)) {
                BigInteger mine = sum(row, measure);
                BigInteger theirs = other.sum(otherRow, measure);
                setSum(row, measure, furthest ? mine.max(theirs) : mine.min(theirs));
            } else {
                long theirs = other.get(otherRow, measure);
                if ((folds[measure].furthest(get(row, measure), theirs) == theirs) == furthest) {
                    set(row, measure, theirs);
                }
            }
        }
    }

    private long word(long index) {
        return isNarrow ? words.packed(index, Integer.SIZE) : words.word(index);
    }

    private void setWord(long index, long value) {
        if (isNarrow) {
            setNarrowWord(index, value);
        } else {
            words.setWord(index, value);
        }
    }

    private void setNarrowWord(long index, long value) {
        if (value >>> Integer.SIZE == 0) {
            words.setPacked(index, Integer.SIZE, value);
            return;
        }
        var wide = new Slab(2 * words.size());
        for (long at = 0; at < index(rows, 0); at++) {
            wide.setWord(at, word(at));
        }
        wide.setWord(index, value);
        words = wide;
        isNarrow = false;
    }

    private long bytesOf(int count) {
        return Long.BYTES * (isNarrow ? (index(count, 0) + 1) / 2 : index(count, 0));
    }

    private long index(int row, int measure) {
        return (long) row * folds.length + measure;
    }
}
