package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Tampering.around;
import static skycube.lab.sim.Tampering.replace;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.Lookup;
import skycube.lab.sim.world.Seams;
import skycube.lab.sim.world.Timeline;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.site.views.ExpiredException;

/** The sites refuse one span as expired, and can still answer older ones, as they do from their roll-ups. */
class ExpiredSpansTest implements Seams {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final Span EXPIRED = new Span(Timeline.EPOCH + 110_000, Timeline.EPOCH + 125_000);

    @Test
    void oneExpiredSpanDoesNotSpoilOlderOnesOfTheSamePlan() {
        var hubs = new TwoHubs(this);
        hubs.put(EAST, "q", COUNT);
        hubs.run(180);

        assertThat(lookBack(hubs, EXPIRED)).isInstanceOf(Lookup.Expired.class);
        assertThat(lookBack(hubs, new Span(Timeline.EPOCH, Timeline.EPOCH + 120_000)))
                .isInstanceOfSatisfying(
                        Lookup.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
        assertThat(lookBack(hubs, EXPIRED)).isInstanceOf(Lookup.Expired.class);
    }

    private static Lookup lookBack(TwoHubs hubs, Span span) {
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
