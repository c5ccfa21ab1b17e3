package skycube.sql;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Formula;
import skycube.cube.OwnerShare;
import skycube.cube.View;
import skycube.cube.aggregate.LikeMatcher;

/**
 * Bounds the work that the conditions of all queries together make for one record at a site. Equal views count once.
 * One whose WHERE asks for a few values of a text column counts only for records with those. The others share equal patterns.
 */
public final class ConditionBudget {
    /** For one token alone. It is four times what one query may have. */
    static final int MAX_TESTS = 4 * ConditionLimits.MAX_TESTS;

    static final int MAX_PASSES = 4 * ConditionLimits.MAX_PASSES;

    /** For one token alone. Each different one takes a turn of a site's DuckDB at every cut, whatever its filter. */
    private static final int MAX_EXPRESSIONS = 4 * ConditionLimits.MAX_EXPRESSIONS;

    /** For one token alone. A mean of a quotient takes 11, and each costs about as much as two tests. */
    private static final int MAX_FORMULA_STEPS = 1_024;

    /** So few tests cost less than totalling the view does, which only the number of queries bounds. */
    static final int FREE_TESTS = 16;

    /** A view that asks for more values counts for all records, which keeps the counting itself cheap. */
    private static final int MAX_VALUES = 16;

    /** What some records cost. */
    private static final class Load {
        long tests;
        long passes;

        void add(long moreTests, long morePasses) {
            tests += moreTests;
            passes += morePasses;
        }
    }

    private final Load ofAllRecords = new Load();
    private final Set<Filter.Like> searchesOfAllRecords = new HashSet<>();
    private final Map<Column, Map<String, Load>> byColumnAndValue = new HashMap<>();

    private ConditionBudget() {}

    /**
     * Says why there is no room for one more view, if there is none. One that adds nothing always has room.
     *
     * @param present the views of the queries so far, in any order and with repeats
     * @param ofOwner those of them that the same token has asked for. It gets only its {@linkplain OwnerShare share}
     */
    public static Optional<String> refusal(Stream<View> present, Stream<View> ofOwner, View wanted) {
        if (!isCostly(ConditionLimits.of(wanted))) {
            return Optional.empty();
        }
        Set<View> costly =
                present.filter(view -> isCostly(ConditionLimits.of(view))).collect(Collectors.toSet());
        if (costly.contains(wanted)) {
            return Optional.empty();
        }
        var budget = new ConditionBudget();
        costly.forEach(budget::add);
        long testsBefore = budget.worst(load -> load.tests);
        long passesBefore = budget.worst(load -> load.passes);
        budget.add(wanted);
        var own = new ConditionBudget();
        Stream.concat(ofOwner.filter(costly::contains).distinct(), Stream.of(wanted))
                .forEach(own::add);
        long tests = budget.worst(load -> load.tests);
        long passes = budget.worst(load -> load.passes);
        if (passes > passesBefore && !OwnerShare.allows(own.worst(load -> load.passes), passes, MAX_PASSES)) {
            return Optional.of(
                    "the LIKE patterns of all queries together would need %d passes over a record's texts, and may need %d"
                            .formatted(passes, MAX_PASSES));
        }
        return tests > testsBefore && !OwnerShare.allows(own.worst(load -> load.tests), tests, MAX_TESTS)
                ? Optional.of("the queries with over %d tests would together make %d for a record, and may make %d"
                        .formatted(FREE_TESTS, tests, MAX_TESTS))
                : Optional.empty();
    }

    /**
     * Whether the sites can work out the expressions and formulas of those views too. If not, a hub must do it.
     *
     * @param ofOwner as for {@link #refusal}
     */
    public static boolean hasRoomForExpressions(Stream<View> present, Stream<View> ofOwner, List<View> wanted) {
        List<View> before = present.toList();
        List<View> all = Stream.concat(before.stream(), wanted.stream()).toList();
        List<View> own = Stream.concat(ofOwner, wanted.stream()).toList();
        return (expressionsOf(all) == expressionsOf(before)
                        || OwnerShare.allows(expressionsOf(own), expressionsOf(all), MAX_EXPRESSIONS))
                && (formulaStepsOf(all) == formulaStepsOf(before)
                        || OwnerShare.allows(formulaStepsOf(own), formulaStepsOf(all), MAX_FORMULA_STEPS));
    }

    private static long expressionsOf(List<View> views) {
        return views.stream().flatMap(View::computedColumns).distinct().count();
    }

    /** A site makes one pass over all its records for each term of a formula, and for each column that it derives. */
    private static long formulaStepsOf(List<View> views) {
        return views.stream()
                        .flatMap(View::formulas)
                        .distinct()
                        .flatMap(Formula::nodes)
                        .count()
                + views.stream()
                        .flatMap(View::columns)
                        .filter(Column.Derived.class::isInstance)
                        .distinct()
                        .count();
    }

    private static boolean isCostly(ConditionLimits view) {
        return view.tests() > FREE_TESTS || !view.searches().isEmpty();
    }

    private void add(View view) {
        ConditionLimits cost = ConditionLimits.of(view);
        long tests = cost.tests() > FREE_TESTS ? cost.tests() : 0;
        if (requiredValues(view.filter()).orElse(null) instanceof Filter.In(var column, var values)
                && values.size() <= MAX_VALUES) {
            long passes = passesOf(cost.searches().stream());
            Map<String, Load> byValue = byColumnAndValue.computeIfAbsent(column, _ -> new HashMap<>());
            values.forEach(
                    value -> byValue.computeIfAbsent(value, _ -> new Load()).add(tests, passes));
        } else {
            ofAllRecords.add(tests, passesOf(cost.searches().stream().filter(searchesOfAllRecords::add)));
        }
    }

    private static long passesOf(Stream<Filter.Like> searches) {
        return searches.mapToLong(search -> LikeMatcher.passesOf(search.pattern()))
                .sum();
    }

    /** For a record that has the costliest value in every column. */
    private long worst(ToLongFunction<Load> measure) {
        return measure.applyAsLong(ofAllRecords)
                + byColumnAndValue.values().stream()
                        .mapToLong(byValue -> byValue.values().stream()
                                .mapToLong(measure)
                                .max()
                                .orElse(0))
                        .sum();
    }

    /** The term by which a site's index picks the view's records, if it is on a text column. */
    private static Optional<Filter> requiredValues(Filter filter) {
        List<Filter> terms = filter instanceof Filter.And(var all) ? all : List.of(filter);
        return terms.stream().filter(Filter.In.class::isInstance).findFirst();
    }
}
