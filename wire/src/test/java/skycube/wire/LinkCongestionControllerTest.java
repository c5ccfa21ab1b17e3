package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;

final class LinkCongestionControllerTest {
    private static final long USUAL_RATE = 2_500_000;

    /** A sender with endless backlog on a link with an endless queue. */
    private static final class Link {
        private record Packet(LinkControl.Flight flight, long acknowledgedAt) {}

        final LinkCongestionController congestion = new LinkCongestionController();
        final Deque<Packet> packets = new ArrayDeque<>();
        final long roundTripMillis;
        long now;
        double busyUntil;
        long delivered;
        long longestQueueMillis;

        boolean isBold = true;

        Link(long roundTripMillis) {
            this.roundTripMillis = roundTripMillis;
            congestion.onDelivered(congestion.onSent(20, new Now(-roundTripMillis, 0)), Moment.exactly(0));
        }

        /** Returns the share of the link that was used. */
        double run(long bytesPerSecond, int seconds) {
            delivered = 0;
            longestQueueMillis = 0;
            for (long end = now + 1_000L * seconds; now < end; now += 10) {
                while (!packets.isEmpty() && packets.element().acknowledgedAt <= now) {
                    delivered += packets.element().flight.bytes();
                    congestion.onDelivered(packets.remove().flight, Moment.exactly(now));
                }
                while (congestion.hasRoom()) {
                    long bytes =
                            Math.min(isBold ? 500_000 : congestion.boldestBytes(), congestion.bytesPerSecond() / 5);
                    busyUntil = Math.max(busyUntil, now) + 1_000.0 * bytes / bytesPerSecond;
                    packets.add(
                            new Packet(congestion.onSent(bytes, new Now(now, 0)), (long) busyUntil + roundTripMillis));
                }
                longestQueueMillis = Math.max(longestQueueMillis, (long) busyUntil - now);
            }
            return (double) delivered / bytesPerSecond / seconds;
        }
    }

    @Test
    void smallMessagesThatABusyEndDelaysDoNotLowerTheRate() {
        LinkCongestionController congestion = new Link(100).congestion;
        long firstRate = congestion.bytesPerSecond();

        for (long now = 0; now < 50_000; now += 5_000) {
            congestion.onDelivered(congestion.onSent(10_000, new Now(now, 0)), new Moment(now, now + 2_000));
        }

        assertThat(congestion.bytesPerSecond()).isEqualTo(firstRate);
    }

    @Test
    void aSmallMessageThatLeavesJustBeforeALargeOneIsConfirmedDoesNotRaiseTheRateBeyondTheLinks() {
        LinkCongestionController congestion = new Link(2).congestion;

        for (long now = 0; now < 20_000; now += 1_000) {
            LinkControl.Flight large = congestion.onSent(USUAL_RATE / 5, new Now(now, 0));
            LinkControl.Flight small = congestion.onSent(100, new Now(now + 201, 0));
            congestion.onDelivered(large, Moment.exactly(now + 202));
            congestion.onDelivered(small, Moment.exactly(now + 203));
        }

        assertThat(congestion.bytesPerSecond()).isBetween(USUAL_RATE * 9 / 10, USUAL_RATE * 11 / 10);
    }

    @Test
    void aRateThatHasFallenRisesAgainWhileTheFarEndIsBusy() {
        var link = new Link(100);
        link.run(10_000, 300);
        link.packets.forEach(packet -> link.congestion.onAbandoned(packet.flight));
        long fallen = link.congestion.bytesPerSecond();

        for (long now = link.now; now < link.now + 10_000; now += 1_000) {
            LinkControl.Flight flight = link.congestion.onSent(link.congestion.bytesPerSecond() / 2, new Now(now, 0));
            link.congestion.onDelivered(flight, new Moment(now, now + 900));
        }

        assertThat(link.congestion.bytesPerSecond()).isGreaterThan(10 * fallen);
    }

    @ParameterizedTest(name = "round trip {0} ms")
    @ValueSource(longs = {30, 150, 300})
    void followsATenfoldDropAndTheReturnWithoutAStandingQueue(long roundTripMillis) {
        var link = new Link(roundTripMillis);
        link.run(USUAL_RATE, 10);
        assertThat(link.run(USUAL_RATE, 20)).isGreaterThan(0.9);

        link.run(USUAL_RATE / 10, 15);
        assertThat(link.run(USUAL_RATE / 10, 60)).isGreaterThan(0.9);
        assertThat(link.longestQueueMillis).isLessThan(1_000);

        link.run(USUAL_RATE, 10);
        assertThat(link.run(USUAL_RATE, 20)).isGreaterThan(0.9);
    }

    @ParameterizedTest(name = "round trip {0} ms")
    @ValueSource(longs = {30, 150, 300})
    void aFloodOnALinkThatDroppedWhileIdleQueuesLittle(long roundTripMillis) {
        var link = new Link(roundTripMillis);
        link.isBold = false;

        link.run(USUAL_RATE / 10, 10);

        assertThat(link.longestQueueMillis).isLessThan(1_500);
    }
}
