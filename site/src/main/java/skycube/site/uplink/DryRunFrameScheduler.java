package skycube.site.uplink;

import java.util.List;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.site.Cube;

/** Builds frames as an {@link Uplink} does, and drops them. It uses no connection, and nothing of the site's log. */
public final class DryRunFrameScheduler {
    /** The rate of the thinnest usual link. */
    private static final long BYTES_PER_SECOND = 2_000_000;

    private final FrameScheduler scheduler;
    private long frames;

    /** @param real those of the node's uplink. Their cube is left alone, and the outboxes keep within their {@code memoryBytes}. */
    public DryRunFrameScheduler(Uplink.Parts real, Cube cube, List<ViewDemand> demands, Now now) {
        var parts = new Uplink.Parts(
                real.layout(),
                real.site(),
                cube,
                real.catalog(),
                () -> demands,
                real.leadingTerm(),
                real.history(),
                real.dialer(),
                real.tunnels(),
                real.codec(),
                real.budget(),
                real.random(),
                real.memoryBytes(),
                new OutboxBudget(2 * real.memoryBytes(), real::memoryBytes),
                real.clock());
        // No hub reads these frames, so they can have the newest format.
        scheduler = new FrameScheduler(parts, parts.layout()::schema, _ -> true, now);
        scheduler.demand(ChainSender.byView(demands), now);
    }

    DryRunFrameScheduler(FrameScheduler scheduler) {
        this.scheduler = scheduler;
    }

    FrameScheduler scheduler() {
        return scheduler;
    }

    /** Builds the next frame, if there is anything to say, and returns how many bytes it has. */
    public int buildFrame(Now now) {
        scheduler.poll(_ -> {}, now);
        int bytes = scheduler
                .build(frames, BYTES_PER_SECOND, Long.MAX_VALUE, now)
                .map(built -> built.frame().length)
                .orElse(0);
        frames += bytes > 0 ? 1 : 0;
        return bytes;
    }
}
