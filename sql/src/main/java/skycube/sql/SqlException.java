package skycube.sql;

/** The text is outside the dialect. The message says what is wrong, where, and how to mend it. */
public final class SqlException extends RuntimeException {
    private final int line;
    private final int column;

    /** Lines and columns count from 1. */
    public SqlException(String problem, int line, int column) {
        super("line " + line + ", column " + column + ": " + problem);
        this.line = line;
        this.column = column;
    }

    public int line() {
        return line;
    }

    public int column() {
        return column;
    }
}
