package skycube.lab.sim;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import skycube.hub.model.Panes;
import skycube.lab.sim.judge.Question;
import skycube.lab.sim.judge.Value;
import skycube.lab.sim.world.Timeline;

/** Gives a scenario listings that the sites report by panes, in place of its own queries. */
final class SlidingListings {
    private static final long SLIDE_MILLIS = 5_000;

    private SlidingListings() {}

    /** One listing is also asked as bounded, so its windows are reported whole too. Another has a query whose windows are its panes. */
    static Scenario in(Scenario base) {
        var random = new SplittableRandom(base.seed());
        Question byStatus = Question.by("status", Value.HITS, Value.FASTEST);
        Question byDomain = Question.by("domain", Value.HITS, Value.TOTAL_BYTES);
        List<StandingQuery> queries = base.seed() % 2 == 0
                ? List.of(
                        sliding(byDomain, false, 0, random),
                        sliding(byStatus, false, 0, random),
                        sliding(byStatus, true, 0, random))
                : List.of(StandingQuery.of(byDomain, 5), sliding(byDomain, false, random.nextInt(90_000), random));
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
            Question question, boolean isBounded, long afterMillis, RandomGenerator random) {
        return new StandingQuery(
                question,
                SLIDE_MILLIS * Panes.FEWEST,
                SLIDE_MILLIS,
                5_000,
                isBounded,
                Timeline.EPOCH + afterMillis,
                OptionalLong.of(Timeline.EPOCH - 30_000),
                OptionalLong.empty(),
                random.nextBoolean());
    }
}
