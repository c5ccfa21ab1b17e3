package skycube.postgres.text;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.postgres.protocol.PgType;

/**
 * One place where a statement names a parameter, with the cast that is written on it, as in {@code $1::text[]} or {@code CAST($1 AS date)}.
 *
 * @param index from 0
 * @param end the place after its last token
 * @param cast the type's name without an array's brackets, or empty
 */
public record ParameterUse(int index, int end, String cast, boolean isCastToArray) {
    private static final Set<String> FURTHER_WORDS_OF_TYPES =
            Set.of("precision", "varying", "year", "month", "day", "hour", "minute", "second", "to");

    /** After any other name, a parenthesis may belong to a call or a list. */
    private static final Set<String> WORDS_BEFORE_VALUES =
            Set.of("select", "where", "having", "and", "or", "between", "when", "then", "else");

    private static final int MAX_PARENTHESES = 8;

    /** The use that begins at that place, if any. */
    public static Optional<ParameterUse> at(Statement statement, int place) {
        if (statement.has(place, "cast", "(")) {
            return castAt(statement, place + 2, "as")
                    .filter(use -> statement.has(use.end, ")"))
                    .map(use -> new ParameterUse(use.index, use.end + 1, use.cast, use.isCastToArray));
        }
        if (isParameter(statement, place)) {
            return castAt(statement, place, "::")
                    .or(() -> Optional.of(new ParameterUse(indexAt(statement, place), place + 1, "", false)));
        }
        Token before = statement.at(place - 1);
        return before.isName() && !WORDS_BEFORE_VALUES.contains(before.value())
                ? Optional.empty()
                : castAt(statement, place, "::");
    }

    /** A parameter, perhaps in parentheses, that is followed by that word and a type. */
    private static Optional<ParameterUse> castAt(Statement statement, int place, String word) {
        int depth = 0;
        while (depth < MAX_PARENTHESES && statement.has(place + depth, "(")) {
            depth++;
        }
        int parameter = place + depth;
        int after = parameter + depth + 1;
        return isParameter(statement, parameter)
                        && statement.has(after, word)
                        && IntStream.range(parameter + 1, after).allMatch(each -> statement.has(each, ")"))
                ? withCast(statement, parameter, after + 1)
                : Optional.empty();
    }

    /** It is empty without a cast, and for a type that has a precision or is DuckDB's own. */
    public Optional<PgType> castType() {
        return PgType.named(cast);
    }

    /** @param start where the type begins */
    private static Optional<ParameterUse> withCast(Statement statement, int parameter, int start) {
        int end = start + 1;
        while (statement.at(end).kind() == Token.Kind.WORD
                && FURTHER_WORDS_OF_TYPES.contains(statement.at(end).value())) {
            end++;
        }
        end = statement.has(end, "(") ? statement.closing(end) + 1 : end;
        end += statement.has(end, "with", "time", "zone") || statement.has(end, "without", "time", "zone") ? 3 : 0;
        int after = statement.has(end, "[", "]") ? end + 2 : end;
        if (!statement.at(start).isName()
                || end > statement.tokens().size()
                || statement.has(after, ".")
                || statement.has(after, "[")) {
            return Optional.empty();
        }
        String type =
                statement.part(start, end).tokens().stream().map(Token::text).collect(Collectors.joining(" "));
        return Optional.of(new ParameterUse(indexAt(statement, parameter), after, type, after > end));
    }

    private static boolean isParameter(Statement statement, int place) {
        return statement.at(place).kind() == Token.Kind.PARAMETER;
    }

    private static int indexAt(Statement statement, int place) {
        return Statement.numberOf(statement.at(place)) - 1;
    }
}
