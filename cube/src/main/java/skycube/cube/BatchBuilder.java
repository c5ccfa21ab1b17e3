package skycube.cube;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column.Field;

/**
 * Builds batches record by record: give each field its value once, then call {@link #end}. Once its arrays have grown,
 * it allocates nothing until {@link #build}, after which it is empty and can be used again. For one thread at a time.
 */
public final class BatchBuilder {
    private static final int FIRST_CAPACITY = 64;
    private static final byte[] NULL_TEXT = NullText.bytes();

    private final Schema schema;
    /** The integers by field, then by record. */
    private final long[][] values;

    private final TextsBuilder[] texts;
    private long[] times = new long[FIRST_CAPACITY];
    private int size;

    public BatchBuilder(Schema schema) {
        this.schema = schema;
        values = new long[schema.fields().size()][FIRST_CAPACITY];
        texts = new TextsBuilder[values.length];
        Arrays.setAll(texts, _ -> new TextsBuilder());
    }

    /** The number of records that have been ended. */
    public int size() {
        return size;
    }

    public BatchBuilder integer(Field field, long value) {
        if (value < 0 || value > Column.MAX_INTEGER) {
            throw new IllegalArgumentException(field.name() + " is outside 0 to 2^40: " + value);
        }
        values[field.index()][size] = value;
        return this;
    }

    /** The bytes must be valid UTF-8. They are copied. */
    public BatchBuilder text(Field field, byte[] utf8, int from, int to) {
        texts[field.index()].set(size, utf8, from, to);
        return this;
    }

    public BatchBuilder text(Field field, String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return text(field, utf8, 0, utf8.length);
    }

    public BatchBuilder setNull(Field field) {
        if (!field.canBeNull()) {
            throw new IllegalArgumentException(field.name() + " cannot be null");
        }
        values[field.index()][size] = Column.NULL;
        return field.type() == Column.Type.TEXT ? text(field, NULL_TEXT, 0, NULL_TEXT.length) : this;
    }

    /** Takes a string, a number or null, where speed does not matter. */
    public BatchBuilder value(Field field, @Nullable Object value) {
        if (value == null) {
            return setNull(field);
        }
        return switch (value) {
            case String text when field.type() == Column.Type.TEXT -> text(field, text);
            case Number number
            when field.type() == Column.Type.INTEGER && number.doubleValue() % 1 == 0 ->
                integer(field, number.longValue());
            default -> throw new IllegalArgumentException(field.name() + " cannot hold " + value);
        };
    }

    /** Ends the record whose fields were just given. */
    public BatchBuilder end(long time) {
        times[size++] = time;
        if (size == times.length) {
            times = Arrays.copyOf(times, 2 * size);
            Arrays.setAll(values, field -> Arrays.copyOf(values[field], 2 * size));
        }
        return this;
    }

    /** Adds a whole record, where speed does not matter: a {@link #value} for each field, in the schema's order. */
    public BatchBuilder add(long time, @Nullable Object... record) {
        if (record.length != values.length) {
            throw new IllegalArgumentException("expected " + values.length + " values, found " + record.length);
        }
        for (Field field : schema.fields()) {
            value(field, record[field.index()]);
        }
        return end(time);
    }

    /** The records so far, in arrays of their own. The builder starts afresh. */
    public Batch build() {
        var batch = new Batch(
                size,
                Arrays.copyOf(times, size),
                schema.fields().stream().map(this::column).toList());
        clear();
        return batch;
    }

    public void clear() {
        size = 0;
        for (TextsBuilder column : texts) {
            column.clear();
        }
    }

    private Batch.Values column(Field field) {
        return field.type() == Column.Type.INTEGER
                ? new Batch.Integers(Arrays.copyOf(values[field.index()], size))
                : texts[field.index()].build(size);
    }
}
