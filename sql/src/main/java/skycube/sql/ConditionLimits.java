package skycube.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import skycube.cube.Filter;
import skycube.cube.View;
import skycube.cube.aggregate.LikeMatcher;

/** Bounds the work that one query's conditions make for each record at a site, and for each group at a hub. */
final class ConditionLimits {
    static final int MAX_TESTS = 512;
    /** See {@link LikeMatcher#passesOf}. */
    static final int MAX_PASSES = 128;

    static final int MAX_EXPRESSIONS = 8;

    private int tests;
    private int passes;
    private final Set<Filter.Like> searches = new HashSet<>();

    private ConditionLimits() {}

    /** @throws SqlException if the query is over a limit */
    static void check(View view, HavingCondition having) {
        if (view.computedColumns().count() > MAX_EXPRESSIONS) {
            throw SqlException.overLimit("the sites work out " + MAX_EXPRESSIONS + " expressions for a query at most");
        }
        ConditionLimits cost = of(view);
        cost.add(having);
        if (cost.tests > MAX_TESTS) {
            throw SqlException.overLimit(
                    "the conditions make " + cost.tests + " tests, and a query may have " + MAX_TESTS
                            + ". An IN list counts as one in WHERE and FILTER, so use lists there, or split the query");
        }
        if (cost.passes > MAX_PASSES) {
            throw SqlException.overLimit("the LIKE patterns need " + cost.passes
                    + " passes over each text, and a query may have " + MAX_PASSES
                    + ". Use fewer patterns with text between two %, or shorten such text where it has an _");
        }
    }

    /** Counts what a site does for that view. */
    static ConditionLimits of(View view) {
        var cost = new ConditionLimits();
        view.filters().distinct().forEach(cost::add);
        return cost;
    }

    int tests() {
        return tests;
    }

    /** The patterns that need a pass. */
    Set<Filter.Like> searches() {
        return searches;
    }

    private void add(HavingCondition condition) {
        switch (condition) {
            case HavingCondition.Junction junction -> junction.terms().forEach(this::add);
            case HavingCondition.Compare _ -> tests++;
            case HavingCondition.OnKey test -> add(test.filter());
        }
    }

    private void add(Filter filter) {
        switch (filter) {
            case Filter.And(var terms) -> terms.forEach(this::add);
            case Filter.Or(var terms) -> addAlternatives(terms);
            case Filter.Not(var term) -> add(term);
            case Filter.Between _, Filter.In _, Filter.Before _ -> tests++;
            case Filter.Like like -> {
                tests++;
                int needed = LikeMatcher.passesOf(like.pattern());
                passes += needed;
                if (needed > 0) {
                    searches.add(like);
                }
            }
        }
    }

    /** A site tests all the ranges of one column in one search. */
    private void addAlternatives(List<Filter> terms) {
        tests += (int) terms.stream()
                .flatMap(term -> term instanceof Filter.Between range ? Stream.of(range.column()) : Stream.empty())
                .distinct()
                .count();
        terms.stream().filter(term -> !(term instanceof Filter.Between)).forEach(this::add);
    }
}
