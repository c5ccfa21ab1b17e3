package skycube.postgres.protocol;

import static skycube.postgres.protocol.PgType.EPOCH_MILLIS;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.Quoting;

/** Turns the value of a parameter into a constant of DuckDB's SQL. Whatever the value holds, it stays one constant. */
public final class ParameterDecoder {
    private static final String PLAIN_DECIMAL = "-?\\d{1,38}(\\.\\d{1,38})?";

    private ParameterDecoder() {}

    /** @param oid 0 if the client left the type open. The text then takes the type of what it meets, as any quoted literal does */
    public static String constant(byte @Nullable [] value, int oid, boolean isBinary) {
        if (value == null) {
            return "NULL";
        }
        PgType type = PgType.withOid(oid).orElse(PgType.UNKNOWN);
        if (isBinary && oid != 0 && type.oid() != oid) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("send a parameter of the type with the oid " + oid + " as text");
        }
        return constant(isBinary ? textOf(value, type) : MessageFieldReader.utf8(value), type);
    }

    /** Some constant of that type, with which a statement can be described before its values are known. */
    public static String example(int oid) {
        PgType type = PgType.withOid(oid).orElse(PgType.UNKNOWN);
        return switch (type) {
            case UNKNOWN -> "NULL";
            case DATE, TIMESTAMP, TIMESTAMPTZ -> constant("2000-01-01", type);
            case INTERVAL -> constant("1 hour", type);
            case NUMERIC -> constant("0.5", type);
            default -> constant("1", type);
        };
    }

    private static String constant(String text, PgType type) {
        if (text.indexOf('\0') >= 0) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.error(
                    "a parameter holds a NUL character; match one with chr(0)");
        }
        if (type == PgType.NUMERIC) {
            return text.matches(PLAIN_DECIMAL) ? "(" + text + ")" : constant(text, PgType.FLOAT8);
        }
        return type.inDuckDb().equals("VARCHAR")
                ? "(" + Quoting.literal(text) + ")"
                : "CAST(" + Quoting.literal(text) + " AS " + type.inDuckDb() + ")";
    }

    private static String textOf(byte[] value, PgType type) {
        if (type.inDuckDb().matches("VARCHAR|JSON")) {
            return MessageFieldReader.utf8(value);
        }
        var in = new MessageFieldReader(value);
        try {
            return in.whole(read(in, type));
        } catch (PostgresError | DateTimeException | ArithmeticException e) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.error(
                    "a parameter is no binary " + type.spelling() + ": " + e.getMessage());
        }
    }

    private static String read(MessageFieldReader in, PgType type) {
        return switch (type) {
            case BOOL -> Boolean.toString(in.int8() != 0);
            case INT2 -> Short.toString((short) in.unsigned16());
            case INT4 -> Integer.toString(in.int32());
            case OID -> Integer.toUnsignedString(in.int32());
            case INT8 -> Long.toString(in.int64());
            case FLOAT4 -> Float.toString(Float.intBitsToFloat(in.int32()));
            case FLOAT8 -> Double.toString(Double.longBitsToDouble(in.int64()));
            case NUMERIC -> Numerics.decode(in).toPlainString();
            case DATE -> LocalDate.of(2000, 1, 1).plusDays(in.int32()).toString();
            case TIMESTAMP, TIMESTAMPTZ ->
                ResultValueEncoder.TIMESTAMP.format(
                        Instant.ofEpochMilli(EPOCH_MILLIS).plus(in.int64(), ChronoUnit.MICROS));
            case INTERVAL -> in.int64() + " microseconds " + in.int32() + " days " + in.int32() + " months";
            case NAME, TEXT, JSON, UNKNOWN, BPCHAR, VARCHAR -> throw new IllegalArgumentException(type + " is text");
        };
    }
}
