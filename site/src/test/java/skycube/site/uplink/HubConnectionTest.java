package skycube.site.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.FlowMessage;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.LinkCongestionController;
import skycube.wire.LogHistory;
import skycube.wire.Message;
import skycube.wire.Session;
import skycube.wire.SessionMessage;

final class HubConnectionTest implements Connection {
    private static final FrameMessage.Origin ORIGIN =
            new FrameMessage.Origin(0, LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false)), 0);
    private static final FrameChainId CHAIN = new FrameChainId(1, 0);

    private final LinkCongestionController congestion = new LinkCongestionController();
    private final long firstRate = congestion.bytesPerSecond();
    private final HubConnection hubConnection =
            new HubConnection("fra", "east", _ -> this, new TreeMap<>(), congestion);
    private long time;
    private long waitAtHub;
    private long knownUnreadMillis;
    private long sentAt;

    @BeforeEach
    void greet() {
        turn(0);
        requireNonNull(hubConnection.dialing().sessionOn(this))
                .handle(new SessionMessage.Hello("east", 0, 0, 0, false));
        turn(0);
    }

    @Test
    void aSlowLinkLowersTheRate() {
        sendFrames(0, 2_000, 0);

        assertThat(congestion.bytesPerSecond()).isLessThan(firstRate / 10);
    }

    @Test
    void theTimeThatTheSiteTookOverAFrameIsNotTheLinks() {
        sendFrames(2_000, 100, 0);

        assertThat(congestion.bytesPerSecond()).isGreaterThanOrEqualTo(firstRate);
    }

    @Test
    void theTimeForWhichAnAcknowledgementLayUnreadIsNotTheLinks() {
        sendFrames(0, 100, 2_000);

        assertThat(congestion.bytesPerSecond()).isGreaterThanOrEqualTo(firstRate);
    }

    @Test
    void theTimeThatAFrameWaitedAtTheHubIsNotTheLinks() {
        waitAtHub = 3_400;
        sendFrames(0, 3_500, 0);

        assertThat(congestion.bytesPerSecond()).isGreaterThanOrEqualTo(firstRate);
    }

    @ParameterizedTest(name = "the hub owns up to {0} ms, and its word lies unread for {1} ms")
    @CsvSource({"7900, 0", "7000, 0", "7900, 5000"})
    void aRateThatFellWhileTheHubKeptAFrameComesBack(long waitedMillis, long unreadMillis) {
        hubConnection.send(frame(0), now());
        for (int turn = 0; turn < 160; turn++) {
            turn(50);
        }
        assertThat(congestion.bytesPerSecond()).isLessThan(firstRate / 10);

        time += unreadMillis;
        knownUnreadMillis = unreadMillis;
        hubConnection.onDelivered(CHAIN, 1, waitedMillis, now());
        assertThat(congestion.bytesPerSecond()).isGreaterThanOrEqualTo(firstRate);
    }

    @Test
    void aFrameThatWaitsAtTheHubIsNotAheadOfTheNextOnTheLink() {
        for (int number = 0; number < 20; number += 2) {
            hubConnection.send(frame(number), now());
            turn(50);
            turn(50);
            hubConnection.send(
                    new FrameMessage.EncodedFrame(
                            CHAIN,
                            number + 1,
                            FrameMessage.Role.LEAD,
                            new FrameMessage.Progress(0, 0, 0, 0, 0, 0),
                            Optional.of(ORIGIN),
                            new byte[10]),
                    now());
            turn(50);
            hubConnection.onDelivered(CHAIN, number + 1, 95, now());
            hubConnection.onDelivered(CHAIN, number + 2, 45, now());
        }

        assertThat(congestion.bytesPerSecond()).isEqualTo(firstRate);
    }

    @Test
    void aFrameThatLeftEarlyInALongTurnDoesNotShortenTheRoundTrip() {
        long roundTripMillis = congestion.roundTripMillis();
        hubConnection.send(frame(0), now());
        turn(1_000);
        turn(50);

        hubConnection.onDelivered(CHAIN, 1, 1_050 - roundTripMillis, now());

        assertThat(congestion.roundTripMillis()).isEqualTo(roundTripMillis);
    }

    @Test
    void aBusyHubDoesNotHideASlowLink() {
        waitAtHub = 500;
        sendFrames(0, 2_500, 0);

        assertThat(congestion.bytesPerSecond()).isLessThan(firstRate / 10);
    }

    @Test
    void framesThatGoAgainForTheOtherHubTakeUpTheLinkAndDoNotRaiseItsRate() {
        sendFrames(0, 2_000, 0);
        long rate = congestion.bytesPerSecond();

        for (int number = 5; number < 10; number++) {
            hubConnection.send(frame(number), now());
            turn(10);
            hubConnection.onDelivered(CHAIN, 10, 0, now());
        }

        assertThat(congestion.bytesPerSecond()).isEqualTo(rate);
        assertThat(congestion.hasRoom()).isFalse();
        turn(600_000 * 1_000L / rate);
        assertThat(congestion.hasRoom()).isTrue();
    }

    @Test
    void aHubThatComesUpLongAfterTheOtherIsGivenTimeToCatchUp() {
        HubConnection together = upAfter(1_000);
        assertThat(together.hasJustReturned(hubConnection)).isFalse();

        HubConnection late = upAfter(60_000);
        assertThat(late.hasJustReturned(hubConnection)).isTrue();
        assertThat(hubConnection.hasJustReturned(late)).isFalse();

        time += 30_000;
        late.poll(1, Catalog.EMPTY, false, now());
        assertThat(late.hasJustReturned(hubConnection)).isFalse();
    }

    @Test
    void onlyAReplyAfterASealShowsThatTheSiteHasTheCatalogOfThatTime() {
        Session session = requireNonNull(hubConnection.session());
        hubConnection.onFlowControl(session, new FlowMessage.FlowControl(true, 0, true, 1, 1, List.of()));

        session.handle(new SessionMessage.Pulse());
        assertThat(hubConnection.confirmCatalog(5_000, now())).isZero();
        session.handle(new CatalogMessage.ChangesSent(5_000));
        assertThat(hubConnection.confirmCatalog(10_000, now())).isEqualTo(5_000);
    }

    /** The hub hangs up after 7.5 s of silence, and a report that is due after 5 s may take seconds to build. */
    @Test
    void theHubHasJustHeardTheSiteWhenItsNextReportIsBegun() {
        hubConnection.send(frame(0), now());
        while (time < 5_000) {
            turn(50);
        }

        assertThat(time - sentAt).isLessThanOrEqualTo(1_000);
    }

    private HubConnection upAfter(long millis) {
        turn(millis);
        var other = new HubConnection("fra", "west", _ -> this, new TreeMap<>(), congestion);
        other.poll(1, Catalog.EMPTY, false, now());
        requireNonNull(other.dialing().sessionOn(this)).handle(new SessionMessage.Hello("west", 0, 0, 0, false));
        other.poll(1, Catalog.EMPTY, false, now());
        return other;
    }

    private void sendFrames(long buildMillis, long linkMillis, long unreadMillis) {

        for (int number = 0; number < 10; number++) {
            hubConnection.send(frame(number), now());
            turn(buildMillis);
            for (long waited = 0; waited < linkMillis; waited += 50) {
                turn(50);
            }
            time += unreadMillis;
            hubConnection.onDelivered(CHAIN, number + 1, waitAtHub, now());
            turn(0);
        }
    }

    private static Message frame(int number) {
        return new FrameMessage.EncodedFrame(
                CHAIN,
                number,
                FrameMessage.Role.LEAD,
                new FrameMessage.Progress(0, 0, 0, 0, 0, 0),
                Optional.of(ORIGIN),
                new byte[100_000]);
    }

    private void turn(long afterMillis) {
        time += afterMillis;
        hubConnection.poll(1, Catalog.EMPTY, false, now());
    }

    private Now now() {
        return new Now(time, time);
    }

    @Override
    public String peer() {
        return "east";
    }

    @Override
    public void send(byte[] message) {
        sentAt = time;
    }

    @Override
    public void close() {}

    @Override
    public long messageArrivedAt() {
        return time - knownUnreadMillis;
    }

    @Override
    public long heardAt() {
        return time;
    }
}
