package skycube.postgres.text;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.SqlState;

/** Writes constants in the place of one statement's parameters. Sites can filter only by values that the SQL spells out. An instance is applied once. */
public final class ParameterFiller implements TokenRewriteRule {
    /** One parameter can stand in many places, so the size of a message does not bound this. */
    private static final int MAX_CHARACTERS = 1 << 20;

    public interface Values {
        Parameter single(ParameterUse use);

        /** It is empty for an array that is null. */
        Optional<List<Parameter>> elements(ParameterUse use);
    }

    /** Decides about a text that {@linkplain Parameter#needsType needs a type}, where the tokens do not tell which. */
    public interface Types {
        /** @param place that of the parameter in the statement */
        Parameter typed(Parameter text, int place);
    }

    private final Values values;
    private final Types types;
    private long characters;
    /** How many parentheses and brackets are open at the current place. */
    private int depth;

    public ParameterFiller(Values values, Types types) {
        this.values = values;
        this.types = types;
    }

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        Optional<Replacement> found = membership(statement, place)
                .or(() -> ParameterUse.at(statement, place)
                        .map(use -> new Replacement(use.end(), " " + counted(single(statement, place, use)) + " ")));
        depth += found.isPresent() ? 0 : statement.at(place).nesting();
        return found;
    }

    private String single(Statement statement, int place, ParameterUse use) {
        boolean isQuantified = isQuantified(statement, place) && statement.has(use.end(), ")");
        if (isQuantified && values.elements(use).isEmpty()) {
            return "[NULL]"; // DuckDB would take a null for an empty array.
        }
        if (isQuantified || use.isCastToArray()) {
            return array(use, place);
        }
        Parameter value = values.single(use);
        var position = ValuePosition.of(statement, place, use.end(), depth);
        boolean isCount = statement.has(place - 1, "limit") || statement.has(place - 1, "offset");
        if (isCount && value.spellsInteger()) {
            return String.valueOf(value.text()); // The sites' dialect has a count bare.
        }
        if (use.casts().isEmpty() && value.type().isText() && value.spellsNumber()) {
            if (position.isNumber()) {
                Parameter number = value.as(PgType.NUMERIC);
                return value.spellsInteger() ? "(" + number.bareSql() + ")" : number.sql();
            }
            if (isCount) {
                return value.as(PgType.INT8).sql();
            }
        }
        boolean isShownAsSent = position.isWholeColumn()
                && !(value.type().isText() && use.casts().isEmpty());
        return constant(value, use, place, isShownAsSent ? Parameter::typedSql : Parameter::sql);
    }

    private String array(ParameterUse use, int place) {
        Optional<List<Parameter>> elements = values.elements(use);
        return elements.filter(some -> !some.isEmpty() || use.casts().isEmpty())
                .map(some -> "[" + constants(some, use, place, Parameter::sql) + "]")
                .orElseGet(() -> "CAST(" + (elements.isPresent() ? "[]" : "NULL") + " AS "
                        + use.casts().getLast() + "[])");
    }

    /** Drivers send a list of values as {@code = ANY($1)} or {@code <> ALL($1)}, perhaps with a cast such as {@code ::text[]}. */
    private Optional<Replacement> membership(Statement statement, int place) {
        boolean isIn = statement.has(place, "=");
        int parameter = place + (isIn ? 3 : 4);
        if (!isMembership(statement, parameter) || !statement.has(parameter - 2, isIn ? "any" : "all")) {
            return Optional.empty();
        }
        return ParameterUse.at(statement, parameter)
                .filter(use -> statement.has(use.end(), ")") && use.casts().isEmpty() != use.isCastToArray())
                .map(use -> new Replacement(use.end() + 1, test(isIn, use, place)));
    }

    /** Whether that place is the first within {@code = ANY(…)} or {@code <> ALL(…)}. */
    private static boolean isMembership(Statement statement, int place) {
        return (statement.has(place - 3, "=", "any", "(")
                        && !statement.at(place - 4).text().matches("[<>!]"))
                || statement.has(place - 4, "<", ">", "all", "(")
                || statement.has(place - 4, "!", "=", "all", "(");
    }

    private String test(boolean isIn, ParameterUse use, int place) {
        List<Parameter> elements = values.elements(use).orElse(List.of(new Parameter(null, PgType.UNKNOWN)));
        if (elements.isEmpty()) {
            // Nothing is among no values, not even a null. DuckDB's own ANY is a subquery, which sites cannot test.
            return isIn ? " IN (NULL) IS NOT NULL " : " IN (NULL) IS NULL ";
        }
        return (isIn ? " IN (" : " NOT IN (") + constants(elements, use, place, Parameter::bareSql) + ")";
    }

    private String constants(List<Parameter> elements, ParameterUse use, int place, Function<Parameter, String> toSql) {
        return elements.stream()
                .map(element -> counted(constant(element, use, place, toSql)))
                .collect(joining(", "));
    }

    private String constant(Parameter value, ParameterUse use, int place, Function<Parameter, String> toSql) {
        return use.casts().isEmpty()
                ? toSql.apply(value.needsType() ? types.typed(value, place) : value)
                : ParameterCasts.sqlOf(value, use.casts(), toSql);
    }

    private String counted(String sql) {
        characters += sql.length();
        if (characters > MAX_CHARACTERS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error(
                    "the statement's parameters come to over " + MAX_CHARACTERS + " characters");
        }
        return sql;
    }

    /** Whether that place is the first within the ANY or ALL of any comparison. */
    static boolean isQuantified(Statement statement, int place) {
        return statement.at(place - 3).text().matches("[<>=]")
                && statement.at(place - 2).text().matches("(?i)all|any|some")
                && statement.has(place - 1, "(");
    }
}
