package skycube.postgres.protocol;

import java.util.Arrays;
import java.util.Optional;

/** PostgreSQL's types, as far as results and parameters have them. */
public enum PgType {
    BOOL(16, 1, "boolean", "BOOLEAN"),
    NAME(19, 64, "name", "VARCHAR"),
    INT8(20, 8, "bigint", "BIGINT"),
    INT2(21, 2, "smallint", "SMALLINT"),
    INT4(23, 4, "integer", "INTEGER"),
    TEXT(25, -1, "text", "VARCHAR"),
    OID(26, 4, "oid", "BIGINT"),
    JSON(114, -1, "json", "JSON"),
    FLOAT4(700, 4, "real", "FLOAT"),
    FLOAT8(701, 8, "double precision", "DOUBLE"),
    UNKNOWN(705, -2, "unknown", "VARCHAR"),
    BPCHAR(1042, -1, "character", "VARCHAR"),
    VARCHAR(1043, -1, "character varying", "VARCHAR"),
    DATE(1082, 4, "date", "DATE"),
    TIMESTAMP(1114, 8, "timestamp without time zone", "TIMESTAMP"),
    TIMESTAMPTZ(1184, 8, "timestamp with time zone", "TIMESTAMPTZ"),
    INTERVAL(1186, 16, "interval", "INTERVAL"),
    NUMERIC(1700, -1, "numeric", "DECIMAL");

    /** Binary times count from 2000-01-01, which is this many milliseconds after the epoch. */
    static final long EPOCH_MILLIS = 946_684_800_000L;

    static final long DAY_MILLIS = 86_400_000;

    private final int oid;
    private final int bytes;
    private final String spelling;
    private final String inDuckDb;

    PgType(int oid, int bytes, String spelling, String inDuckDb) {
        this.oid = oid;
        this.bytes = bytes;
        this.spelling = spelling;
        this.inDuckDb = inDuckDb;
    }

    public static Optional<PgType> withOid(int oid) {
        return Arrays.stream(values()).filter(type -> type.oid == oid).findFirst();
    }

    /** The type in which values of one of DuckDB's are sent. Results have decimals as doubles, and nested values as JSON. */
    public static PgType of(String duckDbType) {
        if (duckDbType.matches("(?s).*]|(STRUCT|MAP)\\(.*")) {
            return JSON;
        }
        return switch (duckDbType.replaceFirst("(?s)\\(.*", "")) {
            case "BOOLEAN" -> BOOL;
            case "TINYINT", "UTINYINT", "SMALLINT", "USMALLINT", "INTEGER" -> INT4;
            case "UINTEGER", "BIGINT" -> INT8;
            case "UBIGINT", "HUGEINT", "UHUGEINT" -> NUMERIC;
            case "FLOAT", "DOUBLE", "DECIMAL" -> FLOAT8;
            case "DATE" -> DATE;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE" -> TIMESTAMPTZ;
            default -> TEXT;
        };
    }

    public int oid() {
        return oid;
    }

    /** The size of a binary value, or a negative number if that varies. */
    public int bytes() {
        return bytes;
    }

    public String spelling() {
        return spelling;
    }

    String inDuckDb() {
        return inDuckDb;
    }
}
