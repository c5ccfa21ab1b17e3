package skycube.postgres.dialect;

import java.util.List;
import skycube.postgres.protocol.PgType;

/** The type that PostgreSQL gives a value, and for a {@code numeric} also how exactly DuckDB holds it. Of two numbers, the later type holds both. */
enum ValueType {
    /** A text constant or NULL, which takes the type of what it meets. */
    UNTYPED,
    INTEGER,
    BIGINT,
    /** It cannot be told from the statement, so it may be an integer. */
    UNKNOWN,
    /** A numeric that is whole. */
    WHOLE,
    /** A numeric that DuckDB holds exactly. */
    DECIMAL,
    /** A numeric of which DuckDB holds the nearest double, such as a quotient of whole numbers. */
    NEAREST_DOUBLE,
    /** A numeric of which DuckDB holds about 15 digits, such as a multiple of a quotient. */
    INEXACT,
    /** A numeric that was extracted from a time, or computed from such. It is a double in DuckDB, and exact for whole seconds. */
    SECONDS,
    REAL,
    DOUBLE,
    BOOLEAN,
    TEXT,
    INTERVAL,
    DATE,
    TIMESTAMP,
    /** It comes from {@code now()} or the like, which has a time zone in PostgreSQL and none here. */
    TIME_OF_DISPUTED_ZONE,
    TIMESTAMPTZ,
    ARRAY,
    /** It comes from a function, type or operator that PostgreSQL lacks, so DuckDB's meaning holds for whatever is computed from it. */
    DUCKDB_ONLY;

    static ValueType of(PgType type) {
        return switch (type) {
            case BOOL -> BOOLEAN;
            case INT2, INT4 -> INTEGER;
            case INT8, OID -> BIGINT;
            case NUMERIC -> WHOLE;
            case FLOAT4 -> REAL;
            case FLOAT8 -> DOUBLE;
            case NAME, TEXT, BPCHAR, VARCHAR -> TEXT;
            case DATE -> DATE;
            case TIMESTAMP -> TIMESTAMP;
            case TIMESTAMPTZ -> TIMESTAMPTZ;
            case INTERVAL -> INTERVAL;
            case JSON, UNKNOWN -> UNKNOWN;
        };
    }

    static ValueType commonTo(List<Value> values) {
        return values.stream().map(Value::type).max(Enum::compareTo).orElse(UNKNOWN);
    }

    boolean isBetween(ValueType first, ValueType last) {
        return compareTo(first) >= 0 && compareTo(last) <= 0;
    }

    /** The type of a sum or product of such values. */
    ValueType computedOn() {
        return this == NEAREST_DOUBLE ? INEXACT : this;
    }
}
