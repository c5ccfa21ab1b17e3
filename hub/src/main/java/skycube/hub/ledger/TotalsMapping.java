package skycube.hub.ledger;

import java.util.List;
import java.util.stream.IntStream;
import skycube.cube.ViewShape;

/**
 * Says how stored totals are rewritten in a new shape. One former total can stand for several, and their order can differ.
 *
 * @param measures for each measure, its former place. The counts of nulls come after these, and are 0
 * @param distributions likewise for each histogram
 */
public record TotalsMapping(ViewShape shape, List<Integer> measures, List<Integer> distributions) {
    /** For a view that has only gained its counts of nulls. */
    static TotalsMapping inPlace(ViewShape shape) {
        return new TotalsMapping(
                shape,
                IntStream.range(0, ViewShape.widthBeforeNulls(shape.folds()))
                        .boxed()
                        .toList(),
                IntStream.range(0, shape.distributions()).boxed().toList());
    }

    boolean fits(ViewShape former) {
        return former.keys().equals(shape.keys())
                && distributions.stream().allMatch(place -> place < former.distributions())
                && IntStream.range(0, measures.size())
                        .allMatch(measure -> measures.get(measure) < former.width()
                                && former.folds().get(measures.get(measure))
                                        == shape.folds().get(measure));
    }

    /** Whether what names a total by its place still holds. */
    boolean keepsPlaces() {
        return equals(inPlace(shape));
    }

    long[] apply(long[] former) {
        return IntStream.range(0, shape.width())
                .mapToLong(measure -> measure < measures.size() ? former[measures.get(measure)] : 0)
                .toArray();
    }
}
