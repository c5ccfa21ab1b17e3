package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.member;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.cut.PiecewiseSplitter.Piece;
import skycube.outer.cut.PiecewiseSplitter.Split;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/** Spells an aggregate over records as a formula over the {@link SiteAggregate}s that sites keep. */
final class AggregateFormulas {
    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final RecordPredicateTranslator predicates;
    private final MonotoneExpressions monotone;
    private final boolean mustMerge;
    private final boolean hasRecords;

    /**
     * @param mustMerge whether the hub joins several of the part's groups into one, which it cannot do with percentiles
     * @param hasRecords whether each group has at least one record
     */
    AggregateFormulas(RecordsRead read, RecordPredicateTranslator predicates, boolean mustMerge, boolean hasRecords) {
        this.read = read;
        this.predicates = predicates;
        this.mustMerge = mustMerge;
        this.hasRecords = hasRecords;
        syntax = read.syntax();
        monotone = new MonotoneExpressions(read);
    }

    /** The formula has the aggregate's type. It is empty if the sites' totals do not suffice. */
    Optional<JsonNode> of(JsonNode call) {
        if (call.get("distinct").asBoolean() || call.get("export_state").asBoolean() || !skipsRowsWithoutRecord(call)) {
            return Optional.empty();
        }
        return member(call, "filter")
                .map(predicates::passing)
                .orElse(Optional.of(RecordPredicate.TRUE))
                .flatMap(filter -> childrenOf(call).isEmpty()
                        ? Optional.of(SiteAggregate.count(filter).node())
                                .filter(_ -> functionOf(call).matches("count(_star)?"))
                        : withArguments(call, filter).or(() -> byFormulas(call, filter)));
    }

    private Optional<JsonNode> byFormulas(JsonNode call, RecordPredicate filter) {
        if (read.abilities() != SiteAbilities.FORMULAS) {
            return Optional.empty();
        }
        return FormulaAggregate.of(call, filter, read, predicates)
                .filter(bound -> !mustMerge || bound.function().canBeMerged())
                .map(bound -> bound.overTotals(syntax))
                .or(() -> Percentile.of(call, read)
                        .filter(_ -> !mustMerge)
                        .flatMap(bound -> bound.overFormula(filter, read)))
                .flatMap(totals -> read.typeOf(call).map(type -> as(type, totals)));
    }

    private JsonNode as(String type, JsonNode formula) {
        return SiteAggregate.of(formula)
                        .filter(total -> total.type().equals(type))
                        .isPresent()
                ? formula
                : syntax.cast(formula, type);
    }

    /**
     * A call that picks the record with the extreme of some value, as {@code arg_max(path, ts)} does, needs only that extreme for each of
     * its other arguments' values. Any other call stays as it is.
     */
    JsonNode withExtremeAsTotal(JsonNode call) {
        RecordPredicate filter =
                member(call, "filter").flatMap(predicates::passingOnlyRecords).orElse(RecordPredicate.TRUE);
        return ArgMinMaxAggregate.of(call)
                .filter(_ -> !read.records().areOptional())
                .flatMap(pick -> split(pick.value(), filter)
                        .filter(split ->
                                !pick.prefersNull() || split.whereDefined().equals(filter))
                        .flatMap(split -> extreme(pick.isGreatest() ? "max" : "min", split))
                        .map(pick.withValue()))
                .orElse(call);
    }

    /** Totals know nothing of the rows that a join adds. */
    private boolean skipsRowsWithoutRecord(JsonNode call) {
        return !read.records().areOptional()
                || member(call, "filter")
                        .flatMap(predicates::passingOnlyRecords)
                        .isPresent()
                || childrenOf(call).stream().limit(1).anyMatch(read::isNullWithoutRecord);
    }

