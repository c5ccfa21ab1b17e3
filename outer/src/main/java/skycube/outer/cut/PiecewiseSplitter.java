package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import skycube.cube.Column;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Splits an expression over a record into pieces: for the records that pass a test, a simple value that is never null. The
 * expression is null for a record that passes none of the tests. This is how CASE, COALESCE, conditions that are used as
 * numbers and casts that can fail become the dialect's FILTERs.
 */
final class PiecewiseSplitter {
    /** @param value a constant, a column, an integer column as text, a {@link MonotoneExpressions} value or a {@link LinearSum} */
    record Piece(RecordPredicate when, JsonNode value) {}

    /** @param whereDefined the records that pass any piece's test */
    record Split(List<Piece> pieces, RecordPredicate whereDefined) {
        Split {
            pieces = pieces.stream()
                    .filter(piece -> !piece.when().equals(RecordPredicate.FALSE))
                    .toList();
        }

        /** @param isWhole whether the pieces are known to leave no record out, which the text of their tests need not show */
        Split(List<Piece> pieces, boolean isWhole) {
            this(
                    pieces,
                    isWhole
                            ? RecordPredicate.TRUE
                            : RecordPredicate.anyOf(
                                    pieces.stream().map(Piece::when).toList()));
        }

        static Split of(RecordPredicate when, JsonNode value) {
            return new Split(List.of(new Piece(when, value)), when);
        }

        boolean isWhole() {
            return whereDefined.equals(RecordPredicate.TRUE);
        }
    }

    private static final int MAX_PIECES = 32;
    private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/");

    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final RecordPredicateTranslator predicates;
    private final MonotoneExpressions monotone;
    private final Map<JsonNode, Optional<Split>> known = new HashMap<>();

    PiecewiseSplitter(RecordsRead read, RecordPredicateTranslator predicates) {
        this.read = read;
        this.predicates = predicates;
        syntax = read.syntax();
        monotone = new MonotoneExpressions(read);
    }

    static boolean isChoice(JsonNode node) {
        return is(node, "CASE_EXPR") || is(node, "OPERATOR_COALESCE") || is(node, "OPERATOR_CAST");
    }

    /** It is empty if the dialect cannot tell the pieces apart, or a value is not simple. */
    Optional<Split> of(JsonNode expression) {
        Optional<Split> pieces = known.get(expression);
        if (pieces == null) {
            pieces = split(bare(expression)).filter(split -> split.pieces().size() <= MAX_PIECES);
            known.put(expression, pieces);
        }
        return pieces;
    }

    /** The expression without the casts around a column that change nothing. */
    JsonNode bare(JsonNode expression) {
        if (!is(expression, "OPERATOR_CAST")) {
            return expression;
        }
        JsonNode child = bare(expression.get("child"));
        return read.columnOf(child)
                        .filter(column -> RecordColumns.typeOf(column).equals(castTypeOf(expression)))
                        .isPresent()
                ? child
                : expression;
    }

    /** The integer column of which the value is the text. */
    Optional<Column> digitsOf(JsonNode value) {
        return castTypeOf(value).equals("VARCHAR")
                ? read.columnOf(bare(value.get("child")))
                        .filter(column -> RecordColumns.typeOf(column).equals("BIGINT"))
                : Optional.empty();
    }

    private Optional<Split> split(JsonNode node) {
        if (Trees.contains(node, part -> is(part, "COLLATE"))) {
            return Optional.empty(); // One branch's collation holds for all.
        }
        if (Constant.isConstant(node) || read.columnOf(node).isPresent()) {
            return simple(node);
        }
        if (is(node, "CASE_EXPR") || is(node, "OPERATOR_COALESCE")) {
            return read.typeOf(node)
                    .flatMap(type -> is(node, "CASE_EXPR") ? ofCase(node, type) : ofCoalesce(node, type));
        }
        if (is(node, "OPERATOR_CAST")) {
            return of(node.get("child"))
                    .flatMap(child -> map(child, value -> simple(bare(with(node, "child", value)))));
        }
        if (functionOf(node).matches("greatest|least") && childrenOf(node).size() == 2) {
            String choice = "CASE WHEN _0 %s _1 OR _1 IS NULL THEN _0 ELSE _1 END"
                    .formatted(functionOf(node).equals("least") ? "<" : ">");
            return childrenOf(node).stream()
                            .allMatch(value -> Constant.isConstant(value)
                                    || read.columnOf(value).isPresent())
                    ? of(syntax.template(choice, childrenOf(node).toArray(JsonNode[]::new)))
                    : Optional.empty();
        }
        if (ARITHMETIC.contains(functionOf(node))) {
            return ofArithmetic(node, childrenOf(node), List.of());
        }
        return predicates
                .ofOperator(node)
                .map(this::ofCondition)
                .or(() -> simple(node))
                .or(() -> predicates.byDuckDb(node).map(this::ofCondition));
    }

