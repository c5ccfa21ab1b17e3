package skycube.hub.migration;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Now;
import skycube.cube.View;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.ledger.TotalsMapping;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.sql.FilterNormalizer;
import skycube.wire.Fleet;
import skycube.wire.RegionPeriod;

/**
 * Carries over the open windows of a query that {@link LegacyFinalsMigration} migrates. Their totals lie under the former view's id.
 * No record in them has a null, so they are the present view's totals too.
 */
public record LegacyOpenWindowsMigration(WindowStore windowStore, Fleet fleet, Now now) {
    private static final Logger LOG = LoggerFactory.getLogger(LegacyOpenWindowsMigration.class);

    /** Nearly a week of the shortest slide. */
    private static final int MAX_SHOWN_WINDOWS = 100_000;

    public void carryOver(LiveQueryState query, View former) {
        View present = query.sharedPlan().plan().view();
        if (mappingBetween(former, present).orElse(null) instanceof TotalsMapping mapping) {
            RegionPeriod.allOf(fleet)
                    .forEach(period -> windowStore.copyView(period.idOf(former), period.idOf(present), mapping));
        } else {
            LOG.warn(
                    "The query {} needs a total that the former release did not keep, so its open windows have no answer until they are final",
                    query.definition().name());
            windowStore.markLost(shownWindowsOf(query));
        }
    }

    /** Those that are not final. A new open answer, which starts without totals, could regress from the last. */
    private Stream<WindowId> shownWindowsOf(LiveQueryState query) {
        return query.windows()
                .startingFrom(Math.min(query.neededFrom(), now.wall()))
                .begunBy(now.wall())
                .limit(MAX_SHOWN_WINDOWS)
                .map(window -> new WindowId(query.sharedPlan().view(window), window));
    }

    /**
     * The former release dropped a FILTER such as {@code bytes >= 0}, so its totals are found by what is left of their filters. It is
     * empty if the former view lacks one of them.
     */
    private static Optional<TotalsMapping> mappingBetween(View former, View present) {
        List<Integer> measures =
                measuresOf(present).map(measuresOf(former).toList()::indexOf).toList();
        List<Integer> distributions = distributionsOf(present)
                .map(distributionsOf(former).toList()::indexOf)
                .toList();
        return Optional.of(new TotalsMapping(present.shape(), measures, distributions))
                .filter(_ -> !measures.contains(-1) && !distributions.contains(-1));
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