    private Optional<JsonNode> withArguments(JsonNode call, RecordPredicate filter) {
        String name = functionOf(call);
        JsonNode argument = childrenOf(call).getFirst();
        if (name.equals("count")) {
            return split(argument, filter).map(this::countOfValues);
        }
        return read.typeOf(call)
                .flatMap(type -> (switch (name) {
                            case "sum" -> split(asNumber(argument), filter).flatMap(this::sum);
                            case "countif" ->
                                split(asNumber(syntax.cast(argument, "BOOLEAN")), filter)
                                        .flatMap(this::sum);
                            case "avg" ->
                                type.equals("DOUBLE")
                                        ? split(argument, filter).flatMap(this::average)
                                        : Optional.<JsonNode>empty();
                            case "min", "max" ->
                                childrenOf(call).size() > 1
                                        ? Optional.<JsonNode>empty()
                                        : split(argument, filter).flatMap(split -> extremeOrNull(name, split));
                            case "bool_or" ->
                                split(asNumber(argument), filter)
                                        .flatMap(this::sum)
                                        .map(sum -> syntax.template("_0 > 0", sum));
                            case "bool_and" ->
                                split(asNumber(syntax.template("NOT _0", argument)), filter)
                                        .flatMap(this::sum)
                                        .map(sum -> syntax.template("_0 = 0", sum));
                            case "median", "quantile_disc", "quantile_cont" ->
                                mustMerge ? Optional.<JsonNode>empty() : percentiles(call, filter);
                            default -> Optional.<JsonNode>empty();
                        })
                        .map(formula -> as(type, formula)));
    }

    private JsonNode asNumber(JsonNode value) {
        return read.typeOf(value).equals(Optional.of("BOOLEAN")) ? syntax.cast(value, "INTEGER") : value;
    }

    private Optional<Split> split(JsonNode value, RecordPredicate filter) {
        return predicates
                .pieces()
                .of(value)
                .map(split -> new Split(
                        split.pieces().stream()
                                .map(piece -> new Piece(filter.and(piece.when()), piece.value()))
                                .toList(),
                        filter.and(split.whereDefined())));
    }

    private Optional<JsonNode> sum(Split split) {
        var terms = new ArrayList<JsonNode>();
        boolean isNullWhenItShouldBe = hasRecords && split.isWhole();
        for (Piece piece : split.pieces()) {
            if (!(LinearSum.of(piece.value(), read).orElse(null) instanceof LinearSum sum)) {
                return Optional.empty();
            }
            for (LinearSum.Term term : sum.terms()) {
                JsonNode total = term.column()
                        .map(column -> SiteAggregate.sum(column, piece.when()))
                        .orElse(SiteAggregate.count(piece.when()))
                        .node();
                // The sum of the only piece is null just when the whole is. One among several counts as 0.
                boolean mayStayNull =
                        term.column().isPresent() && split.pieces().size() == 1;
                isNullWhenItShouldBe |= mayStayNull;
                terms.add(term.scale()
                        .apply(
                                term.column().isEmpty() || mayStayNull
                                        ? total
                                        : syntax.template("coalesce(_0, 0)", total)));
            }
        }
        JsonNode sum = terms.stream()
                .reduce((left, right) -> syntax.template("_0 + _1", left, right))
                .orElse(integer(0));
        return Optional.of(isNullWhenItShouldBe ? sum : ifAny(countOfValues(split), sum));
    }

    /**
     * How many records have a value. The roll-up can test a measure for null only outside an OR, so such pieces are counted one by one.
     * Their sums need those counts anyway.
     */
    private JsonNode countOfValues(Split split) {
        List<Piece> varying = split.pieces().stream()
                .filter(piece -> !Constant.isConstant(piece.value()))
                .toList();
        if (varying.isEmpty()
                || split.pieces().size() == 1
                || !split.whereDefined().testsForNull()) {
            return SiteAggregate.count(split.whereDefined()).node();
        }
        RecordPredicate constant = RecordPredicate.anyOf(split.pieces().stream()
                .filter(piece -> !varying.contains(piece))
                .map(Piece::when)
                .toList());
        return Stream.concat(varying.stream().map(Piece::when), Stream.of(constant))
                .filter(test -> !test.equals(RecordPredicate.FALSE))
                .map(test -> SiteAggregate.count(test).node())
                .reduce((left, right) -> syntax.template("_0 + _1", left, right))
                .orElseThrow();
    }

