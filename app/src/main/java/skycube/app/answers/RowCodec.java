package skycube.app.answers;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.sql.Row;

/**
 * Rows with their bounds as bytes.
 *
 * <pre>
 * rows   their number; for each whether it is in doubt, and a list of values
 * value  whether it is bounded; a scalar; if so, two more for its ends
 * scalar 0 for null; 1 and a text; 2 and a long; 3 and a double's bits; 4 and a larger integer; 5 and a flag; 6 and JSON
 * </pre>
 */
final class RowCodec {
    private RowCodec() {}

    static byte[] encode(List<Row> rows) {
        var out = new ByteWriter();
        return out.list(rows, row -> out.flag(row.maybe()).list(row.values(), value -> write(value, out)))
                .toArray();
    }

    static List<Row> decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return in.list(() -> {
            boolean maybe = in.flag();
            return new Row(in.list(() -> readValue(in)), maybe);
        });
    }

    private static void write(Row.Value value, ByteWriter out) {
        writeScalar(value.shown(), out.flag(value instanceof Row.Bounded));
        if (value instanceof Row.Bounded bounded) {
            writeScalar(bounded.low(), out);
            writeScalar(bounded.high(), out);
        }
    }

    private static Row.Value readValue(ByteReader in) {
        return in.flag()
                ? new Row.Bounded((Number) readScalar(in), (Number) readScalar(in), (Number) readScalar(in))
                : new Row.Exact(readScalar(in));
    }

    private static void writeScalar(@Nullable Object scalar, ByteWriter out) {
        switch (scalar) {
            case null -> out.oneByte(0);
            case String text -> out.oneByte(1).text(text);
            case Long integer -> out.oneByte(2).signed(integer);
            case Double real -> out.oneByte(3).fixed(Double.doubleToLongBits(real));
            case BigInteger large -> out.oneByte(4).bytes(large.toByteArray());
            case Boolean flag -> out.oneByte(5).flag(flag);
            default -> out.oneByte(6).text(((Row.Json) scalar).text());
        }
    }

    private static @Nullable Object readScalar(ByteReader in) {
        return switch (in.below(7)) {
            case 0 -> null;
            case 1 -> in.text();
            case 2 -> Long.valueOf(in.signed());
            case 3 -> Double.valueOf(Double.longBitsToDouble(in.fixed()));
            case 4 -> new BigInteger(in.bytes());
            case 5 -> Boolean.valueOf(in.flag());
            default -> new Row.Json(in.text());
        };
    }
}
