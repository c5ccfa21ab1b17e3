package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Cube;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.testing.Slow;
import skycube.wire.CopyMessage;
import skycube.wire.FleetMessage;
import skycube.wire.FrameMessage;
import skycube.wire.MessageCodec;
import skycube.wire.VoteRequest;

/** A hub returns while the other has been following the sites. The simulator checks every answer, and the 15 s. */
@Execution(ExecutionMode.CONCURRENT)
class HubReturnTest {
    @ParameterizedTest
    @EnumSource(names = {"KILL_HUB", "WIPE_HUB"})
    @Slow
    void aFloodedOpenWindowIsNotLoadedAgain(Fault.Kind fault) {
        var loads = new CountedLoads();

        Recording.of(floodedTopList(fault), loads);

        assertThat(loads.ofSecondMinute).isZero();
    }

    /** To load it again would take seconds, and hold up every window of its series. */
    @ParameterizedTest
    @EnumSource(names = {"KILL_HUB", "WIPE_HUB"})
    @Slow
    void anOpenWindowOfWhichTheSiteKeepsOnlyCapsIsNotLoadedAgain(Fault.Kind fault) {
        var loads = new CountedLoads() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return Tampering.replace(super.uplink(parts), OutboxBudget.class, new OutboxBudget(4 << 20, () -> 0));
            }
        };

        var run = Recording.of(floodedTopList(fault), loads);

        assertThat(run.live("q0", 95, 115)).anyMatch(seen -> seen.isDegradedBy("s0", Answer.Degradation.SKETCH));
        assertThat(loads.ofSecondMinute)
                .as("only the load for its final answer")
                .isOne();
    }

    /** It would make no final until the reply, which is slow to come. */
    @ParameterizedTest
    @ValueSource(ints = {50, 51, 52})
    @Slow
    void theOtherHubNeedNotAskAStarvedSiteWhetherItsNewChainIsOfTheSameLog(int returnSecond) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, new TrafficSettings(100, 5_000, 0.5, false, 45));
        hubs.put(TwoHubs.EAST, "all", TwoHubs.COUNT);
        hubs.put(TwoHubs.EAST, "list", "SELECT domain, path, sum(bytes) FROM requests GROUP BY domain, path");
        hubs.world().network().setRate("s1", "east", 2_000);
        hubs.runUntil(30);
        hubs.machine(TwoHubs.WEST).kill();
        hubs.runUntil(returnSecond);
        var chains = new ChainStarts();
        var askedAt = new ArrayList<Long>();
        hubs.world().network().addTap(chains::onSend);
        hubs.world().network().addTap((from, to, message, now) -> {
            if (from.equals("east")
                    && to.equals("s1")
                    && MessageCodec.decode(message) instanceof FleetMessage.ToVoter(VoteRequest.ReadLog _)) {
                askedAt.add(now);
            }
        });

        hubs.machine(TwoHubs.WEST).start();
        hubs.run(30);

        assertThat(chains.newestBySite).containsKey("s1");
        assertThat(askedAt).isEmpty();
    }

    @Test
    @Slow
    void theSitesOfALargeFleetBeginTheirNewChainsInTurns() {
        Scenario scenario = new Scenario(
                        0,
                        40,
                        new TrafficSettings(5, 30, 1.1, false, 12),
                        64 << 20,
                        List.of(StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS), 30)),
                        List.of(),
                        List.of())
                .with(Fault.Kind.KILL_HUB, 0, 20, 5, 0);
        var chains = new ChainStarts();

        Recording.of(scenario, chains);

        List<Long> times = chains.newestBySite.values().stream().sorted().toList();
        assertThat(times).hasSize(40).allMatch(time -> time > VirtualTimeScheduler.EPOCH + 25_000);
        assertThat(times.get(16) - times.getFirst()).isGreaterThan(1_000);
    }

    /** At one part for each round trip, a final of 120 million rows would take hours. */
    @Test
    @Slow
    void aLargeFinalIsCopiedManyPartsAtATime() {
        Scenario scenario = Scenario.calm(
                        new TrafficSettings(50, 300, 1.1, false, 12),
                        StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS), 30))
                .with(Fault.Kind.FLOOD, 0, 35, 20, 2_000)
                .with(Fault.Kind.WIPE_HUB, 0, 80, 5, 0);
        var requestsByTime = new HashMap<Long, Integer>();

        Recording.of(scenario, new TestHooks() {
            @Override
            public void onSend(String from, String to, byte[] message, long now) {
                if (MessageCodec.decode(message) instanceof CopyMessage.FinalWanted wanted && wanted.part() > 1) {
                    requestsByTime.merge(now, 1, Integer::sum);
                }
            }
        });

        assertThat(Collections.max(requestsByTime.values())).isGreaterThan(3);
    }

    private static Scenario floodedTopList(Fault.Kind fault) {
        return Scenario.calm(
                        new TrafficSettings(200, 3_000, 1.1, false, 12),
                        StandingQuery.of(
                                QueryModel.by("domain", SelectedValue.TOTAL_BYTES)
                                        .first(20, QueryModel.Order.DESC),
                                60))
                .with(Fault.Kind.FLOOD, 0, 55, 45, 1_000)
                .with(fault, 0, 80, 10, 0);
    }

    private static class CountedLoads implements TestHooks {
        int ofSecondMinute;

        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            return Tampering.replace(
                    parts, Cube.class, Tampering.around(Cube.class, parts.cube(), "load", (arguments, load) -> {
                        boolean counts = parts.site().name().equals("s0")
                                && ((Span) arguments[1]).start() == VirtualTimeScheduler.EPOCH + 60_000;
                        ofSecondMinute += counts ? 1 : 0;
                        return load.get();
                    }));
        }
    }

    private static final class ChainStarts implements TestHooks {
        final Map<String, Long> newestBySite = new HashMap<>();

        @Override
        public void onSend(String from, String to, byte[] message, long now) {
            if (MessageCodec.decode(message) instanceof FrameMessage.EncodedFrame frame && frame.number() == 0) {
                newestBySite.put(from, now);
            }
        }
    }
}
