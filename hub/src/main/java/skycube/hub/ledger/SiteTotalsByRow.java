package skycube.hub.ledger;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.LongNumbering;
import skycube.cube.Totals;
import skycube.wire.KeyNumbers;
import skycube.wire.NumberedCells;

/**
 * One site's totals, by row. The site's present chain adds to its <em>own</em> totals. When a new chain starts a window
 * over, those become <em>inherited</em>: they remain true as lower bounds, but are never added to, so nothing is
 * counted twice.
 */
public final class SiteTotalsByRow {
    private static final int[] NO_ROWS = {};

    /** Rows are not remembered for a table that has less than this fraction of its chain's keys. */
    private static final int SPARSE_DIVISOR = 32;

    private final LongNumbering numbers = new LongNumbering();
    private Totals own;
    private @Nullable Totals inherited;
    /** That of the {@link KeyNumbers} which the rows are remembered by. */
    private @Nullable Object lineage;

    private int[] rowsByKeyNumber = NO_ROWS;

    /** It has the folds of that table. */
    SiteTotalsByRow(Totals like) {
        own = new Totals(like);
    }

    public int size() {
        return numbers.size();
    }

    public long number(int row) {
        return numbers.get(row);
    }

    /** See {@link LongNumbering#getAll}. */
    void numbersOf(int[] rows, long[] target) {
        numbers.getAll(rows, target);
    }

    /** The number's row, or {@link Keys#ABSENT}. */
    public int find(long number) {
        return numbers.find(number);
    }

    /** The most that any chain has delivered. */
    public long known(int row, int measure) {
        long total = own.get(row, measure);
        return inherited == null || row >= inherited.size()
                ? total
                : own.fold(measure).furthest(total, inherited.get(row, measure));
    }

    /** Returns the part of what is {@link #known} that the present chain has delivered. */
    public long own(int row, int measure) {
        return own().get(row, measure);
    }

    /** As {@link #known(int, int)}, but of a sum in full. */
    BigInteger knownSum(int row, int measure) {
        BigInteger sum = own.sum(row, measure);
        return inherited == null || row >= inherited.size() ? sum : sum.max(inherited.sum(row, measure));
    }

    /** All the rows of {@link #known(int, int)}, for reading before the tally next changes. */
    public Totals known() {
        if (inherited == null) {
            return own;
        }
        var known = new Totals(own);
        for (int row = 0; row < size(); row++) {
            raise(known, known.ensure(row), row);
        }
        return known;
    }

    /** What the present chain has delivered, to which its withheld totals add. For reading. */
    public Totals own() {
        return own;
    }

