package skycube.postgres.text;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.SqlState;

/**
 * One place where a statement names a parameter, with the casts that are written on it, as in {@code $1::text[]} or {@code CAST($1 AS date)}.
 *
 * @param index from 0
 * @param end the place after its last token
 * @param casts the types' names without an array's brackets, in the order in which they apply
 */
public record ParameterUse(int index, int end, List<String> casts, boolean isCastToArray) {
    private static final Set<String> FURTHER_WORDS_OF_TYPES =
            Set.of("precision", "varying", "year", "month", "day", "hour", "minute", "second", "to");

    /** For both the parentheses around one parameter, and the casts on it. */
    private static final int MAX_DEPTH = 16;

    /** The use that begins at that place, if any. Parentheses belong to it only if a cast follows them. */
    public static Optional<ParameterUse> at(Statement statement, int place) {
        return operandAt(statement, place, 0)
                .filter(use -> !statement.has(place, "(")
                        || (statement.opensGroup(place) && use.end > statement.closing(place) + 1));
    }

    /** That of the first cast. It is empty without one, and for a type that has a precision or is DuckDB's own. */
    public Optional<PgType> castType() {
        return casts.stream().findFirst().flatMap(PgType::named);
    }

    private static Optional<ParameterUse> operandAt(Statement statement, int place, int depth) {
        Optional<ParameterUse> operand = Optional.empty();
        if (statement.at(place).kind() == Token.Kind.PARAMETER) {
            operand = Optional.of(
                    new ParameterUse(Statement.numberOf(statement.at(place)) - 1, place + 1, List.of(), false));
        } else if (depth < MAX_DEPTH && statement.has(place, "(")) {
            operand = operandAt(statement, place + 1, depth + 1).flatMap(use -> use.closed(statement));
        } else if (depth < MAX_DEPTH && statement.has(place, "cast", "(")) {
            operand = operandAt(statement, place + 2, depth + 1)
                    .flatMap(use -> use.withCastAfter("as", statement))
                    .flatMap(use -> use.closed(statement));
        }
        return operand.map(use -> use.withFollowingCasts(statement));
    }

    private Optional<ParameterUse> closed(Statement statement) {
        return Optional.of(new ParameterUse(index, end + 1, casts, isCastToArray))
                .filter(_ -> statement.has(end, ")"));
    }

    private ParameterUse withFollowingCasts(Statement statement) {
        if (casts.size() > MAX_DEPTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error("a parameter may have " + MAX_DEPTH + " casts");
        }
        return withCastAfter("::", statement)
                .map(use -> use.withFollowingCasts(statement))
                .orElse(this);
    }

    /** This use with one more cast, if that word and a type follow it. */
    private Optional<ParameterUse> withCastAfter(String word, Statement statement) {
        int start = statement.has(end + 1, "pg_catalog", ".") ? end + 3 : end + 1;
        if (!statement.has(end, word) || !statement.at(start).isName()) {
            return Optional.empty();
        }
        int nameEnd = endOfType(statement, start);
        boolean isArray = statement.has(nameEnd, "[", "]");
        int after = isArray ? nameEnd + 2 : nameEnd;
        if (nameEnd > statement.tokens().size()
                || (isCastToArray && !isArray)
                || statement.has(after, ".")
                || statement.has(after, "[")) {
            return Optional.empty();
        }
        String type = statement.part(start, nameEnd).tokens().stream()
                .map(token ->
                        nameEnd == start + 1 && PgType.named(token.value()).isPresent() ? token.value() : token.text())
                .collect(Collectors.joining(" "));
        return Optional.of(new ParameterUse(
                index, after, Stream.concat(casts.stream(), Stream.of(type)).toList(), isArray));
    }

    private static int endOfType(Statement statement, int start) {
        int end = start + 1;
        while (statement.at(end).kind() == Token.Kind.WORD
                && FURTHER_WORDS_OF_TYPES.contains(statement.at(end).value())) {
            end++;
        }
        end = statement.has(end, "(") ? statement.closing(end) + 1 : end;
        return statement.has(end, "with", "time", "zone") || statement.has(end, "without", "time", "zone")
                ? end + 3
                : end;
    }
}
