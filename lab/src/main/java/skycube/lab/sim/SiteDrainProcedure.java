package skycube.lab.sim;

import skycube.hub.fleet.ChangeOutcome;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;

/** Drains one site, and switches it off once a hub allows that. Other procedures may restore it or write it off meanwhile. */
final class SiteDrainProcedure {
    private static final long REPLY_MILLIS = 40_000;

    /** The drain's end is rounded up, and the site then holds its seals for its producers' backlogs. */
    private static final long AFTERMATH_MILLIS = 30_000;

    private final ProcedureContext tools;
    private final Producer site;
    private int triesLeft = 3;

    SiteDrainProcedure(ProcedureContext tools, Producer site) {
        this.tools = tools;
        this.site = site;
    }

    void drain(SimulatedHub hub) {
        if (hub.serving().isEmpty()) {
            askAgain();
            return;
        }
        long millis = tools.random.nextInt(5_000, 90_000);
        long askedAt = tools.now();
        var reply = hub.serving()
                .orElseThrow()
                .drain(site.history().name(), millis, hub.machine().now());
        if (reply.isDone()) {
            // The judge is told of no drain, so the site must go on as before.
            tools.steps.note("drain %s at %s: %s", site.history().name(), hub.name(), reply.join());
            askAgain();
            return;
        }
        site.history().onDrainAsked(askedAt, askedAt + millis);
        tools.steps.after(millis + AFTERMATH_MILLIS, tools.begin(Fault.Kind.KILL_SITE, site));
        tools.steps.when("a reply", () -> reply.isDone() || tools.now() > askedAt + REPLY_MILLIS, () -> {
            ChangeOutcome outcome = reply.getNow(new ChangeOutcome.Unsettled("no reply"));
            tools.steps.note("drain %s for %d ms at %s: %s", site.history().name(), millis, hub.name(), outcome);
            if (!(outcome instanceof ChangeOutcome.Made) || tools.random.nextInt(4) == 0) {
                askAgain();
            } else if (tools.random.nextInt(5) > 0) {
                switchOff(tools.random.nextLong(1_000, millis + 10_000));
            }
        });
    }

    private void askAgain() {
        if (--triesLeft > 0) {
            tools.steps.after(tools.random.nextInt(15_000), () -> drain(tools.anyHub()));
        }
    }

    private void switchOff(long millis) {
        tools.steps.note("switches %s off for %d ms", site.history().name(), millis);
        Runnable endExcuse = tools.begin(Fault.Kind.KILL_SITE, site);
        site.history().site().nodes().forEach(SimulatedNode::kill);
        tools.steps.after(millis, () -> {
            site.history().site().nodes().forEach(SimulatedNode::start);
            endExcuse.run();
        });
    }
}
