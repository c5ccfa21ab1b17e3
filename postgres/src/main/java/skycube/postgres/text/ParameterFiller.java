package skycube.postgres.text;

import java.util.List;
import java.util.Optional;
import skycube.postgres.protocol.SqlState;

/** Writes constants in the place of one statement's parameters. Sites can filter only by values that the SQL spells out. */
public final class ParameterFiller implements TokenRewriteRule {
    /** One parameter can stand in many places, so the size of a message does not bound this. */
    private static final int MAX_CHARACTERS = 1 << 20;

    /** Gives SQL for a parameter, by its index from 0. */
    public interface Constants {
        String value(int index);

        /** For the count of a LIMIT or an OFFSET. */
        String count(int index);

        /** For each element of an array. */
        List<String> elements(int index);
    }

    private final Constants constants;
    private long characters;

    public ParameterFiller(Constants constants) {
        this.constants = constants;
    }

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        Optional<Replacement> found = membership(statement, place).or(() -> single(statement, place));
        characters += found.map(replacement -> replacement.sql().length()).orElse(0);
        if (characters > MAX_CHARACTERS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error(
                    "the statement's parameters come to over " + MAX_CHARACTERS + " characters");
        }
        return found;
    }

    private Optional<Replacement> single(Statement statement, int place) {
        boolean isCount = statement.has(place - 1, "limit") || statement.has(place - 1, "offset");
        return indexAt(statement, place)
                .map(index -> new Replacement(
                        place + 1, " " + (isCount ? constants.count(index) : constants.value(index)) + " "));
    }

    /** Drivers send a list of values as {@code = ANY($1)} or {@code <> ALL($1)}, perhaps with a cast such as {@code ::text[]}. */
    private Optional<Replacement> membership(Statement statement, int place) {
        boolean isIn = statement.has(place, "=", "any", "(")
                && !statement.at(place - 1).text().matches("[<>!]");
        boolean isOut = statement.has(place, "<", ">", "all", "(") || statement.has(place, "!", "=", "all", "(");
        int parameter = place + (isIn ? 3 : 4);
        int closing = statement.has(parameter + 1, "::") && statement.has(parameter + 3, "[", "]")
                ? parameter + 5
                : parameter + 1;
        if (!(isIn || isOut) || !statement.has(closing, ")")) {
            return Optional.empty();
        }
        return indexAt(statement, parameter)
                .map(constants::elements)
                .map(elements -> elements.isEmpty() ? "[]" : "(" + String.join(", ", elements) + ")")
                .map(list -> new Replacement(closing + 1, (isIn ? " IN " : " NOT IN ") + list));
    }

    private static Optional<Integer> indexAt(Statement statement, int place) {
        return Optional.of(statement.at(place))
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .map(token -> Statement.numberOf(token) - 1);
    }
}