    private Optional<Split> simple(JsonNode value) {
        if (Constant.isConstant(value)) {
            return syntax.evaluate(value).map(constant -> Split.of(RecordPredicate.of(constant.text() != null), value));
        }
        RecordPredicate hasValues = RecordPredicate.hasValues(read.columnsIn(value));
        if (read.columnOf(value).isPresent() || digitsOf(value).isPresent()) {
            return Optional.of(Split.of(hasValues, value));
        }
        return monotone.columnOf(value)
                .map(column -> monotone.whereDefined(value, column))
                .orElseGet(() -> LinearSum.of(value, read)
                        .filter(_ -> LinearSum.neverOverflows(value, read))
                        .map(_ -> RecordPredicate.TRUE))
                .map(defined -> Split.of(hasValues.and(defined), value));
    }

    private Split ofCondition(RecordPredicateTranslator.Outcome outcome) {
        return new Split(
                List.of(
                        new Piece(outcome.whenTrue(), syntax.template("true")),
                        new Piece(outcome.whenFalse(), syntax.template("false"))),
                outcome.whenNull().equals(RecordPredicate.FALSE));
    }

    private Optional<Split> ofCase(JsonNode node, String type) {
        var branches = new ArrayList<Piece>();
        RecordPredicate left = RecordPredicate.TRUE;
        for (JsonNode check : node.get("case_checks")) {
            if (branches.size() > MAX_PIECES
                    || !(predicates.passing(check.get("when_expr")).orElse(null) instanceof RecordPredicate test)) {
                return Optional.empty();
            }
            branches.add(new Piece(left.and(test), check.get("then_expr")));
            left = left.and(test.not());
        }
        branches.add(new Piece(left, node.get("else_expr")));
        return map(new Split(branches, true), value -> of(as(type, value)));
    }

    private Optional<Split> ofCoalesce(JsonNode node, String type) {
        var branches = new ArrayList<Piece>();
        RecordPredicate left = RecordPredicate.TRUE;
        for (JsonNode value : childrenOf(node)) {
            // A value that fails is not a null that COALESCE could replace: the whole expression fails.
            boolean canFail = !Constant.isConstant(value)
                    && read.columnOf(value).isEmpty()
                    && !is(value, "CASE_EXPR")
                    && !value.path("try_cast").asBoolean();
            Optional<RecordPredicate> defined =
                    of(value).map(Split::whereDefined).filter(test -> !canFail || test.equals(RecordPredicate.TRUE));
            if (defined.isEmpty()) {
                return Optional.empty();
            }
            branches.add(new Piece(left.and(defined.get()), value));
            left = left.and(defined.get().not());
        }
        return map(new Split(branches, left.equals(RecordPredicate.FALSE)), value -> of(as(type, value)));
    }

    /** A branch's value in the type of the whole. */
    private JsonNode as(String type, JsonNode value) {
        boolean hasIt = !Constant.isConstant(value) && read.typeOf(value).equals(Optional.of(type));
        return hasIt ? value : syntax.cast(value, type);
    }

    private Optional<Split> ofArithmetic(JsonNode call, List<JsonNode> operands, List<JsonNode> chosen) {
        if (chosen.size() == operands.size()) {
            return simple(with(call, "children", chosen));
        }
        return of(operands.get(chosen.size()))
                .flatMap(pieces ->
                        map(pieces, value -> ofArithmetic(call, operands, Lists.concat(chosen, List.of(value)))));
    }

    /** Splits each piece further. */
    private static Optional<Split> map(Split coarse, Function<JsonNode, Optional<Split>> split) {
        var all = new ArrayList<Piece>();
        boolean isWhole = coarse.isWhole();
        for (Piece piece : coarse.pieces()) {
            Optional<Split> parts = split.apply(piece.value());
            if (parts.isEmpty() || all.size() > MAX_PIECES) {
                return Optional.empty();
            }
            isWhole &= parts.get().isWhole();
            parts.get().pieces().forEach(part -> all.add(new Piece(piece.when().and(part.when()), part.value())));
        }
        return Optional.of(new Split(all, isWhole));
    }
}
