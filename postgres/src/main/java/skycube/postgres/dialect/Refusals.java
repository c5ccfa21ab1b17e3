package skycube.postgres.dialect;

import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.SqlState;

/** The errors for statements that cannot be translated. */
final class Refusals {
    private static final int MAX_QUOTED_CHARACTERS = 120;

    /** A translation can repeat its operands, so nested ones grow quickly. */
    private static final int MAX_CHARACTERS = 2 << 20;

    private Refusals() {}

    /** @param reason it continues a sentence about the expression, and ends with what to write instead */
    static PostgresError of(Expression expression, String reason) {
        return SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION.error(quoted(expression) + " " + reason);
    }

    static String quoted(Expression expression) {
        String text = expression.text().strip().replaceAll("\\s+", " ");
        return text.length() > MAX_QUOTED_CHARACTERS ? text.substring(0, MAX_QUOTED_CHARACTERS) + "…" : text;
    }

    static void requireDepth(int depth, int limit) {
        if (depth > limit) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error("the statement is nested too deeply; split it");
        }
    }

    static void requireLength(long characters) {
        if (characters > MAX_CHARACTERS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error("the statement is too long in DuckDB's SQL; split it");
        }
    }
}
