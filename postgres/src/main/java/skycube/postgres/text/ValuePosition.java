package skycube.postgres.text;

import java.util.List;

/**
 * What the tokens around a value tell of it.
 *
 * @param end the place after its last token
 * @param depth how many parentheses and brackets are open before it
 */
record ValuePosition(Statement statement, int start, int end, int depth) {
    private static final List<String> FUNCTIONS_OF_NUMBERS =
            List.of("percentile_disc", "percentile_cont", "abs", "sign", "round", "trunc", "floor", "ceil", "ceiling");

    /** The position of the value together with the parentheses that hold nothing else. */
    static ValuePosition of(Statement statement, int start, int end, int depth) {
        int pairs = 0;
        while (statement.opensGroup(start - pairs - 1) && statement.has(end + pairs, ")")) {
            pairs++;
        }
        return new ValuePosition(statement, start - pairs, end + pairs, depth - pairs);
    }

    /** Whether it is an operand of arithmetic, or the first argument of a function that takes only a number there. */
    boolean isNumber() {
        return isArithmetic(statement.at(start - 1))
                || isArithmetic(statement.at(end))
                || FUNCTIONS_OF_NUMBERS.stream().anyMatch(this::isFirstArgumentOf);
    }

    /** Whether it is a column of the outermost SELECT, so that nothing is computed from it. */
    boolean isWholeColumn() {
        return depth == 0
                && statement.at(start - 1).text().matches("(?i)select|distinct|,")
                && statement.at(end).text().matches("(?i)as|from|,|");
    }

    private boolean isFirstArgumentOf(String function) {
        return statement.has(start - 2, function, "(") && (statement.has(end, ",") || statement.has(end, ")"));
    }

    private static boolean isArithmetic(Token token) {
        return token.text().matches("[-+*/%^]");
    }
}
