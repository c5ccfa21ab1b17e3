package skycube.postgres.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import skycube.postgres.protocol.ArrayParameters;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.TimeZoneTexts;

/**
 * Takes back out of a simple query those parameters that the driver has written into it, and that DuckDB would read otherwise than
 * PostgreSQL. pgJDBC writes a number as {@code ('0.0001'::numeric)}, and an array as {@code ('{1,2}')} or {@code (NULL)}.
 *
 * @param statement it has {@code $1} and so on in their places
 */
public record InlinedParameters(Statement statement, List<Parameter> values) implements ParameterFiller.Values {
    private static final Set<PgType> FRACTIONS = Set.of(PgType.NUMERIC, PgType.FLOAT4, PgType.FLOAT8);

    /** @param written it has no parameters of its own */
    public static InlinedParameters of(Statement written) {
        var tokens = new ArrayList<Token>();
        var values = new ArrayList<Parameter>();
        for (int place = 0; place < written.tokens().size(); place++) {
            Token token = written.at(place);
            if (valueAt(written, place).orElse(null) instanceof Parameter value) {
                values.add(value);
                var parameter = new Token(Token.Kind.PARAMETER, token.before(), "$" + values.size());
                boolean isList = isQuantified(written, place);
                place = written.closing(place);
                // Outside ANY and ALL, the parentheses may be those of a call or a row.
                tokens.addAll(!isList ? List.of(token, parameter, written.at(place)) : List.of(parameter));
            } else {
                tokens.add(token);
            }
        }
        return new InlinedParameters(new Statement(tokens), values);
    }

    @Override
    public Parameter single(ParameterUse use) {
        return values.get(use.index());
    }

    @Override
    public Optional<List<Parameter>> elements(ParameterUse use) {
        return ArrayParameters.elements(
                single(use).text() instanceof String text ? text.getBytes(UTF_8) : null, 0, false);
    }

    private static boolean isQuantified(Statement statement, int place) {
        return ParameterFiller.isQuantified(statement, statement.has(place - 2, "cast", "(") ? place - 2 : place);
    }

    /** Whether DuckDB may misread the text in the parentheses at that place. It has a form of its own for lists, which is left to it. */
    private static boolean mayDiffer(String text, Statement statement, int place) {
        if (statement.has(place + 3, "::")
                || (statement.has(place - 2, "cast", "(") && statement.has(place + 3, "as"))) {
            return !text.startsWith("[");
        }
        return TimeZoneTexts.needsRespelling(text);
    }

    private static Optional<Parameter> valueAt(Statement statement, int place) {
        if (!statement.has(place, "(")) {
            return Optional.empty();
        }
        Token literal = statement.at(place + 1);
        if (isQuantified(statement, place)) {
            return Optional.of(new Parameter(literal.is("null") ? null : literal.value(), PgType.UNKNOWN))
                    .filter(_ ->
                            (literal.is("null") || literal.text().startsWith("'{")) && statement.has(place + 2, ")"));
        }
        if (literal.text().startsWith("'") && statement.has(place + 2, ")")) {
            return Optional.of(new Parameter(literal.value(), PgType.UNKNOWN))
                    .filter(_ -> statement.opensGroup(place) && mayDiffer(literal.value(), statement, place));
        }
        if (!literal.text().startsWith("'") || !statement.has(place + 2, "::")) {
            return Optional.empty();
        }
        return PgType.named(statement
                        .part(place + 3, statement.closing(place))
                        .text()
                        .strip())
                .filter(FRACTIONS::contains)
                .map(type -> new Parameter(literal.value(), type));
    }
}
