package skycube.hub.ledger;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.sql.FilterNormalizer;

/**
 * Where a release without nulls kept each of a view's totals. That release dropped a FILTER such as {@code bytes >= 0}, so one of its totals can
 * stand for several, and their order can differ.
 *
 * @param measures for each measure, its former place. The counts of nulls come after these, and are 0
 * @param distributions likewise for each histogram
 */
public record LegacyTotalsMapping(ViewShape shape, List<Integer> measures, List<Integer> distributions) {
    /** For a view that has only gained its counts of nulls. */
    static LegacyTotalsMapping inPlace(ViewShape shape) {
        return new LegacyTotalsMapping(
                shape,
                IntStream.range(0, ViewShape.widthBeforeNulls(shape.folds()))
                        .boxed()
                        .toList(),
                IntStream.range(0, shape.distributions()).boxed().toList());
    }

    /** It is empty if the former view lacks one of the totals. */
    public static Optional<LegacyTotalsMapping> between(View former, View present) {
        List<Integer> measures =
                measuresOf(present).map(measuresOf(former).toList()::indexOf).toList();
        List<Integer> distributions = distributionsOf(present)
                .map(distributionsOf(former).toList()::indexOf)
                .toList();
        return Optional.of(new LegacyTotalsMapping(present.shape(), measures, distributions))
                .filter(_ -> !measures.contains(-1) && !distributions.contains(-1));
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

    private static Stream<String> measuresOf(View view) {
        return view.measures().stream()
                .filter(measure -> measure.fold() != Fold.NULLS)
                .map(measure -> measure.fold()
                        + (measure.column() instanceof Column column ? column.canonical() : "*")
                        + FilterNormalizer.withoutNullMeasures(measure.filter()).canonical());
    }

    private static Stream<String> distributionsOf(View view) {
        return view.distributions().stream()
                .map(values -> values.column().canonical()
                        + FilterNormalizer.withoutNullMeasures(values.filter()).canonical());
    }
}
