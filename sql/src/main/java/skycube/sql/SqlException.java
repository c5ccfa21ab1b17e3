package skycube.sql;

/** The text is outside the dialect, or too costly. The message says what is wrong, where, and how to mend it. */
public final class SqlException extends RuntimeException {
    private final int line;
    private final int column;
    private final boolean isOverLimit;

    /** Lines and columns count from 1. */
    public SqlException(String problem, int line, int column) {
        this("line " + line + ", column " + column + ": " + problem, line, column, false);
    }

    private SqlException(String message, int line, int column, boolean isOverLimit) {
        super(message);
        this.isOverLimit = isOverLimit;
        this.line = line;
        this.column = column;
    }

    /** The query as a whole costs too much, so the place is the text's start. */
    static SqlException overLimit(String problem) {
        return new SqlException(problem, 1, 1, true);
    }

    /** Whether the text is valid, but over a limit on what one query may cost. */
    public boolean isOverLimit() {
        return isOverLimit;
    }

    /** The message without the place. */
    public String problem() {
        return String.valueOf(getMessage()).replaceFirst("^line \\d+, column \\d+: ", "");
    }

    public int line() {
        return line;
    }

    public int column() {
        return column;
    }
}
