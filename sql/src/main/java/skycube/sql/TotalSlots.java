package skycube.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.View;
import skycube.cube.View.Distribution;
import skycube.cube.View.Measure;

/** Numbers the totals and percentiles that a query needs, in the order in which they are first asked for. */
final class TotalSlots {
    private record Quantile(Distribution distribution, double fraction, Plan.Pick pick) {}

    private final List<Measure> measures = new ArrayList<>(List.of(Measure.RECORDS));
    private final List<Distribution> distributions = new ArrayList<>();
    private final List<Quantile> quantiles = new ArrayList<>();

    int of(Measure measure) {
        return indexIn(measures, measure);
    }

    int counter(Filter filter) {
        return of(new Measure(Fold.COUNT, null, filter));
    }

    AggregateTerm.Sum sum(Column column, Filter filter) {
        return new AggregateTerm.Sum(of(new Measure(Fold.SUM, column, filter)), valuesOf(column, filter));
    }

    /** Percentiles follow the measures, so the slot holds only once all of those are known. */
    AggregateTerm.Percentile percentile(Distribution distribution, double fraction, Plan.Pick pick) {
        indexIn(distributions, distribution);
        NonNullCount values = valuesOf(distribution.column(), distribution.filter());
        int place = indexIn(quantiles, new Quantile(distribution, fraction, pick));
        return new AggregateTerm.Percentile(allMeasures().size() + place, measures.size() + place, values, fraction);
    }

    int size() {
        return measures.size() + quantiles.size();
    }

    /** Renumbers them in an order that does not depend on the text, so that equal needs make equal views. */
    void sort() {
        measures.subList(1, measures.size())
                .sort(Comparator.comparing(Measure::fold)
                        .thenComparing(measure -> measure.column() instanceof Column column ? column.name() : "")
                        .thenComparing(measure -> measure.filter().canonical()));
        distributions.sort(Comparator.comparing(
                        (Distribution distribution) -> distribution.column().name())
                .thenComparing(distribution -> distribution.filter().canonical()));
        quantiles.sort(Comparator.comparing((Quantile quantile) -> distributions.indexOf(quantile.distribution()))
                .thenComparing(Quantile::fraction)
                .thenComparing(Quantile::pick));
    }

    View view(Filter filter, List<Column> keys) {
        return new View(filter, keys, List.copyOf(measures), List.copyOf(distributions)).withNullCounts();
    }

    List<Plan.Percentile> percentiles() {
        return quantiles.stream()
                .map(quantile -> new Plan.Percentile(
                        distributions.indexOf(quantile.distribution()),
                        valuesOf(
                                quantile.distribution().column(),
                                quantile.distribution().filter()),
                        quantile.fraction(),
                        quantile.pick()))
                .toList();
    }

    private NonNullCount valuesOf(Column column, Filter filter) {
        return new NonNullCount(
                counter(filter),
                column.canBeNull()
                        ? allMeasures().indexOf(new Measure(Fold.NULLS, column, filter))
                        : NonNullCount.NO_NULLS);
    }

    private List<Measure> allMeasures() {
        return view(Filter.all(), List.of()).measures();
    }

    private static <T> int indexIn(List<T> list, T element) {
        if (!list.contains(element)) {
            list.add(element);
        }
        return list.indexOf(element);
    }
}
