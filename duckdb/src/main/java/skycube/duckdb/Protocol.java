package skycube.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bytes between a parent and its child, in the formats of {@link DataOutput}. Both ends are of one build,
 * but hubs store rows in this form, so the bytes of a row must never change.
 *
 * <pre>
 * request  EXECUTE, a text; QUERY or PLAN, a text, the session's tables and the most bytes of a row;
 *          or APPEND, a table's name, its columns, rows, END
 * reply    END; or for a query its columns, rows, END. FAILED can stand in the place of anything but a value
 * columns  COLUMNS, their number, and each one's name and type
 * row      ROW, and a value for each column: a tag and its content
 * BLOCKS   may come before a query's reply: a scan's number, its table's, and its columns'. The parent sends the
 *          next blocks, each behind its length, or none at the end
 * FAILED   is followed by the kind's ordinal, the message and the position
 * </pre>
 *
 * <p>A child runs its users' SQL, so its parent checks every length before it allocates anything for it.
 */
final class Protocol {
    static final int EXECUTE = 1;
    static final int QUERY = 2;
    static final int APPEND = 3;
    static final int COLUMNS = 4;
    static final int ROW = 5;
    static final int END = 6;
    static final int FAILED = 7;
    static final int PLAN = 8;
    static final int BLOCKS = 9;

    /** The limit on a length that the parent has written itself. */
    static final long TRUSTED = Integer.MAX_VALUE;

    /** For the names and types of one result. A type can be far longer than the query, if that nests structs. */
    private static final int MAX_COLUMNS_BYTES = 4 << 20;

    /** About what a column takes of the heap besides its texts. */
    private static final int COLUMN_BYTES = 128;

    /** An error can quote a value of any length. */
    private static final int MAX_MESSAGE_CHARACTERS = 8_000;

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

    static String readText(DataInput in, long maxBytes) throws IOException {
        long length = Integer.toUnsignedLong(in.readInt());
        if (length > maxBytes) {
            throw tooLarge();
        }
        byte[] bytes = new byte[(int) length];
        in.readFully(bytes);
        return new String(bytes, UTF_8);
    }

    static DuckDbException tooLarge() {
        return new DuckDbException(
                DuckDbException.Kind.TOO_LARGE, "the result, or the list of its columns, is too large");
    }

    static void writeNames(Set<String> names, DataOutput out) throws IOException {
        out.writeInt(names.size());
        for (String name : names) {
            writeText(name, out);
        }
    }

    static Set<String> readNames(DataInput in) throws IOException {
        var names = new HashSet<String>();
        for (int left = in.readInt(); left > 0; left--) {
            names.add(readText(in, TRUSTED));
        }
        return names;
    }

    /** Reads the byte that begins a reply or a row, and throws the failure if that comes instead. */
    static int readKind(DataInput in, int... expected) throws IOException {
        int kind = in.readByte();
        if (kind == FAILED) {
            throw readFailure(in);
        }
        for (int one : expected) {
            if (kind == one) {
                return kind;
            }
        }
        throw new IOException("a reply has the unexpected byte " + kind);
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
        long room = MAX_COLUMNS_BYTES;
        for (int left = in.readInt(); left > 0; left--) {
            var column = new TypedColumn(readText(in, room), readText(in, room));
            room -= COLUMN_BYTES + column.name().length() + column.type().length();
            columns.add(column);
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

    static @Nullable Object readValue(DataInput in, long maxBytes) throws IOException {
        return switch (in.readByte()) {
            case NULL -> null;
            case BOOLEAN -> in.readBoolean();
            case LONG -> in.readLong();
            case BIG_INTEGER -> new BigInteger(readText(in, maxBytes));
            case DOUBLE -> in.readDouble();
            case TEXT -> readText(in, maxBytes);
            case JSON -> new JsonValue(readText(in, maxBytes));
            default -> throw new IOException("a value has an unknown tag");
        };
    }

    static void writeFailure(DuckDbException failure, DataOutput out) throws IOException {
        out.writeByte(FAILED);
        out.writeByte(failure.kind().ordinal());
        String message = String.valueOf(failure.getMessage());
        writeText(
                message.length() > MAX_MESSAGE_CHARACTERS
                        ? message.substring(0, MAX_MESSAGE_CHARACTERS) + "…"
                        : message,
                out);
        out.writeInt(failure.position().orElse(-1));
    }

    private static DuckDbException readFailure(DataInput in) throws IOException {
        int kind = in.readUnsignedByte();
        if (kind >= DuckDbException.Kind.values().length) {
            throw new IOException("a failure is of an unknown kind");
        }
        return new DuckDbException(
                DuckDbException.Kind.values()[kind], readText(in, 4L * MAX_MESSAGE_CHARACTERS), in.readInt());
    }

    private static void writeTagged(int tag, String text, DataOutput out) throws IOException {
        out.writeByte(tag);
        writeText(text, out);
    }
}
