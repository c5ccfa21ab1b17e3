package skycube.duckdb;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.Blob;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Map;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/** Converts between the driver's values and those of {@link Table} and {@link ResultTable}. It runs in the child. */
final class JdbcValues {
    private static final JsonFactory JSON = new JsonFactory();

    /** The driver gives an infinite time as one that is over 285,000 years away, in either direction. */
    private static final long INFINITE_MILLIS = 9_000_000_000_000_000L;

    private JdbcValues() {}

    static @Nullable Object toResult(@Nullable Object value) throws SQLException, IOException {
        return switch (value) {
            case null -> null;
            case Boolean _, String _, Long _ -> value;
            case BigInteger number -> number.bitLength() < Long.SIZE ? Long.valueOf(number.longValue()) : number;
            case Float number -> toResult(Double.valueOf(number.toString()));
            case Double number -> Double.isFinite(number) ? Double.valueOf(number + 0.0) : null;
            case BigDecimal number -> number.doubleValue();
            case Number number -> number.longValue();
            case Timestamp time -> toResult(time.toLocalDateTime());
            case java.sql.Date day -> toResult(day.toLocalDate());
            case LocalDate day -> toResult(day.atStartOfDay());
            case LocalDateTime time -> toResult(time.toInstant(ZoneOffset.UTC));
            case OffsetDateTime time -> toResult(time.toInstant());
            case Instant time ->
                Math.abs(time.toEpochMilli()) < INFINITE_MILLIS ? Long.valueOf(time.toEpochMilli()) : null;
            case Blob blob -> toResult(blob.getBytes(1, (int) blob.length()));
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            case Array _, DuckDBStruct _, Map<?, ?> _ -> toJson(value);
            default -> value.toString();
        };
    }

    /** @param type one that {@link DuckDbSession} stages values in */
    static void append(@Nullable Object value, String type, DuckDBAppender to) throws SQLException {
        if (value == null) {
            to.appendNull();
            return;
        }
        switch (type) {
            case "BOOLEAN" -> to.append((boolean) value);
            case "BIGINT" -> to.append(((Number) value).longValue());
            case "HUGEINT" -> to.append(value instanceof Long small ? BigInteger.valueOf(small) : (BigInteger) value);
            case "DOUBLE" -> to.append(((Number) value).doubleValue());
            case "TIMESTAMP" -> to.appendEpochMicros(((Number) value).longValue() * 1_000);
            default -> to.append(value instanceof JsonValue(String text) ? text : value.toString());
        }
    }

    private static JsonValue toJson(Object nested) throws SQLException, IOException {
        var text = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(text)) {
            write(nested, json);
        }
        return new JsonValue(text.toString());
    }

    private static void write(@Nullable Object value, JsonGenerator json) throws SQLException, IOException {
        switch (value) {
            case null -> json.writeNull();
            // The members of a row such as (a, b) all have the empty name.
            case DuckDBStruct row when row.getMap().containsKey("") -> write(row.getAttributes(), json);
            case DuckDBStruct struct -> write(struct.getMap(), json);
            case Array list -> write(list.getArray(), json);
            case Object[] elements -> {
                json.writeStartArray();
                for (Object element : elements) {
                    write(element, json);
                }
                json.writeEndArray();
            }
            case Map<?, ?> map -> {
                json.writeStartObject();
                for (Map.Entry<?, ?> entry : map.entrySet()) {
                    Object key = toResult(entry.getKey());
                    json.writeFieldName(key instanceof JsonValue(String text) ? text : String.valueOf(key));
                    write(entry.getValue(), json);
                }
                json.writeEndObject();
            }
            default -> json.writeObject(toResult(value));
        }
    }
}
