package skycube.lab.sim;

import java.util.SplittableRandom;
import skycube.cube.Now;

/** Says when the reader of one query at one hub is there. An occasional one is often away for long enough to leave the query unwatched. */
final class ReaderVisits {
    /** A scenario with occasional readers lasts at least this long, so that queries are woken, fall asleep and are woken again. */
    static final long SHORTEST_SCENARIO_MILLIS = 300_000;

    private final AcknowledgedQuery watched;
    private final SplittableRandom random;
    private boolean isPresent;
    private long arrivedAt = Now.LONG_AGO;
    private long changesAt;

    ReaderVisits(AcknowledgedQuery watched, int hub) {
        this.watched = watched;
        random = new SplittableRandom(2 * watched.definition().id() + hub);
        isPresent = watched.query().readers() == StandingQuery.Readers.CONSTANT;
        changesAt = isPresent ? Long.MAX_VALUE : watched.now() + random.nextLong(240_000);
    }

    /** The scenario in which all queries have occasional readers, and about a third are on demand. */
    static Scenario in(Scenario scenario) {
        var random = new SplittableRandom(scenario.seed());
        return new Scenario(
                scenario.seed(),
                scenario.sites(),
                scenario.load(),
                scenario.memoryBytes(),
                scenario.queries().stream()
                        .map(query -> query.readBy(
                                !query.bounded() && random.nextBoolean()
                                        ? StandingQuery.Readers.OCCASIONAL_ON_DEMAND
                                        : StandingQuery.Readers.OCCASIONAL))
                        .toList(),
                scenario.lookBacks(),
                scenario.faults(),
                scenario.actions());
    }

    boolean isPresent() {
        return isPresent;
    }

    /** When the present visit began. A constant reader's began long ago. */
    long arrivedAt() {
        return arrivedAt;
    }

    /** Returns whether the reader has come or gone. It comes only to a hub that serves the query, and in the end it stays. */
    boolean advance(boolean isServed) {
        long now = watched.now();
        boolean isEnding = now > watched.simulation().horizon();
        if (isPresent ? isEnding || now < changesAt : !isServed || (!isEnding && now < changesAt)) {
            return false;
        }
        isPresent = !isPresent;
        arrivedAt = now;
        changesAt = now + (isPresent ? random.nextLong(1_000, 30_000) : random.nextLong(60_000, 240_000));
        return true;
    }
}
