package skycube.hub.model;

import java.util.Optional;
import skycube.cube.WindowSeries;
import skycube.sql.Plan;
import skycube.wire.QueryDefinition;

/** Says which sliding queries the sites report by <em>panes</em>: tumbling windows, one slide long, which the hub adds up. */
public final class SlidingPanePolicy {
    /** A window with fewer slides is cheap enough to report whole, which gives narrower bounds after an outage. */
    public static final int FEWEST = 15;

    private SlidingPanePolicy() {}

    /**
     * Empty if the query's windows are reported whole. Panes suit a query whose every group crosses anyway, and whose groups all
     * have the same sites. A ranking must be steered by its whole window.
     */
    public static Optional<WindowSeries> of(QueryDefinition query, Plan plan) {
        boolean fits = query.mayUsePanes()
                && !query.bounded()
                && plan.listsAll()
                && plan.percentiles().isEmpty()
                && !plan.usesRegion()
                && !plan.view().keys().isEmpty()
                && plan.groupBy().equals(plan.view().keys());
        return Optional.of(query.windows()).filter(_ -> fits).map(SlidingPanePolicy::under);
    }

    /** The panes that those windows are made of. */
    public static WindowSeries under(WindowSeries windows) {
        return new WindowSeries(windows.slide(), windows.slide(), windows.first());
    }

    /**
     * The plan that answers the query. A window that is made of panes has other bounds than one that is reported whole, so the two
     * share no answers.
     */
    public static Plan planFor(QueryDefinition query, Plan compiled) {
        return of(query, compiled)
                .map(panes -> compiled.withMark(panes.length()))
                .orElse(compiled);
    }
}
