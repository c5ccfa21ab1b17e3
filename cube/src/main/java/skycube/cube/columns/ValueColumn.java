package skycube.cube.columns;

import java.util.LinkedHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * One column's values in some rows. A value is one of {@link TaggedValues}. A column of only longs or only doubles is an array of them, and
 * any other has a dictionary. Nobody may write to its arrays.
 *
 * <pre>
 * chunk       kind numbers [nulls | dictionary]
 * numbers     {@link BytePlanes}: the longs, the doubles' bits, or places in the dictionary
 * nulls       whether there are any, and then a byte for each row
 * dictionary  its size, the length of its bytes, and those: tagged values in the order of their first use
 * </pre>
 */
public final class ValueColumn {
    public enum Kind {
        LONGS,
        DOUBLES,
        DICTIONARY
    }

    private static final Object[] NO_DICTIONARY = {};
    private static final byte[] NO_NULLS = {};

    private final Kind kind;
    private final long[] numbers;
    private final byte[] nulls;
    private final @Nullable Object[] dictionary;

    private ValueColumn(Kind kind, long[] numbers, byte[] nulls, @Nullable Object[] dictionary) {
        this.kind = kind;
        this.numbers = numbers;
        this.nulls = nulls;
        this.dictionary = dictionary;
    }

    /** @param compresses false for a chunk that is only passed on */
    public static byte[] encode(int rows, IntFunction<@Nullable Object> values, boolean compresses) {
        Kind kind = null;
        long[] numbers = new long[rows];
        byte[] nulls = NO_NULLS;
        for (int row = 0; row < rows; row++) {
            Object value = values.apply(row);
            if (value == null) {
                nulls = nulls.length == 0 ? new byte[rows] : nulls;
                nulls[row] = 1;
                numbers[row] = row == 0 ? 0 : numbers[row - 1];
            } else if (value instanceof Long integer && kind != Kind.DOUBLES) {
                kind = Kind.LONGS;
                numbers[row] = integer;
            } else if (value instanceof Double real && kind != Kind.LONGS) {
                kind = Kind.DOUBLES;
                numbers[row] = Double.doubleToLongBits(real);
            } else {
                return encodeWithDictionary(rows, values, compresses);
            }
        }
        if (kind == null) {
            return constant(null);
        }
        var out = new ByteWriter().varint(kind.ordinal());
        BytePlanes.write(numbers, compresses, out);
        out.flag(nulls.length > 0);
        if (nulls.length > 0) {
            BytePlanes.writeBytes(nulls, compresses, out);
        }
        return out.toArray();
    }

    /** The chunk of any number of rows that all have that value. */
    public static byte[] constant(@Nullable Object value) {
        return encodeWithDictionary(1, _ -> value, false);
    }

    /** The same chunk of {@link Kind#LONGS}, with that added to each value. It decodes none of them. */
    public static byte[] shifted(byte[] chunk, long by) {
        var in = new ByteReader(chunk);
        return new ByteWriter(chunk.length)
                .varint(in.varint())
                .signed(in.signed() + by)
                .raw(chunk, chunk.length - in.remaining(), in.remaining())
                .toArray();
    }

    public static ValueColumn decode(int rows, byte[] chunk) {
        return decodeFirst(rows, rows, chunk);
    }

    /** Only the first {@code wanted} of that many rows can be read from the result. */
    public static ValueColumn decodeFirst(int wanted, int rows, byte[] chunk) {
        var in = new ByteReader(chunk);
        Kind kind = Kind.values()[in.below(Kind.values().length)];
        long[] numbers = BytePlanes.read(rows, wanted, in);
        if (kind != Kind.DICTIONARY) {
            return new ValueColumn(kind, numbers, in.flag() ? BytePlanes.readBytes(rows, in) : NO_NULLS, NO_DICTIONARY);
        }
        @Nullable Object[] dictionary = new Object[in.below(rows + 1)];
        var entries = new ByteReader(BytePlanes.readBytes(in.below(Integer.MAX_VALUE), in));
        for (int place = 0; place < dictionary.length; place++) {
            dictionary[place] = TaggedValues.read(entries);
        }
        return new ValueColumn(kind, numbers, NO_NULLS, dictionary);
    }

    public Kind kind() {
        return kind;
    }

    public @Nullable Object get(int row) {
        return switch (kind) {
            case LONGS -> isNull(row) ? null : (Object) numbers[row];
            case DOUBLES -> isNull(row) ? null : (Object) Double.longBitsToDouble(numbers[row]);
            case DICTIONARY -> dictionary[(int) numbers[row]];
        };
    }

    /** Whether that row has the same value as the one before it. */
    public boolean repeatsAt(int row) {
        return row > 0 && numbers[row] == numbers[row - 1] && isNull(row) == isNull(row - 1);
    }

    /** The first row behind that one which has another value, or else the limit. */
    public int endOfRun(int row, int limit) {
        int end = row + 1;
        while (end < limit && repeatsAt(end)) {
            end++;
        }
        return end;
    }

    /** For each row, the long, the double's bits, or the place in the {@link #dictionary}. */
    public long[] numbers() {
        return numbers;
    }

    public @Nullable Object[] dictionary() {
        return dictionary;
    }

    /** For each row, 1 if it is null. It is empty if none is, and for a column with a dictionary. */
    public byte[] nulls() {
        return nulls;
    }

    private boolean isNull(int row) {
        return nulls.length > 0 && nulls[row] != 0;
    }

    private static byte[] encodeWithDictionary(int rows, IntFunction<@Nullable Object> values, boolean compresses) {
        var places = new LinkedHashMap<@Nullable Object, Integer>();
        long[] numbers = new long[rows];
        for (int row = 0; row < rows; row++) {
            numbers[row] = places.computeIfAbsent(values.apply(row), _ -> places.size());
        }
        var out = new ByteWriter().varint(Kind.DICTIONARY.ordinal());
        BytePlanes.write(numbers, compresses, out);
        var entries = new ByteWriter();
        places.keySet().forEach(value -> TaggedValues.write(value, entries));
        BytePlanes.writeBytes(
                entries.toArray(), compresses, out.varint(places.size()).varint(entries.size()));
        return out.toArray();
    }
}
