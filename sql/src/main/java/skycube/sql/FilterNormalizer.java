package skycube.sql;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Filter;

/**
 * Rewrites filters so that the usual ways to say one thing come out equal, and so share a view. NOT is pushed down to
 * tests of text, AND and OR are flat and sorted, and the lists and ranges of one column are merged.
 */
public final class FilterNormalizer {
    private FilterNormalizer() {}

    static Filter of(Filter filter) {
        return of(filter, false);
    }

    /** The same filter for records whose measures are never null. */
    public static Filter withoutNullMeasures(Filter normal) {
        return switch (normal) {
            case Filter.And(var terms) -> join(true, terms.stream().map(FilterNormalizer::withoutNullMeasures));
            case Filter.Or(var terms) -> join(false, terms.stream().map(FilterNormalizer::withoutNullMeasures));
            case Filter.Between(Column.Field field, long low, long high)
            when field.isMeasure() ->
                of(new Filter.Between(new Column.Field(field.name(), field.type(), field.index(), false), low, high));
            case Filter.Between _, Filter.Not _, Filter.In _, Filter.Before _, Filter.Like _ -> normal;
        };
    }

    static List<Filter> conjuncts(Filter filter) {
        return terms(true, filter);
    }

    private static Filter of(Filter filter, boolean negated) {
        return switch (filter) {
            case Filter.Not(var term) -> of(term, !negated);
            case Filter.And(var terms) -> join(!negated, terms.stream().map(term -> of(term, negated)));
            case Filter.Or(var terms) -> join(negated, terms.stream().map(term -> of(term, negated)));
            case Filter.Between between ->
                Ranges.of(between).complementIf(negated).toFilter();
            case Filter.Like(var column, var pattern)
            when !pattern.contains("%") && !pattern.contains("_") ->
                of(new Filter.In(column, List.of(pattern)), negated);
            default -> negated ? new Filter.Not(filter) : filter;
        };
    }

    /** Joins filters that are normal already, by AND if {@code all}, or else by OR. */
    static Filter join(boolean all, Stream<Filter> parts) {
        List<Filter> flat = parts.flatMap(part -> terms(all, part).stream()).toList();
        var sorted = new TreeMap<String, Filter>();
        for (Filter merged : mergeLists(all, mergeRanges(all, flat))) {
            terms(all, merged).forEach(term -> sorted.put(term.canonical(), term));
        }
        Filter decisive = all ? Filter.none() : Filter.all();
        if (sorted.containsValue(decisive)) {
            return decisive;
        }
        List<Filter> terms = List.copyOf(sorted.values());
        return terms.size() == 1 ? terms.getFirst() : all ? new Filter.And(terms) : new Filter.Or(terms);
    }

    private static List<Filter> terms(boolean all, Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) when all -> terms;
            case Filter.Or(var terms) when !all -> terms;
            default -> List.of(filter);
        };
    }

    private static List<Filter> mergeRanges(boolean all, List<Filter> terms) {
        var merged = new ArrayList<Filter>();
        var byColumn = new LinkedHashMap<Column, List<Ranges>>();
        for (Filter term : terms) {
            Ranges.within(term)
                    .ifPresentOrElse(
                            ranges -> byColumn.computeIfAbsent(ranges.column(), _ -> new ArrayList<>())
                                    .add(ranges.complementIf(all)),
                            () -> merged.add(term));
        }
        byColumn.values()
                .forEach(parts ->
                        merged.add(Ranges.union(parts).complementIf(all).toFilter()));
        return merged;
    }

    /** {@code a = 1 OR a = 2} is one list, and so is {@code a <> 1 AND a <> 2}. */
    private static List<Filter> mergeLists(boolean all, List<Filter> terms) {
        var merged = new ArrayList<Filter>();
        var byColumn = new LinkedHashMap<Column, TreeSet<String>>();
        for (Filter term : terms) {
            Filter test = term instanceof Filter.Not(var inner) ? inner : term;
            if (test instanceof Filter.In(var column, var values) && term instanceof Filter.Not == all) {
                byColumn.computeIfAbsent(column, _ -> new TreeSet<>()).addAll(values);
            } else {
                merged.add(term);
            }
        }
        byColumn.forEach((column, values) -> merged.add(of(new Filter.In(column, List.copyOf(values)), all)));
        return merged;
    }
}
