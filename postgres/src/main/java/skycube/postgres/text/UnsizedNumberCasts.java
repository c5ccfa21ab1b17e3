package skycube.postgres.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;

/**
 * Keeps a cast to {@code numeric} or {@code float} without a precision from rounding. In DuckDB the one has three places, and the other seven
 * digits. A constant keeps all its digits, and any other value becomes a double. An instance is applied once.
 */
final class UnsizedNumberCasts implements TokenRewriteRule {
    /** A value that is rounded next must keep a tie such as 1.005, which no double has. This type would soon overflow in a product. */
    private static final String TYPE_BEFORE_ROUNDING = "DECIMAL(38,12) ";

    /** For each open parenthesis, the innermost first, the word before it. */
    private final List<String> callers = new ArrayList<>(List.of("", ""));

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        if (statement.has(place, "(")) {
            callers.addFirst(statement.at(place - 1).text().toLowerCase(Locale.ROOT));
        } else if (statement.has(place, ")") && callers.size() > 2) {
            callers.removeFirst();
        }
        Token token = statement.at(place);
        if ((token.kind() == Token.Kind.NUMBER || token.kind() == Token.Kind.STRING)
                && (statement.has(place + 1, "::") || statement.has(place - 1, "("))
                && isType(statement, place + 2, PgType.NUMERIC)) {
            return Optional.of(new Parameter(token.value(), PgType.NUMERIC))
                    .filter(Parameter::spellsNumber)
                    .map(number -> new Replacement(
                            endOfType(statement, place + 2),
                            "'" + token.value() + "' " + statement.at(place + 1).text() + " " + number.exactType()));
        }
        if (isType(statement, place, PgType.NUMERIC) && isRoundedNext(statement, place)) {
            return Optional.of(throughText(statement, place));
        }
        return isType(statement, place, PgType.NUMERIC) || isType(statement, place, PgType.FLOAT8)
                ? Optional.of(new Replacement(endOfType(statement, place), "DOUBLE "))
                : Optional.empty();
    }

    /** DuckDB's own cast of a double to that type adds noise, so that 5000001 becomes 5000000.9999999996. */
    private Replacement throughText(Statement statement, int place) {
        if (statement.has(place - 1, "::")) {
            return new Replacement(endOfType(statement, place), "VARCHAR::" + TYPE_BEFORE_ROUNDING);
        }
        callers.removeFirst();
        return new Replacement(endOfType(statement, place) + 1, "VARCHAR)::" + TYPE_BEFORE_ROUNDING);
    }

    /** Whether a cast names that type from that place on, without a precision. */
    private boolean isType(Statement statement, int place, PgType type) {
        boolean followsCast = statement.has(place - 1, "::")
                || (statement.has(place - 1, "as") && callers.getFirst().matches("(try_)?cast"));
        int end = endOfType(statement, place);
        return followsCast
                && !statement.has(end, "(")
                && PgType.named(statement.at(end - 1).value()).equals(Optional.of(type));
    }

    /** Whether the cast to the type at that place is cast to an exact number, or stands in the argument of a function that rounds. */
    private boolean isRoundedNext(Statement statement, int place) {
        int depth = statement.has(place - 1, "as") ? 1 : 0;
        int next = endOfType(statement, place) + depth;
        if (depth == 1 && !(callers.getFirst().equals("cast") && statement.has(next - 1, ")"))) {
            return false;
        }
        if (statement.has(next, "::")
                || (statement.has(next, "as") && callers.get(depth).matches("(try_)?cast"))) {
            return statement
                    .at(endOfType(statement, next + 1) - 1)
                    .value()
                    .matches("(?i)(small|big)?int(eger|[248])?|numeric|decimal");
        }
        // Only the first such cast of a call counts, since the product of two would overflow.
        boolean rounds = callers.get(depth).matches("round|trunc|floor|ceil(ing)?");
        if (rounds) {
            callers.set(depth, "");
        }
        return rounds;
    }

    private static int endOfType(Statement statement, int place) {
        return place + (statement.has(place, "pg_catalog", ".") ? 3 : 1);
    }
}
