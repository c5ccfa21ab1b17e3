package skycube.sql;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import skycube.sql.SyntaxNode.Position;
import skycube.sql.grammar.DialectParser;

/** Turns text into {@link SyntaxNode}, by the grammar in {@code Dialect.g4}. */
final class Parser {
    /** As many as DuckDB's widest decimal has. */
    private static final int MAX_DIGITS = 38;

    /** A double tells all decimals of this many digits apart. */
    private static final int DOUBLE_DIGITS = 15;

    private Parser() {}

    static SyntaxNode.Select parse(String sql) {
        var query = StrictParser.query(sql);
        return new SyntaxNode.Select(
                query.item().stream().map(Parser::item).toList(),
                word(query.table),
                query.where == null ? null : expression(query.where),
                query.keys.stream().map(Parser::placeOrValue).toList(),
                query.having == null ? null : expression(query.having),
                query.sort().stream().map(Parser::sort).toList(),
                query.limit == null ? null : numeral(query.limit));
    }

    private static SyntaxNode.Item item(DialectParser.ItemContext item) {
        var value = item.expression();
        String text = value.start
                .getInputStream()
                .getText(Interval.of(value.start.getStartIndex(), value.stop.getStopIndex()));
        return new SyntaxNode.Item(expression(value), item.name() == null ? null : word(item.name()), text);
    }

    private static SyntaxNode.Sort sort(DialectParser.SortContext sort) {
        return new SyntaxNode.Sort(placeOrValue(sort.sum()), sort.DESC() != null);
    }

    /** To DuckDB, {@code ORDER BY +2} is a constant rather than the second value of SELECT. */
    private static SyntaxNode placeOrValue(DialectParser.SumContext sum) {
        SyntaxNode term = sum(sum);
        if (term instanceof SyntaxNode.Numeral && sum.getText().contains("+")) {
            throw term.at().refuse("write the place of a value in SELECT without a sign");
        }
        return term;
    }

    private static SyntaxNode expression(DialectParser.ExpressionContext expression) {
        return junction(
                false,
                expression.conjunction().stream()
                        .map(conjunction ->
                                junction(true, conjunction.negation().stream().map(Parser::negation))));
    }

    private static SyntaxNode junction(boolean all, Stream<SyntaxNode> parts) {
        List<SyntaxNode> terms = parts.toList();
        return terms.size() == 1
                ? terms.getFirst()
                : new SyntaxNode.Junction(terms.getFirst().at(), all, terms);
    }

    private static SyntaxNode negation(DialectParser.NegationContext negation) {
        return negation.NOT() == null
                ? predicate(negation.predicate())
                : new SyntaxNode.Not(at(negation.start), negation(negation.negation()));
    }

    private static SyntaxNode predicate(DialectParser.PredicateContext predicate) {
        SyntaxNode subject = sum(predicate.subject);
        if (predicate.other != null) {
            return compare(subject, Comparison.of(predicate.COMPARISON().getText()), sum(predicate.other));
        }
        if (predicate.test() == null && predicate.IS() == null) {
            return subject;
        }
        SyntaxNode test =
                predicate.IS() != null ? new SyntaxNode.IsNull(subject.at(), subject) : test(subject, predicate.test());
        return predicate.NOT() == null ? test : new SyntaxNode.Not(subject.at(), test);
    }

    private static SyntaxNode test(SyntaxNode subject, DialectParser.TestContext test) {
        List<SyntaxNode> operands = test.sum().stream().map(Parser::sum).toList();
        refuseRounding(operands);
        return switch (test.start.getType()) {
            case DialectParser.IN ->
                junction(false, operands.stream().map(value -> compare(subject, Comparison.EQUAL, value)));
            case DialectParser.BETWEEN ->
                junction(
                        true,
                        Stream.of(
                                compare(subject, Comparison.AT_LEAST, operands.getFirst()),
                                compare(subject, Comparison.AT_MOST, operands.getLast())));
            default -> new SyntaxNode.Like(subject.at(), subject, operands.getFirst());
        };
    }

    /** DuckDB turns all operands of IN or BETWEEN into doubles if one is a double, whereas we compare with each apart. */
    private static void refuseRounding(List<SyntaxNode> operands) {
        if (operands.stream()
                .allMatch(operand -> operand instanceof SyntaxNode.Numeral numeral && !numeral.floating())) {
            return;
        }
        for (SyntaxNode operand : operands) {
            if (operand instanceof SyntaxNode.Numeral(var at, var value, boolean floating)
                    && !floating
                    && value.precision() > DOUBLE_DIGITS) {
                throw at.refuse(
                        "a number of over " + DOUBLE_DIGITS
                                + " digits may only be listed with other plain numbers, without an exponent; compare with it on its own");
            }
        }
    }

