package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.View;
import skycube.cube.View.Measure;

/**
 * A count such as {@code count(bytes)}, whose filter asks of a measure only whether it is null. It follows from another view's
 * counts of records and of nulls, although that view has no key for the measure.
 *
 * @param nulls the place of the count of nulls among the other view's measures
 * @param countsNulls false if it counts the records that have a value
 * @param otherTests the rest of the count's filter
 */
record NullTestCount(int nulls, boolean countsNulls, Filter otherTests) {
    static Optional<NullTestCount> of(Measure count, View source) {
        if (count.fold() != Fold.COUNT) {
            return Optional.empty();
        }
        List<Filter> terms = count.filter() instanceof Filter.And and ? and.terms() : List.of(count.filter());
        for (Filter term : terms) {
            Filter test = term instanceof Filter.Not not ? not.term() : term;
            if (test instanceof Filter.Between(Column column, long low, long high)) {
                boolean isNull = low == Column.NULL && high == Column.NULL;
                int nulls = source.measures().indexOf(new Measure(Fold.NULLS, column, Filter.all()));
                if (nulls >= 0 && (isNull || test.equals(Filter.isNotNull(column)))) {
                    var others = new ArrayList<>(terms);
                    others.remove(term);
                    return Optional.of(
                            new NullTestCount(nulls, isNull != (term instanceof Filter.Not), new Filter.And(others)));
                }
            }
        }
        return Optional.empty();
    }
}
