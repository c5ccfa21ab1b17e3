package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Fault.Kind.FLOOD;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Frame;

/**
 * Both hubs are so short of CPU that they decode only 10 kB of a flood's names a second. The listing has no count. With one, it
 * would owe every group with 0.02% of these small windows, which is every name of the flood.
 */
class BusyHubsTest implements TestHooks {
    private static final long BYTES_PER_MILLISECOND = 10;

    private final List<SlowDecoder> decoders = new ArrayList<>();

    @Test
    void aCountDoesNotWaitBehindAFloodsTailAtTheHubs() {
        Scenario scenario = Scenario.calm(
                        new TrafficSettings(30, 5_000, 1.1, false, 170),
                        StandingQuery.of(QueryModel.by("section", SelectedValue.HITS), 10),
                        StandingQuery.of(QueryModel.by("domain", SelectedValue.TOTAL_BYTES), 10))
                .with(FLOOD, 0, 20, 10, 400);

        assertThat(Simulation.run(scenario, this, (_, _, _) -> {}).report()).isEmpty();
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        var decoder = new SlowDecoder();
        decoders.add(decoder);
        HubDependencies charged = Tampering.decodingFrames(parts, decoder::charge);
        return new HubDependencies(
                parts.layout(),
                parts.name(),
                parts.store(),
                parts.signer(),
                parts.dialer(),
                charged.codec(),
                parts.workers(),
                parts.random(),
                parts.memoryBytes(),
                parts.capacity(),
                parts.finalsMillis(),
                decoder,
                parts.refounding());
    }

    @Override
    public void onSend(String from, String to, byte[] message, long now) {
        decoders.forEach(decoder -> decoder.runUntil(now));
    }

    /** The frames after a large one wait for the time that it has taken. */
    private static final class SlowDecoder implements Executor {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private long time;
        private long busyUntil;

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            runUntil(time);
        }

        void runUntil(long now) {
            time = now;
            while (busyUntil <= now && !tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        Frame charge(Frame frame) {
            long bytes = frame.reports().stream()
                    .flatMap(report -> report.blocks().stream())
                    .mapToLong(block -> block.totals().groups().keys().keyBytes())
                    .sum();
            busyUntil = Math.max(busyUntil, time) + (bytes < 10_000 ? 0 : bytes / BYTES_PER_MILLISECOND);
            return frame;
        }
    }
}