    /** Whether an earlier chain delivered something that the present one has yet to match. */
    boolean owesToInheritance() {
        for (int row = 0; inherited != null && row < inherited.size(); row++) {
            for (int measure = 0; measure < own.width(); measure++) {
                if (own.isLargeSum(row, measure)
                        ? !knownSum(row, measure).equals(own.sum(row, measure))
                        : known(row, measure) != own.get(row, measure)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** See {@link SiteTotals#fetchAhead}. */
    long fetchAhead() {
        return rowsByKeyNumber.length + (size() == 0 ? 0 : number(0) + own.get(0, 0));
    }

    long memoryBytes() {
        return numbers.memoryBytes() + own.memoryBytes() + (inherited == null ? 0 : inherited.memoryBytes());
    }

    long heapBytes() {
        return (long) Integer.BYTES * rowsByKeyNumber.length
                + numbers.heapBytes()
                + own.heapBytes()
                + (inherited == null ? 0 : inherited.heapBytes());
    }

    long objectBytes() {
        return own.objectBytes() + (inherited == null ? 0 : inherited.objectBytes());
    }

    Fold fold(int measure) {
        return own.fold(measure);
    }

    boolean hasInherited() {
        return inherited != null;
    }

    /** By the numbers of that table's keys, one more than the row, or 0 if that is not known. The caller fills it in. It may be empty. */
    int[] rowsByKeyNumber(NumberedCells cells) {
        KeyNumbers keys = cells.keys();
        if (!keys.lineage().equals(lineage)) {
            if (cells.size() <= keys.size() / SPARSE_DIVISOR) {
                return NO_ROWS;
            }
            lineage = keys.lineage();
            rowsByKeyNumber = NO_ROWS;
        }
        if (rowsByKeyNumber.length < keys.size()) {
            rowsByKeyNumber = Arrays.copyOf(rowsByKeyNumber, keys.size() + keys.size() / 16);
        }
        return rowsByKeyNumber;
    }

    /** While {@link StoredCells} are replayed, they keep their rows where a chain's are kept otherwise. */
    void rememberRow(int keyNumber, int row) {
        if (keyNumber >= rowsByKeyNumber.length) {
            rowsByKeyNumber = Arrays.copyOf(rowsByKeyNumber, keyNumber + keyNumber / 2 + 1);
        }
        rowsByKeyNumber[keyNumber] = row + 1;
    }

    int rememberedRow(int keyNumber) {
        return Objects.checkIndex(rowsByKeyNumber[keyNumber] - 1, size());
    }

    /** Call it when no more cells are expected, or when the stored entries no longer have those rows. */
    void forgetKeyNumbers() {
        lineage = null;
        rowsByKeyNumber = NO_ROWS;
    }

    /** Makes room for so many rows in all, whose numbers are expected below the limit. */
    void reserve(int rows, long limit) {
        numbers.reserve(rows, limit);
        own.reserve(rows);
    }

    /** @param rows by cell */
    void addAll(NumberedCells cells, int[] rows) {
        long[][] columns = cells.columns();
        if (cells.largeSums().isEmpty()) {
            for (int measure = 0; measure < columns.length; measure++) {
                own.mergeColumn(measure, rows, columns[measure]);
            }
            return;
        }
        for (int cell = 0; cell < rows.length; cell++) {
            for (int measure = 0; measure < columns.length; measure++) {
                long total = columns[measure][cell];
                if (total == Fold.UNBOUNDED && cells.largeSum(cell, measure) instanceof BigInteger sum) {
                    own.addToSum(rows[cell], measure, sum);
                } else {
                    own.merge(rows[cell], measure, total);
                }
            }
        }
    }

    /** Merges what is known into columns, each for one measure, that are indexed by this tally's numbers. */
    void addKnownTo(long[][] columns) {
        for (int measure = 0; measure < own.width(); measure++) {
            Fold fold = own.fold(measure);
            long[] column = columns[measure];
            for (int row = 0; row < size(); row++) {
                int number = (int) number(row);
                column[number] = fold.merge(column[number], known(row, measure));
            }
        }
    }

    int row(long number) {
        return own.ensure(numbers.add(number));
    }

    /** Returns the total that it has added. */
    long add(int row, int measure, long total) {
        own.merge(row, measure, total);
        return total;
    }

    /** Adds a total that {@link Totals#write} wrote, and returns its word. */
    long add(int row, int measure, ByteReader total) {
        return own.merge(row, measure, total);
    }

    /** Takes what a row of another hub's tally knows as a lower bound. */
    void inherit(int row, SiteTotalsByRow other, int otherRow) {
        inherited = inherited == null ? new Totals(own) : inherited;
        while (inherited.size() <= row) {
            inherited.ensure(inherited.size());
        }
        inherited.keepFurthest(row, own, row);
        other.raise(inherited, row, otherRow);
    }

    void startOver() {
        inherited = size() == 0 ? null : known();
        own = new Totals(own);
        while (own.size() < size()) {
            own.ensure(own.size());
        }
    }

    /** Fills this empty tally from one that has its first measures at those places. */
    void widenFrom(SiteTotalsByRow narrow, List<Integer> places) {
        for (int row = 0; row < narrow.size(); row++) {
            var _ = row(narrow.number(row));
        }
        own = widened(narrow.own, places);
        inherited = narrow.inherited == null ? null : widened(narrow.inherited, places);
    }

    /** A copy with this tally's measures, of which the further ones are empty. */
    Totals widened(Totals narrow, List<Integer> places) {
        var wide = new Totals(own);
        for (int row = 0; row < narrow.size(); row++) {
            for (int measure = 0; measure < places.size(); measure++) {
                var total = new ByteWriter();
                narrow.write(row, places.get(measure), total);
                wide.read(wide.ensure(row), measure, new ByteReader(total.toArray()));
            }
        }
        return wide;
    }

    void write(ByteWriter out) {
        out.varint(size()).flag(inherited != null);
        Totals known = known();
        for (int row = 0; row < size(); row++) {
            out.varint(number(row));
            for (int measure = 0; measure < own.width(); measure++) {
                own.write(row, measure, out);
                if (inherited != null) {
                    known.write(row, measure, out);
                }
            }
        }
    }

    void read(ByteReader in) {
        int size = in.count();
        inherited = in.flag() ? new Totals(own) : null;
        while (size() < size) {
            int row = row(in.varint());
            for (int measure = 0; measure < own.width(); measure++) {
                own.read(row, measure, in);
                if (inherited != null) {
                    inherited.read(inherited.ensure(row), measure, in);
                }
            }
        }
    }

    /** Makes a row of the target know at least what this tally's row does. */
    private void raise(Totals target, int targetRow, int row) {
        target.keepFurthest(targetRow, own, row);
        if (inherited != null && row < inherited.size()) {
            target.keepFurthest(targetRow, inherited, row);
        }
    }
}
