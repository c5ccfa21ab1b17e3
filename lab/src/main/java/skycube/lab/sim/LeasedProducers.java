package skycube.lab.sim;

import java.util.List;
import java.util.SplittableRandom;
import skycube.hub.model.Answer;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Gives each site of a simulation a {@link LeasedProducer}, and has their promises checked. */
final class LeasedProducers {
    /** What a fault or a backlog left undone may still be in the way for this long. */
    private static final long AFTERMATH_MILLIS = 45_000;

    private final VirtualTimeScheduler timeline;
    private final DeadlineExemptions excuses;
    private final List<LeasedProducer> bySite;

    LeasedProducers(Simulation simulation, Scenario scenario) {
        timeline = simulation.world().timeline();
        excuses = simulation.excuses();
        var random = new SplittableRandom(~scenario.seed());
        bySite = simulation.histories().stream()
                .map(history -> new LeasedProducer(timeline, history, scenario.load(), random.split()))
                .toList();
        bySite.forEach(producer -> excuses.addHold(producer.downFrom(), producer.downUntil()));
        timeline.every(1_000, this::checkWaits);
    }

    void check(Answer answer) {
        long now = timeline.now();
        for (int site = 0; site < bySite.size(); site++) {
            bySite.get(site).judge().check(answer, excuses.isHealthy(site, now - AFTERMATH_MILLIS, now), now);
        }
    }

    private void checkWaits() {
        long now = timeline.now();
        for (int site = 0; site < bySite.size(); site++) {
            var judge = bySite.get(site).judge();
            if (excuses.isHealthy(site, now - judge.waitMillis() - AFTERMATH_MILLIS, now)) {
                judge.checkWaitEnds(now);
            }
        }
    }
}
