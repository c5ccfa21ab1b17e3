package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.comparison;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.conjuncts;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import skycube.cube.Column;
import skycube.duckdb.Quoting;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * Translates conditions on a record into the sites' dialect. A condition on a CASE, or on anything else that the {@link
 * PiecewiseSplitter} can split, is translated for each piece.
 */
final class RecordPredicateTranslator {
    /** The records for which a condition is true, and those for which it is null. */
    record Outcome(RecordPredicate whenTrue, RecordPredicate whenNull) {
        static Outcome of(RecordPredicate whenTrue) {
            return new Outcome(whenTrue, RecordPredicate.FALSE);
        }

        /** For a test that is null where the column is. */
        static Outcome on(Column column, RecordPredicate test) {
            RecordPredicate hasValue = RecordPredicate.hasValues(List.of(column));
            return new Outcome(hasValue.and(test), hasValue.not());
        }

        RecordPredicate whenFalse() {
            return whenTrue.not().and(whenNull.not());
        }

        Outcome not() {
            return new Outcome(whenFalse(), whenNull);
        }
    }

    static final Map<String, String> COMPARISONS = Map.of(
            "COMPARE_EQUAL", "=",
            "COMPARE_NOTEQUAL", "<>",
            "COMPARE_LESSTHAN", "<",
            "COMPARE_GREATERTHAN", ">",
            "COMPARE_LESSTHANOREQUALTO", "<=",
            "COMPARE_GREATERTHANOREQUALTO", ">=");

    /** For an IN that the dialect cannot take as a list. */
    private static final int MAX_SEPARATE_VALUES = 64;

    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final MonotoneExpressions monotone;
    private final PiecewiseSplitter pieces;

    RecordPredicateTranslator(RecordsRead read) {
        this.read = read;
        syntax = read.syntax();
        monotone = new MonotoneExpressions(read);
        pieces = new PiecewiseSplitter(read, this);
    }

    PiecewiseSplitter pieces() {
        return pieces;
    }

    /** The records that a WHERE or FILTER lets pass. It is empty if the sites cannot tell. */
    Optional<RecordPredicate> passing(JsonNode condition) {
        return Lists.eachOrNone(
                        conjuncts(condition),
                        term -> outcome(term).or(() -> byDuckDb(term)).map(Outcome::whenTrue))
                .map(RecordPredicate::allOf);
    }

    /** Has the sites' DuckDB test what the dialect cannot. It is empty for what is no test at all, too. */
    Optional<Outcome> byDuckDb(JsonNode node) {
        return SiteExpression.of(node, read, RecordColumns::canHaveManyValues)
                .filter(value -> value.type().equals("BOOLEAN"))
                .map(value -> new Outcome(value.isTrue(), value.isNull()));
    }

    /** As {@link #passing}, for a condition after the joins. It is empty also if a row without a record can pass. */
    Optional<RecordPredicate> passingOnlyRecords(JsonNode condition) {
        return passing(condition)
                .filter(_ -> read.isNullWithoutRecord(syntax.template("CASE WHEN _0 THEN 1 END", condition)));
    }

    Optional<Outcome> outcome(JsonNode condition) {
        if (Constant.isConstant(condition)) {
            return syntax.evaluate(syntax.cast(condition, "BOOLEAN"))
                    .map(value -> new Outcome(
                            RecordPredicate.of("true".equals(value.text())), RecordPredicate.of(value.text() == null)));
        }
        return PiecewiseSplitter.isChoice(condition) ? forEachPiece(condition, value -> value) : ofOperator(condition);
    }

    /** It is empty for what is no test at all, too. */
    Optional<Outcome> ofOperator(JsonNode node) {
        List<JsonNode> operands = childrenOf(node);
        return switch (node.get("type").asText()) {
            case "CONJUNCTION_AND" -> all(operands);
            case "CONJUNCTION_OR" -> any(operands);
            case "OPERATOR_NOT" -> outcome(operands.getFirst()).map(Outcome::not);
            case "OPERATOR_IS_NOT_NULL" -> isNotNull(operands.getFirst());
            case "OPERATOR_IS_NULL" -> isNotNull(operands.getFirst()).map(Outcome::not);
            case "COMPARE_IN" -> in(operands);
            case "COMPARE_NOT_IN" -> in(operands).map(Outcome::not);
            case "COMPARE_BETWEEN" ->
                inCommonType(node.get("input"), List.of(node.get("lower"), node.get("upper")))
                        .flatMap(ends ->
                                all(between(with(with(node, "lower", ends.getFirst()), "upper", ends.getLast()))));
            case "COMPARE_NOT_DISTINCT_FROM" -> isNotDistinct(node);
            case "COMPARE_DISTINCT_FROM" -> isNotDistinct(node).map(Outcome::not);
            case "FUNCTION" -> textFunction(node);
            default -> COMPARISONS.containsKey(node.get("type").asText()) ? compare(node) : Optional.empty();
        };
    }

