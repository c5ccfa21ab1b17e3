package skycube.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes between a parent and its child, in the formats of {@link DataOutput}. Both ends are of one build,
 * but hubs store rows in this form, so the bytes of a row must never change.
 *
 * <pre>
 * request  EXECUTE, a text; QUERY, a text and the most bytes of a row; or APPEND, a table's name, its columns, rows, END
 * reply    END; or for a query its columns, rows, END. FAILED can stand in the place of anything but a value
 * columns  COLUMNS, their number, and each one's name and type
 * row      ROW, and a value for each column: a tag and its content
 * FAILED   is followed by the kind's ordinal, the message and the position
 * </pre>
 */
final class Protocol {
    static final int EXECUTE = 1;
    static final int QUERY = 2;
    static final int APPEND = 3;
    static final int COLUMNS = 4;
    static final int ROW = 5;
    static final int END = 6;
    static final int FAILED = 7;

    private static final int NULL = 0;
    private static final int BOOLEAN = 1;
    private static final int LONG = 2;
    private static final int BIG_INTEGER = 3;
    private static final int DOUBLE = 4;
    private static final int TEXT = 5;
    private static final int JSON = 6;

    private Protocol() {}

    static void writeText(String text, DataOutput out) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    static String readText(DataInput in) throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return new String(bytes, UTF_8);
    }

    static void writeColumns(List<TypedColumn> columns, DataOutput out) throws IOException {
        out.writeByte(COLUMNS);
        out.writeInt(columns.size());
        for (TypedColumn column : columns) {
            writeText(column.name(), out);
            writeText(column.type(), out);
        }
    }

    /** The caller has read {@link #COLUMNS}. */
    static List<TypedColumn> readColumns(DataInput in) throws IOException {
        var columns = new ArrayList<TypedColumn>();
        for (int left = in.readInt(); left > 0; left--) {
            columns.add(new TypedColumn(readText(in), readText(in)));
        }
        return List.copyOf(columns);
    }

    static void writeValue(@Nullable Object value, DataOutput out) throws IOException {
        switch (value) {
            case null -> out.writeByte(NULL);
            case Boolean flag -> {
                out.writeByte(BOOLEAN);
                out.writeBoolean(flag);
            }
            case Double number -> {
                out.writeByte(DOUBLE);
                out.writeDouble(number);
            }
            case Long _, Integer _ -> {
                out.writeByte(LONG);
                out.writeLong(((Number) value).longValue());
            }
            case BigInteger number -> writeTagged(BIG_INTEGER, number.toString(), out);
            case String text -> writeTagged(TEXT, text, out);
            case JsonValue(String text) -> writeTagged(JSON, text, out);
            default -> throw new IllegalArgumentException("a table holds a " + value.getClass());
        }
    }

    static @Nullable Object readValue(DataInput in) throws IOException {
        return switch (in.readByte()) {
            case NULL -> null;
            case BOOLEAN -> in.readBoolean();
            case LONG -> in.readLong();
            case BIG_INTEGER -> new BigInteger(readText(in));
            case DOUBLE -> in.readDouble();
            case TEXT -> readText(in);
            case JSON -> new JsonValue(readText(in));
            default -> throw new IOException("a value has an unknown tag");
        };
    }

    static void writeFailure(DuckDbException failure, DataOutput out) throws IOException {
        out.writeByte(FAILED);
        out.writeByte(failure.kind().ordinal());
        writeText(String.valueOf(failure.getMessage()), out);
        out.writeInt(failure.position().orElse(-1));
    }

    /** The caller has read {@link #FAILED}. */
    static DuckDbException readFailure(DataInput in) throws IOException {
        return new DuckDbException(DuckDbException.Kind.values()[in.readByte()], readText(in), in.readInt());
    }

    private static void writeTagged(int tag, String text, DataOutput out) throws IOException {
        out.writeByte(tag);
        writeText(text, out);
    }
}
