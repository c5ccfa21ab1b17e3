package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.judge.QueryModel.Order.DESC;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.site.uplink.Uplink;

/** By the uplinks' own clocks each step of their work takes over a second, so every frame ends after one report. */
class BusyUplinkTest {
    @Test
    void aFloodsGroupsStayWithinTheBoundsAndAreAllInTheFinalAnswers() {
        Scenario scenario = Scenario.calm(
                        new TrafficSettings(30, 5_000, 1.1, false, 12),
                        StandingQuery.of(
                                QueryModel.by("domain", SelectedValue.TOTAL_BYTES)
                                        .first(20, DESC),
                                30),
                        StandingQuery.of(
                                QueryModel.by("domain", SelectedValue.HITS).havingAtLeast(3), 20),
                        StandingQuery.of(
                                QueryModel.by("domain", SelectedValue.HITS, SelectedValue.P99)
                                        .first(10, DESC),
                                30))
                .with(FLOOD, 0, 20, 15, 800);

        assertThat(Simulation.run(scenario, new SlowClocks(), (_, _, _) -> {}).report())
                .isEmpty();
    }

    private static final class SlowClocks implements TestHooks {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            var time = new AtomicLong();
            return Tampering.replace(parts, LongSupplier.class, () -> time.addAndGet(1_600));
        }
    }
}
