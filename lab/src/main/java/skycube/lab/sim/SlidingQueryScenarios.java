package skycube.lab.sim;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import skycube.hub.model.SlidingPanePolicy;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Gives a scenario sliding queries in place of its own. */
final class SlidingQueryScenarios {
    private static final long SLIDE_MILLIS = 5_000;

    private SlidingQueryScenarios() {}

    /** The queries are listings that the sites report by panes. One is also asked as bounded, so its windows are reported whole too. Another has a query whose windows are its panes. */
    static Scenario in(Scenario base) {
        var random = new SplittableRandom(base.seed());
        QueryModel byStatus = QueryModel.by("status", SelectedValue.HITS, SelectedValue.FASTEST);
        QueryModel byDomain = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.TOTAL_BYTES);
        List<StandingQuery> queries = base.seed() % 2 == 0
                ? List.of(
                        sliding(byDomain, false, 0, random),
                        sliding(byStatus, false, 0, random),
                        sliding(byStatus, true, 0, random))
                : List.of(StandingQuery.of(byDomain, 5), sliding(byDomain, false, random.nextInt(90_000), random));
        return with(base, queries);
    }

    /** The queries are the scenario's own, with windows of many slides. Some begin before the records, so that all those are open. */
    static Scenario withManySlides(Scenario base) {
        var random = new RandomChoices(base.seed());
        return with(
                base,
                base.queries().stream()
                        .map(query -> new StandingQuery(
                                query.question(),
                                SLIDE_MILLIS * random.one(4, 4, 6, 6, 12, 15),
                                SLIDE_MILLIS,
                                query.refreshMillis(),
                                query.bounded(),
                                query.putAt(),
                                random.nextBoolean() ? query.since() : OptionalLong.of(query.putAt() - 70_000),
                                query.deleteAt(),
                                query.streamed()))
                        .toList());
    }

    private static Scenario with(Scenario base, List<StandingQuery> queries) {
        return new Scenario(
                base.seed(),
                base.sites(),
                base.load(),
                base.memoryBytes(),
                queries,
                base.lookBacks(),
                base.faults(),
                base.actions());
    }

    private static StandingQuery sliding(
            QueryModel question, boolean isBounded, long afterMillis, RandomGenerator random) {
        return new StandingQuery(
                question,
                SLIDE_MILLIS * SlidingPanePolicy.FEWEST,
                SLIDE_MILLIS,
                5_000,
                isBounded,
                VirtualTimeScheduler.EPOCH + afterMillis,
                OptionalLong.of(VirtualTimeScheduler.EPOCH - 30_000),
                OptionalLong.empty(),
                random.nextBoolean());
    }
}