    static List<JsonNode> between(JsonNode node) {
        return List.of(
                comparison("COMPARE_GREATERTHANOREQUALTO", node.get("input"), node.get("lower")),
                comparison("COMPARE_LESSTHANOREQUALTO", node.get("input"), node.get("upper")));
    }

    private Optional<Outcome> all(List<JsonNode> terms) {
        return Lists.eachOrNone(terms, this::outcome)
                .map(outcomes -> anyOf(outcomes.stream().map(Outcome::not).toList(), true));
    }

    private Optional<Outcome> any(List<JsonNode> terms) {
        return Lists.eachOrNone(terms, this::outcome).map(outcomes -> anyOf(outcomes, false));
    }

    private static Outcome anyOf(List<Outcome> terms, boolean negated) {
        RecordPredicate whenTrue =
                RecordPredicate.anyOf(terms.stream().map(Outcome::whenTrue).toList());
        RecordPredicate whenNull = RecordPredicate.anyOf(
                        terms.stream().map(Outcome::whenNull).toList())
                .and(whenTrue.not());
        return negated
                ? new Outcome(
                        RecordPredicate.allOf(
                                terms.stream().map(Outcome::whenFalse).toList()),
                        whenNull)
                : new Outcome(whenTrue, whenNull);
    }

    private Optional<Outcome> isNotNull(JsonNode subject) {
        return pieces.of(subject).map(PiecewiseSplitter.Split::whereDefined).map(Outcome::of);
    }

    private Optional<Outcome> isNotDistinct(JsonNode node) {
        if (syntax.evaluate(node.get("right")).orElse(null) instanceof Constant constant) {
            return constant.text() == null
                    ? isNotNull(node.get("left")).map(Outcome::not)
                    : passing(with(node, "type", "COMPARE_EQUAL")).map(Outcome::of);
        }
        return Optional.empty();
    }

    private Optional<Outcome> in(List<JsonNode> operands) {
        JsonNode subject = operands.getFirst();
        List<JsonNode> values = operands.subList(1, operands.size());
        return read.columnOf(pieces.bare(subject))
                .flatMap(column -> Lists.eachOrNone(values, value -> literalFor(column, value))
                        .map(literals -> RecordColumns.spelled(column) + " IN (" + String.join(", ", literals) + ")")
                        .map(sql -> Outcome.on(column, RecordPredicate.of(sql))))
                .or(() -> values.size() > MAX_SEPARATE_VALUES
                        ? Optional.empty()
                        : inCommonType(subject, values)
                                .flatMap(cast -> any(cast.stream()
                                        .map(value -> comparison("COMPARE_EQUAL", subject, value))
                                        .toList())));
    }

    /**
     * DuckDB casts all operands of IN or BETWEEN to one type, so one double rounds all the others. Only constants that have been
     * cast likewise can be compared one by one.
     */
    private Optional<List<JsonNode>> inCommonType(JsonNode subject, List<JsonNode> values) {
        return Lists.eachOrNone(values, syntax::evaluate)
                .flatMap(constants ->
                        constants.stream().map(Constant::type).distinct().count() == 1
                                ? Optional.of(values)
                                : read.typeOf(with(
                                                syntax.template("coalesce(_0)", subject),
                                                "children",
                                                Lists.concat(List.of(subject), values)))
                                        .filter(type -> !type.startsWith("STRUCT")) // A row's type has no spelling.
                                        .map(type -> values.stream()
                                                .map(value -> readAs(type, value))
                                                .toList()));
    }

    /** A constant that fails is a mistake in the query, and not a null for each record. */
    private JsonNode readAs(String type, JsonNode constant) {
        JsonNode cast = syntax.cast(constant, type);
        if (syntax.query("SELECT " + syntax.printExpression(cast)).isEmpty()) {
            throw new UnsupportedQueryException(
                    constant,
                    syntax.printExpression(constant) + " cannot be read as " + type
                            + "; compare with a value of that type");
        }
        return cast;
    }

    /** A constant that the dialect compares with that column just as DuckDB does. */
    private Optional<String> literalFor(Column column, JsonNode constant) {
        if (column instanceof Column.Time || contains(constant, node -> is(node, "COLLATE"))) {
            return Optional.empty();
        }
        return syntax.evaluate(constant)
                .flatMap(value -> column.type() == Column.Type.TEXT
                        ? value.varchar().map(Quoting::literal)
                        : Optional.ofNullable(value.text()).filter(_ -> Constant.isIntegerType(value.type())));
    }

    private Optional<Outcome> compare(JsonNode node) {
        String side = Constant.isConstant(node.get("right")) ? "left" : "right";
        JsonNode constant = node.get(side.equals("left") ? "right" : "left");
        if (!Constant.isConstant(constant)) {
            return Optional.empty();
        }
        syntax.evaluate(constant).ifPresent(value -> requireReadable(constant, value, node.get(side)));
        if (syntax.evaluate(constant).filter(value -> value.text() == null).isPresent()) {
            return Optional.of(new Outcome(RecordPredicate.FALSE, RecordPredicate.TRUE));
        }
        return forEachPiece(
                withoutIntegerCast(node.get(side), constant),
                value -> with(node, side, value),
                value -> compareValue(with(node, side, value), value, constant));
    }

