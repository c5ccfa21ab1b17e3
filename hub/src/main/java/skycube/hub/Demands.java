package skycube.hub;

import java.util.Optional;
import skycube.cube.Demand;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.sql.Plan;
import skycube.sql.SqlException;
import skycube.wire.Definition;

/** What standing queries ask of sites. Hubs and sites derive it alike from the catalog, so it never crosses a link. */
public final class Demands {
    /** A listing must show each group with 0.02% of the records, and there can be this many. */
    static final int LISTING_DEPTH = 5_000;

    private Demands() {}

    /** Empty if the query does not concern that site, or does not fit the schema. */
    public static Optional<Demand> of(Definition definition, Schema schema, Place place) {
        try {
            Plan plan = Plan.compile(schema, definition.sql());
            return plan.covers(place) ? Optional.of(of(definition, plan)) : Optional.empty();
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    static Demand of(Definition definition, Plan plan) {
        boolean whole =
                plan.listsAll() && !definition.bounded() && plan.percentiles().isEmpty();
        int depth = plan.limit().orElse(plan.listsAll() ? LISTING_DEPTH : 100);
        return new Demand(plan.view(), definition.windows(), definition.refreshMillis(), whole, depth, plan.listsAll());
    }
}
