package skycube.hub.answers;

import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.View;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.wire.Fleet;
import skycube.wire.RegionPeriod;

/**
 * Carries over the open windows of a query that {@link LegacyFinalsMigration} migrates. Their totals lie under the former view's id.
 * No record in them has a null, so they are the present view's totals too.
 */
record LegacyOpenWindowsMigration(WindowStore windowStore, Fleet fleet, Now now) {
    private static final Logger LOG = LoggerFactory.getLogger(LegacyOpenWindowsMigration.class);

    /** Nearly a week of the shortest slide. */
    private static final int MAX_SHOWN_WINDOWS = 100_000;

    void carryOver(LiveQueryState query, View former) {
        View present = query.sharedPlan().plan().view();
        if (differOnlyInWhere(former, present)) {
            RegionPeriod.allOf(fleet)
                    .forEach(period -> windowStore.copyView(period.idOf(former), period.idOf(present)));
        } else {
            LOG.warn(
                    "A FILTER of the query {} now leaves out nulls, so its open windows have no answer until they are final",
                    query.definition().name());
            windowStore.markLost(shownWindowsOf(query));
        }
    }

    /** A changed FILTER can split one total into two, or change their order. */
    private static boolean differOnlyInWhere(View former, View present) {
        var withPresentWhere =
                new View(present.filter(), former.keys(), former.measures(), former.distributions(), former.listing());
        return withPresentWhere.id() == present.id();
    }

    /** Those that are not final. A new open answer, which starts without totals, could regress from the last. */
    private Stream<WindowId> shownWindowsOf(LiveQueryState query) {
        return query.windows()
                .startingFrom(Math.min(query.neededFrom(), now.wall()))
                .begunBy(now.wall())
                .limit(MAX_SHOWN_WINDOWS)
                .map(window -> new WindowId(query.sharedPlan().view(window), window));
    }
}
