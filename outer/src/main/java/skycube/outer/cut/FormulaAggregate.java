package skycube.outer.cut;

import static java.util.stream.Collectors.joining;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.cube.Formula;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * A call of an aggregate whose arguments are {@link Formula}s, which the sites total themselves.
 *
 * @param y the first argument, and {@code x} the last, as SQL's regressions call them
 */
record FormulaAggregate(Function function, Formula y, Formula x, RecordPredicate filter) {
    /** Named as in DuckDB. */
    enum Function {
        count,
        sum,
        avg,
        min,
        max,
        var_pop,
        var_samp,
        stddev_pop,
        stddev_samp,
        sem,
        covar_pop,
        covar_samp,
        corr,
        regr_count,
        regr_avgx,
        regr_avgy,
        regr_sxx,
        regr_syy,
        regr_sxy,
        regr_slope,
        regr_intercept,
        regr_r2;

        private static final Map<String, Function> ALIASES =
                Map.of("variance", var_samp, "stddev", stddev_samp, "favg", avg);

        static Optional<Function> named(String name) {
            return Stream.of(values())
                    .filter(function -> function.name().equals(name) || ALIASES.get(name) == function)
                    .findFirst();
        }

        int arguments() {
            return compareTo(covar_pop) < 0 ? 1 : 2;
        }

        /** Whether the outer SQL can make it of the values of several groups. */
        boolean canBeMerged() {
            return compareTo(max) <= 0;
        }
    }

    private static final Pattern CALL = Pattern.compile("\\b(per_record|corr|(co)?var_\\w+|stddev_\\w+)\\(");

    /** Whether that part's text may have one. */
    static boolean mayBeIn(String part) {
        return CALL.matcher(part).find();
    }

    /** It is empty also if the arguments have few values. Those cost little as keys, and the roll-up may have them. */
    static Optional<FormulaAggregate> of(
            JsonNode call, RecordPredicate filter, RecordsRead read, RecordPredicateTranslator predicates) {
        List<JsonNode> arguments = childrenOf(call);
        if (!(Function.named(functionOf(call)).orElse(null) instanceof Function function)
                || arguments.size() != function.arguments()) {
            return Optional.empty();
        }
        boolean isRounded = function != Function.min
                && function != Function.max
                && read.typeOf(call).equals(Optional.of("DOUBLE"));
        RecordPredicate passing = filter;
        var formulas = new Formula[arguments.size()];
        for (int place = 0; place < formulas.length; place++) {
            JsonNode value = arguments.get(place);
            if (filterOf(value, predicates).orElse(null) instanceof RecordPredicate test) {
                passing = passing.and(test);
                value = value.at("/case_checks/0/then_expr");
            }
            Optional<Formula> formula =
                    isRounded ? FormulaBinder.forSum(value, read) : FormulaBinder.exact(value, read);
            if (formula.filter(known -> known.columns().findAny().isPresent()).isEmpty()) {
                return Optional.empty();
            }
            formulas[place] = formula.get();
        }
        return Optional.of(new FormulaAggregate(function, formulas[0], formulas[formulas.length - 1], passing))
                .filter(_ -> Stream.of(formulas).flatMap(Formula::columns).anyMatch(RecordColumns::canHaveManyValues));
    }

    /** A CASE with one branch and no ELSE is a FILTER, whose condition may then test texts too. */
    private static Optional<RecordPredicate> filterOf(JsonNode value, RecordPredicateTranslator predicates) {
        return is(value, "CASE_EXPR")
                        && value.get("case_checks").size() == 1
                        && FormulaBinder.isNull(value.get("else_expr"))
                ? predicates.passing(value.at("/case_checks/0/when_expr"))
                : Optional.empty();
    }

    /** The aggregate as an expression over {@link SiteAggregate}s. DuckDB gives NaN, not null, for a correlation or slope without variance. */
    JsonNode overTotals(DuckDbSyntaxService syntax) {
        Formula pairedX = x.whereDefined(y);
        Formula pairedY = y.whereDefined(x);
        JsonNode count = total("count", OutputMergeRule.SUM, "BIGINT", filter, pairedY);
        JsonNode slope = syntax.template("_0 / _1", statistic("covar_pop", y, x), statistic("var_pop", pairedX));
        String orNan = "CASE WHEN _0 > 0 THEN coalesce(_1, CAST('nan' AS DOUBLE)) END";
        return switch (function) {
            case count, regr_count -> count;
            case sum -> sum(y);
            case avg, regr_avgy -> syntax.template("_0 / _1", sum(pairedY), count);
            case regr_avgx -> syntax.template("_0 / _1", sum(pairedX), count);
            case min, max -> extreme(y, function == Function.max, filter);
            case var_pop, var_samp, stddev_pop, stddev_samp -> statistic(function.name(), y);
            case sem -> syntax.template("_0 / sqrt(_1)", statistic("stddev_pop", y), count);
            case covar_pop, covar_samp -> statistic(function.name(), y, x);
            case corr -> syntax.template(orNan, count, statistic("corr", y, x));
            case regr_sxx -> syntax.template("_0 * _1", count, statistic("var_pop", pairedX));
            case regr_syy -> syntax.template("_0 * _1", count, statistic("var_pop", pairedY));
            case regr_sxy -> syntax.template("_0 * _1", count, statistic("covar_pop", y, x));
            case regr_slope -> syntax.template(orNan, count, slope);
            case regr_intercept ->
                syntax.template("_0 / _2 - _3 * (_1 / _2)", sum(pairedY), sum(pairedX), count, slope);
            case regr_r2 ->
                syntax.template(
                        "CASE WHEN _0 > 0 THEN coalesce(_1 * _1, 1) END",
                        statistic("var_pop", pairedX),
                        statistic("corr", y, x));
        };
    }

    static JsonNode extreme(Formula value, boolean isGreatest, RecordPredicate filter) {
        return total(
                isGreatest ? "max" : "min",
                isGreatest ? OutputMergeRule.OUTER_MAX : OutputMergeRule.OUTER_MIN,
                value.isDouble() ? "DOUBLE" : "BIGINT",
                filter,
                value);
    }

    private JsonNode sum(Formula value) {
        return total("sum", OutputMergeRule.OUTER_SUM, value.isDouble() ? "DOUBLE" : "HUGEINT", filter, value);
    }

    private JsonNode statistic(String name, Formula... values) {
        return total(name, OutputMergeRule.NONE, "DOUBLE", filter, values);
    }

    private static JsonNode total(
            String name, OutputMergeRule merge, String type, RecordPredicate filter, Formula... values) {
        // A plain column keeps the totals that every release has, since nothing would gate a cut without a formula.
        if (merge != OutputMergeRule.NONE && values[0] instanceof Formula.Input(var column)) {
            SiteAggregate plain = switch (name) {
                case "count" -> SiteAggregate.count(filter.and(RecordPredicate.hasValues(List.of(column))));
                case "sum" -> SiteAggregate.sum(column, filter);
                default -> SiteAggregate.extreme(name, column, filter);
            };
            return plain.node();
        }
        String sql = Stream.of(values).map(FormulaAggregate::spelled).collect(joining(", ", name + "(", ")"));
        return new SiteAggregate(sql + filter.asFilter(), merge, type, merge == OutputMergeRule.SUM).node();
    }

    /** As an aggregate's argument in the sites' dialect. */
    static String spelled(Formula value) {
        String text = value.text(RecordColumns::spelled);
        return value instanceof Formula.Input ? text : "per_record(" + text + ")";
    }
}
