package skycube.postgres.dialect;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.duckdb.Quoting;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.PostgresError;

/**
 * An expression together with its translation.
 *
 * @param sql in DuckDB's SQL, with the white space before it
 * @param operands the translations of the expression's operands
 */
record Value(Expression source, String sql, ValueType type, List<Value> operands) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\d)}");

    Value {
        Refusals.requireLength(sql.length());
    }

    /** The expression as it was written, but with those translations for its operands. */
    static Value of(Expression source, List<Value> operands) {
        var sql = new StringBuilder(source.written());
        var next = operands.iterator();
        for (Expression part : source.parts()) {
            Refusals.requireLength(sql.length());
            sql.append(part.form() == Form.SYNTAX ? part.written() : next.next().sql);
        }
        return new Value(source, sql.toString(), ValueType.UNKNOWN, operands);
    }

    Value typed(ValueType other) {
        return new Value(source, sql, other, operands);
    }

    Value withOperands(List<Value> others) {
        return of(source, others).typed(type);
    }

    /** The value with another translation, in which {@code {0}}, {@code {1}} and so on stand for its operands. */
    Value rewritten(String template) {
        return rewritten(template, operands);
    }

    /** The value with another translation, in which {@code {0}} stands for the present one. */
    Value wrapped(String template) {
        return rewritten(template, List.of(this));
    }

    Value rewritten(String template, List<Value> arguments) {
        return spelled(PLACEHOLDER
                .matcher(template)
                .replaceAll(place -> Matcher.quoteReplacement(
                        arguments.get(Integer.parseInt(place.group(1))).delimited())));
    }

    Value spelled(String other) {
        String space = sql.substring(0, sql.length() - sql.stripLeading().length());
        return new Value(source, (space.isEmpty() ? " " : space) + other, type, operands);
    }

    /** A text constant in this value's place. */
    Value replacedByText(String text) {
        return new Value(new Expression(Form.TEXT, text, List.of(), source.text(), 0), sql, type, List.of())
                .spelled(Quoting.literal(text));
    }

    /** Its SQL, in parentheses unless no operator could split it. */
    String delimited() {
        return source.form() == Form.OPERATOR ? "(" + sql.strip() + ")" : sql.strip();
    }

    String name() {
        return source.name();
    }

    Value operand(int place) {
        return operands.get(place);
    }

    /** The value without the parentheses around it. */
    Value bare() {
        return source.is(Form.GROUP, "\\(") && source.parts().size() == 3 && operands.size() == 1
                ? operand(0).bare()
                : this;
    }

    boolean isNull() {
        Value bare = bare();
        return bare.source.is(Form.NAME, "null")
                || (bare.isPlainCast() && bare.operand(0).isNull());
    }

    /** It is empty unless the value is a text constant, or is put together of such. */
    Optional<String> text() {
        Value bare = bare();
        if (bare.source.is(Form.OPERATOR, "\\|\\|") && bare.operands.size() == 2) {
            return bare.operand(0).text().flatMap(left -> bare.operand(1).text().map(left::concat));
        }
        return bare.isPlainCast() && bare.type == ValueType.TEXT
                ? bare.operand(0).text()
                : Optional.of(bare.name()).filter(_ -> bare.source.form() == Form.TEXT);
    }

    /** It is empty unless the value is a constant that spells a number. */
    Optional<BigDecimal> number() {
        Value bare = bare();
        if (bare.source.is(Form.OPERATOR, "prefix -") && bare.operands.size() == 1) {
            return bare.operand(0).number().map(BigDecimal::negate);
        }
        if (bare.isPlainCast() && bare.type.isBetween(ValueType.INTEGER, ValueType.BIGINT)) {
            return bare.operand(0).number().filter(number -> number.scale() == 0);
        }
        return Optional.of(bare.name())
                .filter(_ -> bare.source.form() == Form.NUMBER || bare.source.form() == Form.TEXT)
                .filter(digits -> digits.length() < 200 && new Parameter(digits, PgType.NUMERIC).spellsNumber())
                .map(digits -> new BigDecimal(digits.strip()));
    }

    PostgresError refused(String reason) {
        return Refusals.of(source, reason);
    }

    private boolean isPlainCast() {
        return source.is(Form.CAST, "[\\w ]+") && operands.size() == 1;
    }
}
