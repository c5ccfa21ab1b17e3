package skycube.postgres.protocol;

import java.util.Arrays;
import java.util.Locale;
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
    FLOAT4(700, 4, "real", "REAL"),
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

    /** The type that a cast means by that name, if it has no precision. A {@code character} has the length 1, so it is none. */
    public static Optional<PgType> named(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "int" -> Optional.of(INT4);
            case "float" -> Optional.of(FLOAT8);
            case "decimal", "dec" -> Optional.of(NUMERIC);
            case "character" -> Optional.empty();
            default ->
                Arrays.stream(values())
                        .filter(type -> name.equalsIgnoreCase(type.name()) || name.equalsIgnoreCase(type.spelling))
                        .findFirst();
        };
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

    public boolean isText() {
        return inDuckDb.equals("VARCHAR");
    }

    public boolean isInteger() {
        return this == INT2 || this == INT4 || this == INT8 || this == OID;
    }

    /** Whether a value of the other type keeps its meaning when it is sent as this one. A number is refused later if it does not fit. */
    public boolean canShow(PgType other) {
        return this == other || (isNumber() && other.isNumber()) || (this == TIMESTAMP && other == DATE);
    }

    public boolean isNumber() {
        return isInteger() || this == FLOAT4 || this == FLOAT8 || this == NUMERIC;
    }

    public String inDuckDb() {
        return inDuckDb;
    }
}