    private static SyntaxNode compare(SyntaxNode left, Comparison comparison, SyntaxNode right) {
        return new SyntaxNode.Compare(left.at(), comparison, left, right);
    }

    private static SyntaxNode sum(DialectParser.SumContext sum) {
        return chain(
                sum.product(), sum.operators, product -> chain(product.factor(), product.operators, Parser::factor));
    }

    private static <T extends ParserRuleContext> SyntaxNode chain(
            List<T> operands, List<Token> operators, Function<T, SyntaxNode> parse) {
        SyntaxNode result = parse.apply(operands.getFirst());
        for (int i = 0; i < operators.size(); i++) {
            result = new SyntaxNode.Arithmetic(
                    result.at(),
                    ArithmeticOperator.of(operators.get(i).getText()),
                    result,
                    parse.apply(operands.get(i + 1)));
        }
        return result;
    }

    private static SyntaxNode factor(DialectParser.FactorContext factor) {
        Position at = at(factor.start);
        if (factor.sign != null) {
            return signed(at, ArithmeticOperator.of(factor.sign.getText()), factor(factor.factor()));
        }
        if (factor.cast() != null) {
            var cast = factor.cast();
            return new SyntaxNode.Cast(
                    at,
                    sum(cast.sum()),
                    word(cast.name()),
                    cast.details.stream().map(Parser::numeral).toList());
        }
        if (factor.constant() != null) {
            return constant(word(factor.name()), factor.constant());
        }
        if (factor.name() != null) {
            return factor.call() == null ? word(factor.name()) : call(word(factor.name()), factor.call());
        }
        return switch (factor.start.getType()) {
            case DialectParser.NUMBER -> numeral(factor.start);
            case DialectParser.STRING -> new SyntaxNode.Text(at, unquote(factor.start.getText()));
            default -> expression(factor.expression());
        };
    }

    private static SyntaxNode signed(Position at, ArithmeticOperator sign, SyntaxNode operand) {
        if (operand instanceof SyntaxNode.Numeral(var _, var value, boolean floating)) {
            return new SyntaxNode.Numeral(at, sign == ArithmeticOperator.ADD ? value : value.negate(), floating);
        }
        return new SyntaxNode.Arithmetic(at, sign, new SyntaxNode.Numeral(at, BigDecimal.ZERO, false), operand);
    }

    private static SyntaxNode call(SyntaxNode.Word function, DialectParser.CallContext call) {
        var written = new SyntaxNode.Call(
                function.at(),
                function.text().toLowerCase(Locale.ROOT),
                call.arguments.stream().map(Parser::expression).toList(),
                call.sort() == null ? null : sort(call.sort()),
                call.filter == null ? null : expression(call.filter));
        return function.is("duckdb") ? atSite(written) : TimeExpressionParser.resolve(written);
    }

    private static SyntaxNode atSite(SyntaxNode.Call call) {
        List<SyntaxNode.Word> columns = call.arguments().stream()
                .filter(SyntaxNode.Word.class::isInstance)
                .map(SyntaxNode.Word.class::cast)
                .toList();
        if (call.arguments().size() == 1 + columns.size()
                && call.arguments().getFirst() instanceof SyntaxNode.Text sql
                && call.within() == null
                && call.filter() == null) {
            return new SyntaxNode.AtSite(call.at(), sql.value(), columns);
        }
        throw call.at().refuse("write duckdb('expression', column, ...)");
    }

    private static SyntaxNode constant(SyntaxNode.Word type, DialectParser.ConstantContext constant) {
        return TimeExpressionParser.constant(
                type,
                constant.unit == null
                        ? unquote(constant.getText())
                        : constant.NUMBER().getText() + " " + constant.unit.getText());
    }

    private static SyntaxNode.Numeral numeral(Token token) {
        String digits = token.getText().replace("_", "").toLowerCase(Locale.ROOT);
        if (digits.length() > MAX_DIGITS || !Double.isFinite(Double.parseDouble(digits))) {
            throw at(token).refuse("this number is too large or too long; use " + MAX_DIGITS + " digits at most");
        }
        boolean floating = digits.contains("e");
        return new SyntaxNode.Numeral(
                at(token),
                floating ? BigDecimal.valueOf(Double.parseDouble(digits)) : new BigDecimal(digits),
                floating);
    }

    private static SyntaxNode.Word word(DialectParser.NameContext name) {
        return new SyntaxNode.Word(at(name.start), name.QUOTED() == null ? name.getText() : unquote(name.getText()));
    }

    private static String unquote(String text) {
        String quote = text.substring(0, 1);
        return text.substring(1, text.length() - 1).replace(quote + quote, quote);
    }

    static Position at(Token token) {
        return new Position(token.getLine(), token.getCharPositionInLine() + 1);
    }
}
