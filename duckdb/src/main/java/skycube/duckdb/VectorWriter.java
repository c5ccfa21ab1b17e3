package skycube.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.ValueColumn;

/**
 * Fills one of DuckDB's vectors from a {@link ValueColumn}. The driver's own setters check each value, and copy each text anew, so this
 * writes the vector's memory directly, as DuckDB's C API describes it. A text or a HUGEINT takes two words there, a BOOLEAN one byte, and all else one word.
 */
final class VectorWriter {
    private static final VarHandle MEMORY = bufferOfVectors("data");

    /** A bit for each row, which is set unless it is null. */
    private static final VarHandle VALIDITY = bufferOfVectors("validity");

    private VectorWriter() {}

    /** @param vector of a type that {@link DuckDbSession} stages values in */
    static void write(ValueColumn column, int from, int rows, DuckDBWritableVector vector) {
        var validity = (ByteBuffer) VALIDITY.get(vector);
        for (int word = 0; word < Math.ceilDiv(rows, Long.SIZE); word++) {
            validity.putLong(word * Long.BYTES, -1L);
        }
        var memory = (ByteBuffer) MEMORY.get(vector);
        DuckDBColumnType type = vector.getType();
        boolean isPlain = switch (column.kind()) {
            case LONGS ->
                type == DuckDBColumnType.BIGINT
                        || type == DuckDBColumnType.HUGEINT
                        || type == DuckDBColumnType.TIMESTAMP;
            case DOUBLES -> type == DuckDBColumnType.DOUBLE;
            case DICTIONARY -> false;
        };
        if (!isPlain) {
            writeByEntries(column, from, rows, vector, memory);
            return;
        }
        writeNumbers(column.numbers(), from, rows, type, memory);
        for (int row = 0; row < rows && column.nulls().length > 0; row++) {
            if (column.nulls()[from + row] != 0) {
                vector.setNull(row);
            }
        }
    }

    private static void writeNumbers(long[] numbers, int from, int rows, DuckDBColumnType type, ByteBuffer memory) {
        if (type == DuckDBColumnType.BIGINT || type == DuckDBColumnType.DOUBLE) {
            memory.asLongBuffer().put(numbers, from, rows);
            return;
        }
        long[] words = new long[type == DuckDBColumnType.HUGEINT ? 2 * rows : rows];
        if (type == DuckDBColumnType.HUGEINT) {
            for (int row = 0; row < rows; row++) {
                words[2 * row] = numbers[from + row];
                words[2 * row + 1] = numbers[from + row] >> 63;
            }
        } else {
            for (int row = 0; row < rows; row++) {
                words[row] = numbers[from + row] * 1_000;
            }
        }
        memory.asLongBuffer().put(words);
    }

    /** Converts each value that these rows use once, and then copies its words. */
    private static void writeByEntries(
            ValueColumn column, int from, int rows, DuckDBWritableVector vector, ByteBuffer memory) {
        boolean hasDictionary = column.kind() == ValueColumn.Kind.DICTIONARY;
        int[] known = new int[hasDictionary ? column.dictionary().length : rows];
        int[] entries = new int[rows];
        @Nullable Object[] values = new Object[Math.min(rows, known.length)];
        long[] numbers = column.numbers();
        int count = 0;
        for (int row = 0; row < (known.length == 1 ? 1 : rows); row++) { // With one value, all entries are 0 already.
            int place = hasDictionary ? (int) numbers[from + row] : row;
            if (known[place] == 0) {
                values[count] = column.get(from + row);
                known[place] = ++count;
            }
            entries[row] = known[place] - 1;
        }
        @Nullable Object[] used = Arrays.copyOf(values, count);
        copy(wordsOf(used, vector, memory), entries, vector.getType(), memory);
        for (int row = Arrays.asList(used).contains(null) ? 0 : rows; row < rows; row++) {
            if (values[entries[row]] == null) {
                vector.setNull(row);
            }
        }
    }

    /** Two words for each value. Those of a text are DuckDB's own, and may point at bytes that the vector holds. */
    private static long[] wordsOf(@Nullable Object[] values, DuckDBWritableVector vector, ByteBuffer memory) {
        long[] words = new long[2 * values.length];
        if (vector.getType() == DuckDBColumnType.VARCHAR) {
            vector.setStringUtf8Batch(
                    0,
                    Arrays.stream(values)
                            .map(value -> value == null
                                    ? new byte[0]
                                    : value.toString().getBytes(UTF_8))
                            .toArray(byte[][]::new));
            memory.asLongBuffer().get(words);
            return words;
        }
        for (int place = 0; place < values.length; place++) {
            if (values[place] instanceof Number number) {
                words[2 * place] = switch (vector.getType()) {
                    case DOUBLE -> Double.doubleToLongBits(number.doubleValue());
                    case TIMESTAMP -> number.longValue() * 1_000;
                    default -> number.longValue();
                };
                words[2 * place + 1] = number instanceof BigInteger huge
                        ? huge.shiftRight(Long.SIZE).longValueExact()
                        : number.longValue() >> 63;
            } else if (values[place] instanceof Object flag) {
                words[2 * place] = (boolean) flag ? 1 : 0;
            }
        }
        return words;
    }

    private static void copy(long[] ofEntries, int[] entries, DuckDBColumnType type, ByteBuffer memory) {
        if (type == DuckDBColumnType.BOOLEAN) {
            byte[] flags = new byte[entries.length];
            for (int row = 0; row < entries.length; row++) {
                flags[row] = (byte) ofEntries[2 * entries[row]];
            }
            memory.put(0, flags);
            return;
        }
        int width = type == DuckDBColumnType.VARCHAR || type == DuckDBColumnType.HUGEINT ? 2 : 1;
        long[] words = new long[width * entries.length];
        for (int row = 0; row < entries.length; row++) {
            words[width * row + width - 1] = ofEntries[2 * entries[row] + 1];
            words[width * row] = ofEntries[2 * entries[row]];
        }
        memory.asLongBuffer().put(words);
    }

    private static VarHandle bufferOfVectors(String field) {
        try {
            return MethodHandles.privateLookupIn(DuckDBWritableVector.class, MethodHandles.lookup())
                    .findVarHandle(DuckDBWritableVector.class, field, ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of DuckDB's driver keeps a vector's memory elsewhere", e);
        }
    }
}
