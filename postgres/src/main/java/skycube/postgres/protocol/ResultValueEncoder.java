package skycube.postgres.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static skycube.postgres.protocol.PgType.DAY_MILLIS;
import static skycube.postgres.protocol.PgType.EPOCH_MILLIS;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import skycube.duckdb.JsonValue;

/** Writes a result's values as PostgreSQL does. They are those of a {@link skycube.duckdb.ResultTable}, so a time is its milliseconds. */
final class ResultValueEncoder {
    private static final DateTimeFormatter DATE = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR, 4, 9, SignStyle.NORMAL)
            .appendPattern("-MM-dd")
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    static final DateTimeFormatter TIMESTAMP = new DateTimeFormatterBuilder()
            .append(DATE)
            .appendPattern(" HH:mm:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 6, true)
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private ResultValueEncoder() {}

    /** A statement's types are told before its parameters are known, so a value may turn out not to fit. */
    static byte[] encode(Object value, Field field, boolean isBinary) {
        try {
            return isBinary
                    ? binary(value, field.type())
                    : text(value, field.type()).getBytes(UTF_8);
        } catch (ArithmeticException | NumberFormatException | ClassCastException _) {
            throw SqlState.DATATYPE_MISMATCH.error("a value of " + field.name() + " is no "
                    + field.type().spelling() + "; cast the column, or the parameters that it is made of");
        }
    }

    private static String text(Object value, PgType type) {
        return switch (type) {
            case BOOL -> (Boolean) value ? "t" : "f";
            case INT4, INT8 -> Long.toString(whole(value));
            case NUMERIC -> decimal(value).toPlainString();
            case FLOAT8 -> floating(exactDouble(value));
            case DATE -> DATE.format(Instant.ofEpochMilli(whole(value)));
            case TIMESTAMP -> TIMESTAMP.format(Instant.ofEpochMilli(whole(value)));
            case TIMESTAMPTZ -> text(value, PgType.TIMESTAMP) + "+00";
            default -> value instanceof JsonValue(String json) ? json : value.toString();
        };
    }

    private static byte[] binary(Object value, PgType type) {
        ByteBuffer out = ByteBuffer.allocate(Math.max(0, type.bytes()));
        return switch (type) {
            case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
            case INT4 -> out.putInt(Math.toIntExact(whole(value))).array();
            case INT8 -> out.putLong(whole(value)).array();
            case NUMERIC -> Numerics.encode(decimal(value));
            case FLOAT8 -> out.putDouble(exactDouble(value)).array();
            case DATE ->
                out.putInt(Math.toIntExact(Math.floorDiv(whole(value) - EPOCH_MILLIS, DAY_MILLIS)))
                        .array();
            case TIMESTAMP, TIMESTAMPTZ ->
                out.putLong(Math.multiplyExact(whole(value) - EPOCH_MILLIS, 1_000))
                        .array();
            default -> text(value, type).getBytes(UTF_8);
        };
    }

    private static long whole(Object value) {
        return value instanceof Long number ? number : decimal(value).longValueExact();
    }

    private static double exactDouble(Object value) {
        double nearest = ((Number) value).doubleValue();
        if (!(value instanceof Double) && new BigDecimal(nearest).compareTo(decimal(value)) != 0) {
            throw new ArithmeticException("a double has too few digits");
        }
        return nearest;
    }

    private static BigDecimal decimal(Object value) {
        return new BigDecimal(((Number) value).toString());
    }

    /** The shortest digits that give the double again, with an exponent only if it is very large or small. */
    private static String floating(double value) {
        BigDecimal digits = BigDecimal.valueOf(value).stripTrailingZeros();
        int exponent = digits.precision() - digits.scale() - 1;
        return exponent >= -4 && exponent < 15
                ? digits.toPlainString()
                : String.format(
                        Locale.ROOT,
                        "%se%+03d",
                        digits.movePointLeft(exponent).stripTrailingZeros().toPlainString(),
                        exponent);
    }
}