    /** A text in quotes takes the type of what it is compared with. */
    private void requireReadable(JsonNode constant, Constant value, JsonNode subject) {
        if (is(constant, "VALUE_CONSTANT") && value.varchar().isPresent()) {
            read.typeOf(subject).filter(type -> !type.equals("VARCHAR")).ifPresent(type -> readAs(type, constant));
        }
    }

    /** DuckDB casts the constant instead of the column, so the comparison does not fail for a value that is too large. */
    private JsonNode withoutIntegerCast(JsonNode subject, JsonNode constant) {
        boolean isMoved = Constant.isIntegerType(castTypeOf(subject))
                && !subject.get("try_cast").asBoolean()
                && read.columnOf(subject.get("child"))
                        .filter(column -> RecordColumns.typeOf(column).equals("BIGINT"))
                        .isPresent()
                && syntax.evaluate(constant)
                        .filter(value -> Constant.isIntegerType(value.type()))
                        .isPresent();
        return isMoved ? subject.get("child") : subject;
    }

    /** @param node a comparison of the value, which is never null, with the constant */
    private Optional<RecordPredicate> compareValue(JsonNode node, JsonNode value, JsonNode constant) {
        String type = node.get("type").asText();
        if (type.equals("COMPARE_NOTEQUAL")) {
            return compareValue(with(node, "type", "COMPARE_EQUAL"), value, constant)
                    .map(RecordPredicate::not);
        }
        Optional<RecordPredicate> direct = read.columnOf(value)
                .flatMap(column -> literalFor(column, constant).map(literal -> {
                    List<String> sides = List.of(RecordColumns.spelled(column), literal);
                    return RecordPredicate.of(String.join(
                            " " + COMPARISONS.get(type) + " ",
                            same(node.get("left"), value) ? sides : sides.reversed()));
                }));
        if (!type.equals("COMPARE_EQUAL")) {
            return direct.or(() -> monotone.columnOf(value).flatMap(column -> monotone.where(node, column)));
        }
        return direct.or(() -> pieces.digitsOf(value)
                        .flatMap(column -> syntax.evaluate(constant)
                                .flatMap(Constant::varchar)
                                .filter(text -> text.matches("\\d+"))
                                .flatMap(digits -> LikePatternTranslator.onDigits(column, digits))))
                .or(() -> Lists.eachOrNone(
                                List.of("COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHANOREQUALTO"),
                                half -> monotone.columnOf(value)
                                        .flatMap(column -> monotone.where(with(node, "type", half), column)))
                        .map(RecordPredicate::allOf));
    }

    private Optional<Outcome> textFunction(JsonNode call) {
        List<JsonNode> arguments = childrenOf(call);
        if (arguments.size() != 2 || contains(call, node -> is(node, "COLLATE"))) {
            return Optional.empty();
        }
        return syntax.evaluate(arguments.getLast())
                .flatMap(Constant::varchar)
                .flatMap(constant -> LikePatternTranslator.patterns(functionOf(call), constant))
                .flatMap(patterns -> forEachPiece(
                        arguments.getFirst(),
                        value -> with(call, "children", List.of(value, arguments.getLast())),
                        value -> Lists.eachOrNone(patterns, pattern -> like(value, pattern))
                                .map(RecordPredicate::anyOf)
                                .map(test -> functionOf(call).equals("!~~") ? test.not() : test)));
    }

    private Optional<RecordPredicate> like(JsonNode value, String pattern) {
        return read.columnOf(value)
                .map(column -> RecordPredicate.of(RecordColumns.spelled(column) + " LIKE " + Quoting.literal(pattern)))
                .or(() -> pieces.digitsOf(value).flatMap(column -> LikePatternTranslator.onDigits(column, pattern)));
    }

    private Optional<Outcome> forEachPiece(JsonNode subject, UnaryOperator<JsonNode> condition) {
        return forEachPiece(subject, condition, _ -> Optional.empty());
    }

    /**
     * @param condition makes the condition on one piece's value. It is null if the value is
     * @param test translates that condition for a value that is not constant
     */
    private Optional<Outcome> forEachPiece(
            JsonNode subject, UnaryOperator<JsonNode> condition, Function<JsonNode, Optional<RecordPredicate>> test) {
        return pieces.of(subject)
                .flatMap(all -> Lists.eachOrNone(
                                all.pieces(),
                                piece -> (Constant.isConstant(piece.value())
                                                ? outcome(condition.apply(piece.value()))
                                                : test.apply(piece.value()).map(Outcome::of))
                                        .map(outcome -> new Outcome(
                                                piece.when().and(outcome.whenTrue()),
                                                piece.when().and(outcome.whenNull()))))
                        .map(outcomes -> new Outcome(
                                RecordPredicate.anyOf(
                                        outcomes.stream().map(Outcome::whenTrue).toList()),
                                RecordPredicate.anyOf(outcomes.stream()
                                                .map(Outcome::whenNull)
                                                .toList())
                                        .or(all.whereDefined().not()))));
    }
}
