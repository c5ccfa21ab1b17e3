package skycube.sql;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.LargeSumConverter;
import skycube.cube.Totals;

/**
 * The bounds in full of those sums in {@link BoundedGroups} whose high ends do not fit a long. It is nearly always empty. It
 * must not change once a plan has evaluated it.
 */
public final class LargeSumBounds {
    private static final int ROW_BYTES = 200;

    /** @param high {@link LargeSumConverter#NO_LIMIT} or more if there is none */
    record Ends(int slot, BigInteger low, BigInteger high) {}

    private final Int2ObjectOpenHashMap<List<Ends>> byRow = new Int2ObjectOpenHashMap<>(0);

    /** The large sums of totals that are known to lie between two tables with the same rows. */
    public static LargeSumBounds between(Totals low, Totals high) {
        var large = new LargeSumBounds();
        for (int row = 0; (low.hasLargeSums() || high.hasLargeSums()) && row < low.size(); row++) {
            for (int measure = 0; measure < low.width(); measure++) {
                if (high.isLargeSum(row, measure)) {
                    large.put(measure, row, low.sum(row, measure), high.sum(row, measure));
                }
            }
        }
        return large;
    }

    /** Keeps the ends of a sum, if they say more than its words do. */
    public void put(int slot, int row, BigInteger low, BigInteger high) {
        if (LargeSumConverter.isFinite(low) && (LargeSumConverter.isFinite(high) || low.bitLength() >= Long.SIZE)) {
            byRow.put(
                    row,
                    Stream.concat(of(row).stream(), Stream.of(new Ends(slot, low, high)))
                            .toList());
        }
    }

    public void copyRow(int row, LargeSumBounds other, int otherRow) {
        if (other.has(otherRow)) {
            byRow.put(row, other.of(otherRow));
        }
    }

    boolean has(int row) {
        return !byRow.isEmpty() && byRow.containsKey(row);
    }

    @Nullable
    Ends get(int slot, int row) {
        for (Ends ends : of(row)) {
            if (ends.slot == slot) {
                return ends;
            }
        }
        return null;
    }

    long memoryBytes() {
        return (long) ROW_BYTES * byRow.size();
    }

    void write(int row, ByteWriter out) {
        out.list(of(row), ends -> {
            LargeSumConverter.write(ends.low, out.varint(ends.slot));
            LargeSumConverter.write(ends.high, out);
        });
    }

    void read(int row, ByteReader in) {
        byRow.put(
                row,
                in.list(() ->
                        new Ends(in.below(Integer.MAX_VALUE), LargeSumConverter.read(in), LargeSumConverter.read(in))));
    }

    private List<Ends> of(int row) {
        return byRow.getOrDefault(row, List.of());
    }
}
