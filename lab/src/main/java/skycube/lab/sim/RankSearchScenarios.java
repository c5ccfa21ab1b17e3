package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;

/** Gives a scenario percentiles of so many groups that rank searches must find them. */
final class RankSearchScenarios {
    private static final List<SelectedValue> PERCENTILES = List.of(
            SelectedValue.P99,
            SelectedValue.P99,
            SelectedValue.P50,
            SelectedValue.MEDIAN,
            SelectedValue.P90_ERROR_BYTES,
            SelectedValue.SMOOTH_P95_ERROR_BYTES);

    private RankSearchScenarios() {}

    /** The first query lists all groups. A second may share its view, and come and go, so that a ranking meets rough histograms. */
    static Scenario in(Scenario base) {
        var random = new RandomChoices(base.seed());
        var generator = new QueryGenerator(random);
        QueryModel listing = QueryModel.by(
                random.one("domain", "domain", "domain", "region domain", "domain site", "domain section"),
                List.of(random.one(PERCENTILES), random.one(PERCENTILES)).stream()
                        .distinct()
                        .toArray(SelectedValue[]::new));
        var queries = new ArrayList<>(List.of(generator.standing(listing, true)));
        if (random.nextBoolean()) {
            queries.add(generator.standing(generator.sibling(listing), false));
        }
        boolean isLong = base.faults().stream().anyMatch(fault -> fault.to() - fault.from() > 120_000);
        var load = new TrafficSettings(
                isLong ? 20 : random.one(40, 80, 120),
                random.one(400, 2_000),
                random.one(0.0, 0.6, 0.9),
                base.load().ties(),
                base.load().floodNameBytes());
        return new Scenario(
                base.seed(),
                base.sites(),
                load,
                base.memoryBytes(),
                queries,
                base.lookBacks().isEmpty() ? List.of() : List.of(generator.sibling(listing)),
                base.faults(),
                base.actions());
    }
}
