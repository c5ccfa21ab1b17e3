package skycube.postgres.protocol;

import static skycube.postgres.protocol.PgType.EPOCH_MILLIS;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Reads the value of a parameter, as text or in binary. */
public final class ParameterDecoder {
    private ParameterDecoder() {}

    /** @param oid 0 if the client left the type open */
    public static Parameter decode(byte @Nullable [] value, int oid, boolean isBinary) {
        PgType type = PgType.withOid(oid).orElse(PgType.UNKNOWN);
        if (value == null) {
            return new Parameter(null, type);
        }
        if (isBinary && oid != 0 && type.oid() != oid) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("send a parameter of the type with the oid " + oid + " as text");
        }
        return new Parameter(isBinary ? textOf(value, type) : MessageFieldReader.utf8(value), type);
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
