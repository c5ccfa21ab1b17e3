package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Tampering.around;
import static skycube.lab.sim.Tampering.replace;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.site.views.ExpiredException;

/** The sites refuse one span as expired, and can still answer older ones, as they do from their roll-ups. */
class ExpiredSpansTest implements TestHooks {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final Span EXPIRED =
            new Span(VirtualTimeScheduler.EPOCH + 110_000, VirtualTimeScheduler.EPOCH + 125_000);

    @Test
    void oneExpiredSpanDoesNotSpoilOlderOnesOfTheSamePlan() {
        var hubs = new TwoHubs(this);
        hubs.put(EAST, "q", COUNT);
        hubs.run(180);

        assertThat(lookBack(hubs, EXPIRED)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(lookBack(hubs, new Span(VirtualTimeScheduler.EPOCH, VirtualTimeScheduler.EPOCH + 120_000)))
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
        assertThat(lookBack(hubs, EXPIRED)).isInstanceOf(AnswerReply.Expired.class);
    }

    private static AnswerReply lookBack(TwoHubs hubs, Span span) {
        return hubs.call(EAST, (hub, now) -> hub.lookBack(COUNT, span, 10_000, now));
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
                        (arguments, load) -> arguments[1].equals(EXPIRED)
                                ? CompletableFuture.failedFuture(new ExpiredException(EXPIRED, EXPIRED.end()))
                                : load.get()));
    }
}
