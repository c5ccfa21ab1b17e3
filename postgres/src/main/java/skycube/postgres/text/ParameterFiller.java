package skycube.postgres.text;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.SqlState;

/** Writes constants in the place of one statement's parameters. Sites can filter only by values that the SQL spells out. */
public final class ParameterFiller implements TokenRewriteRule {
    /** One parameter can stand in many places, so the size of a message does not bound this. */
    private static final int MAX_CHARACTERS = 1 << 20;

    /** DuckDB ignores the length. */
    private static final Pattern LIMITED_TEXT = Pattern.compile("(?i)(?:varchar|character varying) \\( (\\d+) \\)");

    public interface Values {
        Parameter single(ParameterUse use);

        /** It is empty for an array that is null. */
        Optional<List<Parameter>> elements(ParameterUse use);
    }

    /** Decides about a text that spells a fraction, where the tokens do not tell whether a text or a number is wanted. */
    public interface Fractions {
        /** @param place that of the parameter in the statement */
        Parameter read(Parameter fraction, int place);
    }

    private final Values values;
    private final Fractions fractions;
    private long characters;

    public ParameterFiller(Values values, Fractions fractions) {
        this.values = values;
        this.fractions = fractions;
    }

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        return membership(statement, place)
                .or(() -> ParameterUse.at(statement, place)
                        .map(use -> new Replacement(use.end(), " " + counted(single(statement, place, use)) + " ")));
    }

    private String single(Statement statement, int place, ParameterUse use) {
        if (isQuantified(statement, place, use) && values.elements(use).isEmpty()) {
            return "[NULL]"; // DuckDB would take a null for an empty array.
        }
        if (use.isCastToArray()) {
            return array(use, place);
        }
        Parameter value = values.single(use);
        boolean isCount = statement.has(place - 1, "limit") || statement.has(place - 1, "offset");
        if (isCount && value.spellsInteger()) {
            return String.valueOf(value.text()); // The sites' dialect has a count bare.
        }
        if (use.cast().isEmpty() && value.type().isText() && value.spellsNumber()) {
            if (isArithmetic(statement.at(place - 1)) || isArithmetic(statement.at(use.end()))) {
                Parameter number = value.as(PgType.NUMERIC);
                return value.spellsInteger() ? "(" + number.bareSql() + ")" : number.sql();
            }
            if (isCount) {
                return value.as(PgType.INT8).sql();
            }
        }
        return constant(value, use, place, Parameter::sql);
    }

    private String array(ParameterUse use, int place) {
        Optional<List<Parameter>> elements = values.elements(use);
        return elements.filter(some -> !some.isEmpty())
                .map(some -> "[" + constants(some, use, place, Parameter::sql) + "]")
                .orElseGet(() -> "CAST(" + (elements.isPresent() ? "[]" : "NULL") + " AS " + use.cast() + "[])");
    }

    /** Drivers send a list of values as {@code = ANY($1)} or {@code <> ALL($1)}, perhaps with a cast such as {@code ::text[]}. */
    private Optional<Replacement> membership(Statement statement, int place) {
        boolean isIn = statement.has(place, "=");
        int parameter = place + (isIn ? 3 : 4);
        if (!isMembership(statement, parameter) || !statement.has(parameter - 2, isIn ? "any" : "all")) {
            return Optional.empty();
        }
        return ParameterUse.at(statement, parameter)
                .filter(use -> statement.has(use.end(), ")") && use.cast().isEmpty() != use.isCastToArray())
                .map(use -> new Replacement(use.end() + 1, test(isIn, use, place)));
    }

    /** Whether that place is the first within {@code = ANY(…)} or {@code <> ALL(…)}. */
    static boolean isMembership(Statement statement, int place) {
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
        if (use.cast().isEmpty()) {
            boolean isInDoubt = value.type().isText() && value.spellsNumber() && !value.spellsInteger();
            return toSql.apply(isInDoubt ? fractions.read(value, place) : value);
        }
        Matcher limited = LIMITED_TEXT.matcher(use.cast());
        if (limited.matches()) {
            return "left(CAST(" + value.sql() + " AS VARCHAR), " + limited.group(1) + ")";
        }
        return use.castType()
                .filter(type ->
                        !type.isText() && (value.type().isText() || value.type() == type || type == PgType.NUMERIC))
                .map(type -> toSql.apply(value.as(type)))
                .orElseGet(() -> "CAST(" + value.sql() + " AS "
                        + use.castType().map(PgType::inDuckDb).orElse(use.cast()) + ")");
    }

    private String counted(String sql) {
        characters += sql.length();
        if (characters > MAX_CHARACTERS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error(
                    "the statement's parameters come to over " + MAX_CHARACTERS + " characters");
        }
        return sql;
    }

    private static boolean isQuantified(Statement statement, int place, ParameterUse use) {
        return statement.at(place - 3).text().matches("[<>=]")
                && (statement.has(place - 2, "all", "(") || statement.has(place - 2, "any", "("))
                && statement.has(use.end(), ")");
    }

    private static boolean isArithmetic(Token token) {
        return token.text().matches("[-+*/%^]");
    }
}
