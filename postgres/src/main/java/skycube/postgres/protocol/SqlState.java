package skycube.postgres.protocol;

/** The codes by which PostgreSQL's clients tell errors apart. */
public enum SqlState {
    PROTOCOL_VIOLATION("08P01"),
    FEATURE_NOT_SUPPORTED("0A000"),
    INVALID_PARAMETER_VALUE("22023"),
    CHARACTER_NOT_IN_REPERTOIRE("22021"),
    INVALID_TEXT_REPRESENTATION("22P02"),
    INVALID_BINARY_REPRESENTATION("22P03"),
    READ_ONLY_TRANSACTION("25006"),
    INVALID_STATEMENT_NAME("26000"),
    INVALID_AUTHORIZATION("28000"),
    INVALID_PASSWORD("28P01"),
    INVALID_CURSOR_NAME("34000"),
    SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION("42000"),
    SYNTAX_ERROR("42601"),
    UNDEFINED_OBJECT("42704"),
    DATATYPE_MISMATCH("42804"),
    UNDEFINED_PARAMETER("42P02"),
    DUPLICATE_CURSOR("42P03"),
    DUPLICATE_PREPARED_STATEMENT("42P05"),
    INDETERMINATE_DATATYPE("42P18"),
    INSUFFICIENT_RESOURCES("53000"),
    TOO_MANY_CONNECTIONS("53300"),
    PROGRAM_LIMIT_EXCEEDED("54000"),
    OBJECT_NOT_IN_PREREQUISITE_STATE("55000"),
    QUERY_CANCELED("57014"),
    SNAPSHOT_TOO_OLD("72000"),
    INTERNAL_ERROR("XX000");

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public String code() {
        return code;
    }

    public PostgresError error(String message) {
        return new PostgresError(this, message);
    }
}
