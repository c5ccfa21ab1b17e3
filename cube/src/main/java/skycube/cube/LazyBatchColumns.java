package skycube.cube;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A batch's columns, each unpacked or joined when it is first asked for. Safe for any thread. */
public final class LazyBatchColumns extends AbstractList<Batch.Values> {
    /** @param textBytes the length of its entries once unpacked, or 0 for integers and where it is not known */
    record Packed(int textBytes, Supplier<Batch.Values> unpack) {}

    private final List<Supplier<Batch.Values>> columns = new ArrayList<>();
    private long textBytes;

    private final @Nullable Source source;

    /** The bytes from which the columns and those times were decoded. */
    record Source(byte[] bytes, long[] times) {}

    LazyBatchColumns(List<Packed> packed) {
        this(packed, null);
    }

    LazyBatchColumns(List<Packed> packed, @Nullable Source source) {
        this.source = source;
        for (Packed column : packed) {
            columns.add(column.unpack());
            textBytes += column.textBytes();
        }
    }

    /** @param unpack makes the column of that index */
    public static List<Batch.Values> onDemand(int count, IntFunction<Batch.Values> unpack) {
        return new LazyBatchColumns(IntStream.range(0, count)
                .mapToObj(column -> new Packed(0, () -> unpack.apply(column)))
                .toList());
    }

    @Nullable
    Source source() {
        return source;
    }

    long textBytes() {
        return textBytes;
    }

    @Override
    public synchronized Batch.Values get(int index) {
        Batch.Values values = columns.get(index).get();
        columns.set(index, () -> values);
        return values;
    }

    @Override
    public int size() {
        return columns.size();
    }
}
