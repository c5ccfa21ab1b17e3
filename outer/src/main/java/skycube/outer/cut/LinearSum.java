package skycube.outer.cut;

import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/** An expression over a record as a sum of scaled integer columns and constants, whose total follows from the columns' totals. */
record LinearSum(List<Term> terms) {
    /**
     * @param column it is empty for a constant, whose total follows from the count
     * @param scale makes the term's total from the column's, or from the count
     */
    record Term(Optional<Column> column, UnaryOperator<JsonNode> scale) {
        Term then(UnaryOperator<JsonNode> next) {
            return new Term(column, total -> next.apply(scale.apply(total)));
        }
    }

    /** Casts to these types change no value of a column, wherever they succeed. */
    private static final Pattern LOSSLESS_FOR_COLUMNS =
            Pattern.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL|DOUBLE");

    static Optional<LinearSum> of(JsonNode value, RecordsRead read) {
        DuckDbSyntaxService syntax = read.syntax();
        if (Constant.isConstant(value)) {
            return syntax.evaluate(value).flatMap(constant -> ofConstant(constant, value, syntax));
        }
        if (read.columnOf(value).orElse(null) instanceof Column column) {
            return Optional.of(new LinearSum(List.of(new Term(Optional.of(column), total -> total))))
                    .filter(_ -> RecordColumns.typeOf(column).equals("BIGINT"));
        }
        if (is(value, "OPERATOR_CAST")) {
            boolean isLossless = castTypeOf(value).equals("DOUBLE")
                    || (LOSSLESS_FOR_COLUMNS.matcher(castTypeOf(value)).matches()
                            && read.typeOf(value.get("child"))
                                    .filter(Constant::isIntegerType)
                                    .isPresent());
            return isLossless ? of(value.get("child"), read) : Optional.empty();
        }
        return ofArithmetic(functionOf(value), childrenOf(value), read);
    }

    /** Whether it succeeds at every corner of its columns' ranges, and so for every record. */
    static boolean neverOverflows(JsonNode value, RecordsRead read) {
        var columns = new ArrayList<Column>();
        visit(value, node -> read.columnOf(node).ifPresent(column -> Lists.placeOf(column, columns)));
        return columns.size() <= 4
                && IntStream.range(0, 1 << columns.size())
                        .mapToObj(corner -> read.replacing(
                                value, column -> read.valueAt(column, (corner >> columns.indexOf(column) & 1) == 1)))
                        .allMatch(corner -> read.syntax()
                                .evaluate(corner)
                                .map(Constant::text)
                                .isPresent());
    }

    private static Optional<LinearSum> ofConstant(Constant constant, JsonNode value, DuckDbSyntaxService syntax) {
        return constant.number().map(number -> {
            UnaryOperator<JsonNode> scale = number.equals(BigDecimal.ONE)
                    ? count -> count
                    : count -> syntax.template("CAST(_0 AS HUGEINT) * _1", count, value);
            return new LinearSum(number.signum() == 0 ? List.of() : List.of(new Term(Optional.empty(), scale)));
        });
    }

    private static Optional<LinearSum> ofArithmetic(String operator, List<JsonNode> operands, RecordsRead read) {
        DuckDbSyntaxService syntax = read.syntax();
        if (operator.equals("+") || operator.equals("-")) {
            return Lists.eachOrNone(operands, operand -> of(operand, read)).map(sums -> {
                LinearSum last = operator.equals("+")
                        ? sums.getLast()
                        : sums.getLast().then(total -> syntax.template("-_0", total));
                return sums.size() == 1 ? last : new LinearSum(Lists.concat(sums.getFirst().terms, last.terms));
            });
        }
        if (!operator.equals("*") && !operator.equals("/")) {
            return Optional.empty();
        }
        List<JsonNode> constantLast =
                operator.equals("*") && Constant.isConstant(operands.getFirst()) ? operands.reversed() : operands;
        return syntax.evaluate(constantLast.getLast())
                .filter(factor -> !factor.type().equals("FLOAT"))
                .flatMap(Constant::number)
                .flatMap(_ -> of(constantLast.getFirst(), read)
                        .map(sum -> sum.then(
                                total -> syntax.template("_0 " + operator + " _1", total, constantLast.getLast()))));
    }

    private LinearSum then(UnaryOperator<JsonNode> next) {
        return new LinearSum(terms.stream().map(term -> term.then(next)).toList());
    }
}
