package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Tampering.around;
import static skycube.lab.sim.Tampering.replace;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.ResultStore;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.site.views.ExpiredException;
import skycube.testing.Slow;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.Message;
import skycube.wire.MessageCodec;

/** A hub loses its disk after the sites have expired its windows, so only the other hub can supply their finals. */
class CopiedFinalsTest implements TestHooks {
    private static final long FIRST = VirtualTimeScheduler.EPOCH + 20_000;
    private static final long KEPT_FROM = VirtualTimeScheduler.EPOCH + 1_200_000;

    private boolean hasExpired;
    /** Picks the messages whose plan is changed on their way. A second change restores it. */
    private Predicate<Message> isGarbled = _ -> false;

    @Test
    @Slow
    void aCopyThatTimesOutIsTriedAgain() {
        // The first two replies for each window are about a plan that west did not ask for, so it waits in vain.
        var replies = new HashMap<Span, Integer>();
        isGarbled = message -> message instanceof FinalPart part
                && part.window().start() >= KEPT_FROM - 60_000
                && replies.merge(part.window(), 1, Integer::sum) <= 2;

        assertThat(windowsLostByWest()).isEmpty();
    }

    @Test
    @Slow
    void aFinalThatTheOtherHubLacksCostsNoOlderOne() {
        // East is asked about a plan that it lacks, and west takes the denial to be about its own.
        // Copies of old windows are slow, so that west has not opened them all by then.
        var replies = new HashMap<Span, Integer>();
        var lacking = new Span(KEPT_FROM - 60_000, KEPT_FROM - 55_000);
        isGarbled = message ->
                (message instanceof FinalWanted wanted && wanted.window().equals(lacking))
                        || (message instanceof FinalPart part && part.window().equals(lacking))
                        || (message instanceof FinalPart old
                                && old.window().start() < KEPT_FROM - 600_000
                                && replies.merge(old.window(), 1, Integer::sum) == 1);

        assertThat(windowsLostByWest()).containsExactly(lacking.start());
    }

    @Test
    @Slow
    void whatOuterSqlHasMadeOfAFinalIsCopiedWithIt() {
        var hubs = TwoHubs.countingAll();
        hubs.run(120);
        Answer answer = hubs.answer(EAST, "all", 20);
        var address = new ResultStore.Address(answer.rows().plan().orElseThrow().fingerprint(), answer.window(), 7);
        hubs.hub(EAST).derivedFinals().put(address, List.of(new byte[] {1}, new byte[] {2, 3}));

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(60);

        assertThat(hubs.hub(WEST).derivedFinals().get(address).orElseThrow())
                .containsExactly(new byte[] {1}, new byte[] {2, 3});
    }

    private List<Long> windowsLostByWest() {
        var hubs = new TwoHubs(this);
        hubs.put(EAST, "q", "SELECT count(*) AS n FROM requests");
        hubs.run(1_260);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).replaceDisk(new SimulatedHubStore());
        hasExpired = true;
        hubs.machine(WEST).start();
        hubs.run(300);
        return LongStream.iterate(FIRST, start -> start < KEPT_FROM, start -> start + 5_000)
                .filter(start -> switch (hubs.call(WEST, (hub, now) -> hub.answer("q", start, null, now))) {
                    case AnswerReply.Found found when found.answer().isFinal() -> false;
                    case AnswerReply.Expired _ -> true;
                    case AnswerReply other ->
                        throw new AssertionError(VirtualTimeScheduler.format(start) + " is " + other);
                })
                .boxed()
                .toList();
    }

    @Override
    public void onSend(String from, String to, byte[] message, long now) {
        if (hasExpired && isGarbled.test(MessageCodec.decode(message))) {
            message[1] ^= 1;
        }
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        return replace(
                parts,
                Cube.class,
                around(
                        Cube.class,
                        parts.cube(),
                        "load",
                        (arguments, load) -> hasExpired && arguments[1] instanceof Span span && span.start() < KEPT_FROM
                                ? CompletableFuture.failedFuture(new ExpiredException(span, KEPT_FROM))
                                : load.get()));
    }
}