    private JsonNode ifAny(RecordPredicate test, JsonNode value) {
        return ifAny(SiteAggregate.count(test).node(), value);
    }

    private JsonNode ifAny(JsonNode count, JsonNode value) {
        return syntax.template("CASE WHEN _0 > 0 THEN _1 END", count, value);
    }

    private Optional<JsonNode> average(Split split) {
        if (!mustMerge
                && split.pieces().size() == 1
                && read.columnOf(split.pieces().getFirst().value()).orElse(null) instanceof Column column) {
            return Optional.of(new SiteAggregate(
                            "avg(" + RecordColumns.spelled(column) + ")"
                                    + split.whereDefined().asFilter(),
                            OutputMergeRule.NONE,
                            "DOUBLE")
                    .node());
        }
        // Dividing by a count of 0 gives null, so the sum need not be null itself.
        return sum(split)
                .map(sum -> is(sum, "CASE_EXPR") ? sum.at("/case_checks/0/then_expr") : sum)
                .map(sum -> syntax.template("_0 / _1", sum, countOfValues(split)));
    }

    /** There is no piece if no record can pass, as with a FILTER on times outside the span. */
    private Optional<JsonNode> extremeOrNull(String name, Split split) {
        return split.pieces().isEmpty()
                ? Optional.of(ifAny(RecordPredicate.FALSE, syntax.template("NULL")))
                : extreme(name, split);
    }

    private Optional<JsonNode> extreme(String name, Split split) {
        String pick = name.equals("min") ? "least(_0, _1)" : "greatest(_0, _1)";
        return Lists.eachOrNone(split.pieces(), piece -> extreme(name, piece))
                .flatMap(extremes -> extremes.stream().reduce((left, right) -> syntax.template(pick, left, right)));
    }

    private Optional<JsonNode> extreme(String name, Piece piece) {
        if (Constant.isConstant(piece.value())) {
            return Optional.of(ifAny(piece.when(), piece.value()));
        }
        return monotone.columnOf(piece.value())
                .filter(_ -> monotone.rises(piece.value()))
                .map(column -> read.replacing(
                        piece.value(),
                        _ -> SiteAggregate.extreme(name, column, piece.when()).node()));
    }

    private Optional<JsonNode> percentiles(JsonNode call, RecordPredicate filter) {
        return Percentile.of(call, read)
                .flatMap(percentile -> split(percentile.value(), filter)
                        .filter(split -> split.pieces().size() == 1)
                        .map(split -> split.pieces().getFirst())
                        .flatMap(piece -> Lists.eachOrNone(
                                        percentile.fractions(), fraction -> percentile(percentile, fraction, piece))
                                .map(values -> percentile.isList()
                                        ? ifAny(piece.when(), with(syntax.template("list_value()"), "children", values))
                                        : values.getFirst())));
    }

    /** A value that rises with its column has the same record at each rank. Between two ranks it must be linear too. */
    private Optional<JsonNode> percentile(Percentile percentile, BigDecimal fraction, Piece piece) {
        JsonNode value = piece.value();
        boolean staysExact = read.columnOf(value).isPresent()
                || (LinearSum.of(value, read).isPresent()
                        && read.typeOf(value).equals(Optional.of("DOUBLE"))
                        && !contains(
                                value,
                                node -> is(node, "OPERATOR_CAST")
                                        && !Constant.isConstant(node)
                                        && !castTypeOf(node).equals("DOUBLE")));
        return monotone.columnOf(value)
                .filter(column -> !(column instanceof Column.Time)
                        && monotone.rises(value)
                        && (staysExact || !percentile.isContinuous()))
                .map(column -> read.replacing(
                        value, _ -> percentile.total(fraction, RecordColumns.spelled(column), piece.when())));
    }
}
