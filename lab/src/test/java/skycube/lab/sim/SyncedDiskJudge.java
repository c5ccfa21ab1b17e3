package skycube.lab.sim;

import static skycube.lab.sim.judge.Promise.ANSWERS_ARE_SYNCED_FIRST;

import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.Answer;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Plan;

/**
 * Checks that an answer would survive a power cut at the moment when it is read. It recovers from the synced part of the
 * hub's disk, so it needs no crash to strike at the right time. The query must not be made of panes.
 */
final class SyncedDiskJudge {
    private SyncedDiskJudge() {}

    static void check(SimulatedHubStore disk, Plan plan, Answer answer) {
        SimulatedHubStore synced = disk.afterWorstCrash();
        if (new FinalAnswerStore(synced).has(plan.fingerprint(), answer.window())) {
            return;
        }
        String name = plan.sql() + " from "
                + VirtualTimeScheduler.format(answer.window().start());
        ANSWERS_ARE_SYNCED_FIRST.require(!answer.isFinal(), "the final of %s is not on the disk", name);
        WindowSnapshot totals = new WindowStore(synced, WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0))
                .synced()
                .snapshotOf(new WindowId(plan.view().id(), answer.window()));
        for (Answer.Coverage site : answer.sites()) {
            long onDisk = totals.contribution(new SiteLocation(site.site(), "any"))
                    .map(SiteContribution::through)
                    .orElse(0L);
            ANSWERS_ARE_SYNCED_FIRST.require(
                    onDisk >= site.through(), "%s has %s, but the disk only through %d", name, site, onDisk);
        }
    }
}
