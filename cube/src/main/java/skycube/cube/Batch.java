package skycube.cube;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;

/**
 * Records as columns, one for each of the schema's fields. Arrays may be longer than needed, and nobody writes to them
 * once the batch exists.
 *
 * @param times each record's own time, before booking
 */
public record Batch(int size, long[] times, List<Values> columns) {
    public sealed interface Values {
        /** The column of a field that the records do not have. */
        static Values nulls(Column.Type type, int size) {
            if (type == Column.Type.TEXT) {
                return new Texts(1, NullText.bytes(), new int[] {0, 1}, new int[size]);
            }
            long[] values = new long[size];
            Arrays.fill(values, Column.NULL);
            return new Integers(values);
        }
    }

    /** Null is {@link Column#NULL}. */
    public record Integers(long[] values) implements Values {}

    /**
     * Text by dictionary: record {@code i} has entry {@code codes[i]}, and entry {@code e} is the valid UTF-8 in
     * {@code bytes[offsets[e], offsets[e + 1])}, or {@link NullText}. No two entries are equal.
     */
    public record Texts(int entries, byte[] bytes, int[] offsets, int[] codes) implements Values {
        /** For a batch from outside, which may break that rule. */
        public boolean areEntriesDistinct() {
            return TextDictionary.areDistinct(this);
        }

        public String text(int record) {
            int entry = codes[record];
            return new String(bytes, offsets[entry], offsets[entry + 1] - offsets[entry], UTF_8);
        }
    }

    /** About what its arrays take, with every column unpacked. */
    public long memoryBytes() {
        return textBytes() + (long) Long.BYTES * size * (1 + columns.size());
    }

    /** A field that was added to the schema after the batch was made is null in all its records. */
    public Values values(Column.Field field) {
        return values(field.index(), field.type());
    }

    Values values(int index, Column.Type type) {
        return index < columns.size() ? columns.get(index) : Values.nulls(type, size);
    }

    public long[] integers(Column.Field field) {
        return ((Integers) values(field)).values();
    }

    public Texts texts(Column.Field field) {
        return (Texts) values(field);
    }

    /** The length of its dictionaries' entries. */
    public long textBytes() {
        if (columns instanceof LazyBatchColumns packed) {
            return packed.textBytes();
        }
        long bytes = 0;
        for (Values column : columns) {
            bytes += column instanceof Texts texts ? texts.bytes().length : 0;
        }
        return bytes;
    }
}
