package skycube.postgres.text;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;

/**
 * Keeps a cast to {@code numeric} or {@code float} without a precision from rounding. In DuckDB the one has three places, and the other seven
 * digits. A constant keeps all its digits, and any other value becomes a double. An instance is applied once.
 */
final class UnsizedNumberCasts implements TokenRewriteRule {
    /** For each open parenthesis, the innermost first, whether it is that of a CAST. */
    private final Deque<Boolean> areCasts = new ArrayDeque<>();

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        if (statement.has(place, "(")) {
            areCasts.push(statement.has(place - 1, "cast") || statement.has(place - 1, "try_cast"));
        } else if (statement.has(place, ")")) {
            areCasts.poll();
        }
        Token token = statement.at(place);
        if ((token.kind() == Token.Kind.NUMBER || token.kind() == Token.Kind.STRING)
                && isType(statement, place + 2, PgType.NUMERIC)) {
            return Optional.of(new Parameter(token.value(), PgType.NUMERIC))
                    .filter(Parameter::spellsNumber)
                    .map(number -> new Replacement(
                            endOfType(statement, place + 2),
                            "'" + token.value() + "' " + statement.at(place + 1).text() + " " + number.exactType()));
        }
        return isType(statement, place, PgType.NUMERIC) || isType(statement, place, PgType.FLOAT8)
                ? Optional.of(new Replacement(endOfType(statement, place), "DOUBLE "))
                : Optional.empty();
    }

    /** Whether a cast names that type from that place on, without a precision. */
    private boolean isType(Statement statement, int place, PgType type) {
        boolean followsCast = statement.has(place - 1, "::")
                || (statement.has(place - 1, "as") && !areCasts.isEmpty() && areCasts.element());
        int end = endOfType(statement, place);
        return followsCast
                && !statement.has(end, "(")
                && PgType.named(statement.at(end - 1).value()).equals(Optional.of(type));
    }

    private static int endOfType(Statement statement, int place) {
        return place + (statement.has(place, "pg_catalog", ".") ? 3 : 1);
    }
}
