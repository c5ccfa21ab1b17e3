package skycube.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Filter.Between;

/** A set of an integer column's values, as ascending ranges that do not touch. */
record Ranges(Column column, List<Between> ranges) {
    static Ranges of(Between between) {
        long low = Math.max(leastOf(between.column()), between.low());
        long high = Math.min(between.column().greatest(), between.high());
        return new Ranges(between.column(), low > high ? List.of() : List.of(new Between(between.column(), low, high)));
    }

    /** The set that a filter in {@link FilterNormalizer} tests for, if that is all it does. */
    static Optional<Ranges> within(Filter filter) {
        List<Filter> terms = filter instanceof Filter.Or or ? or.terms() : List.of(filter);
        if (!terms.isEmpty()
                && terms.getFirst() instanceof Between first
                && terms.stream()
                        .allMatch(term ->
                                term instanceof Between range && range.column().equals(first.column()))) {
            return Optional.of(
                    union(terms.stream().map(term -> of((Between) term)).toList()));
        }
        return Optional.empty();
    }

    static Ranges union(List<Ranges> parts) {
        var merged = new ArrayList<Between>();
        parts.stream()
                .flatMap(part -> part.ranges.stream())
                .sorted(Comparator.comparingLong(Between::low))
                .forEach(next -> {
                    if (merged.isEmpty() || next.low() > merged.getLast().high() + 1) {
                        merged.add(next);
                    } else if (next.high() > merged.getLast().high()) {
                        merged.add(
                                new Between(next.column(), merged.removeLast().low(), next.high()));
                    }
                });
        return new Ranges(parts.getFirst().column, merged);
    }

    Ranges complementIf(boolean negated) {
        if (!negated) {
            return this;
        }
        var gaps = new ArrayList<Between>();
        long from = leastOf(column);
        for (Between range : ranges) {
            gaps.add(new Between(column, from, range.low() - 1));
            from = range.high() + 1;
        }
        gaps.add(new Between(column, from, column.greatest()));
        gaps.removeIf(gap -> gap.low() > gap.high());
        return new Ranges(column, gaps);
    }

    Filter toFilter() {
        if (ranges.size() != 1) {
            return new Filter.Or(ranges.stream()
                    .<Filter>map(range -> range)
                    .sorted(Comparator.comparing(Filter::canonical))
                    .toList());
        }
        Between only = ranges.getFirst();
        return only.low() == leastOf(column) && only.high() == column.greatest() ? Filter.all() : only;
    }

    private static long leastOf(Column column) {
        return column.canBeNull() ? Column.NULL : 0;
    }
}
