package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.cube.Span;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.site.views.ExpiredException;
import skycube.wire.MessageCodec;
import skycube.wire.TailMessage.TailPage;

/** Windows that overlap share their tails, so a flood's names cross once. The simulator checks every final answer's rows. */
@Execution(ExecutionMode.CONCURRENT)
class SharedTailsTest {
    private static final QueryModel LISTING = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.ERROR_RATE);
    private static final int FLOOD_SECONDS = 40;
    private static final int NAMES = 8_000;

    /** Each name has so many random bytes, and no code can make it much shorter. */
    private static final int NAME_BYTES = 30;

    @Test
    void listingsOfThreeLengthsShareTheirTails() {
        assertNamesCrossOnce(flooded(LISTING, 10, 60, 120));
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL_LEADER", "KILL_HUB"})
    void aLongWindowUsesTheTailsThatCameBeforeAFailure(Fault.Kind fault) {
        assertNamesCrossOnce(flooded(LISTING, 10, 120).with(fault, 0, 190, 10, 0));
    }

    @Test
    void theWindowsOfASlidingListingShareTheirTails() {
        assertNamesCrossOnce(flooded(new StandingQuery(
                LISTING,
                40_000,
                10_000,
                5_000,
                false,
                VirtualTimeScheduler.EPOCH,
                OptionalLong.empty(),
                OptionalLong.empty(),
                true)));
    }

    @Test
    void percentilesComeFromSharedTailsToo() {
        QueryModel slowest = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.P99);

        assertThat(tailBytes(flooded(slowest, 20, 120), new SmallHubs()))
                .isLessThan(tailBytes(flooded(slowest, 120), new SmallHubs()) * 13 / 10);
    }

    @Test
    void aWindowCrossesWholeIfTheSiteNoLongerHasOneOfItsParts() {
        var forgetful = new SmallHubs() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return Tampering.replace(
                        parts, Cube.class, Tampering.around(Cube.class, parts.cube(), "load", (arguments, load) -> {
                            var span = (Span) arguments[1];
                            return span.length() == 10_000 || span.length() == 120_000
                                    ? load.get()
                                    : CompletableFuture.failedFuture(new ExpiredException(span, span.end()));
                        }));
            }
        };

        assertThat(tailBytes(flooded(LISTING, 10, 120), forgetful)).isGreaterThan(3L * NAMES * NAME_BYTES / 2);
    }

    private static Scenario flooded(QueryModel query, int... windowSeconds) {
        return flooded(IntStream.of(windowSeconds)
                .mapToObj(seconds -> StandingQuery.of(query, seconds))
                .toArray(StandingQuery[]::new));
    }

    /** The second fault leaves the link room enough. It makes the run last until the longest window is final. */
    private static Scenario flooded(StandingQuery... queries) {
        return Scenario.calm(new TrafficSettings(10, 20, 1.1, false, NAME_BYTES), queries)
                .with(Fault.Kind.FLOOD, 0, 130, FLOOD_SECONDS, NAMES / FLOOD_SECONDS)
                .with(Fault.Kind.STARVE, 0, 130, 110, 250_000);
    }

    private static void assertNamesCrossOnce(Scenario scenario) {
        assertThat(tailBytes(scenario, new SmallHubs()))
                .isBetween(NAMES * NAME_BYTES * 8L / 10, NAMES * NAME_BYTES * 12L / 10);
    }

    private static long tailBytes(Scenario scenario, SmallHubs hubs) {
        assertThat(Recording.of(scenario, hubs).seen())
                .anyMatch(
                        seen -> seen.answer().isFinal() && seen.answer().rows().count() > NAMES * 9 / 10);
        return hubs.tailBytes;
    }

    private static class SmallHubs implements TestHooks {
        long tailBytes;

        @Override
        public HubDependencies hub(HubDependencies parts) {
            return Tampering.replace(parts, HubCapacity.class, new HubCapacity(200, 2_000_000));
        }

        @Override
        public void onSend(String from, String to, byte[] message, long now) {
            if (from.equals("s0") && MessageCodec.decode(message) instanceof TailPage page) {
                tailBytes += page.piece().page().size();
            }
        }
    }
}
