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
import skycube.wire.Moment;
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
    private long doubtAtHub;
    private long unreadMillis;
    private long flushedAt;
    private long heardBytes = 1_000_000;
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

    @Test
    void theTimeForWhichTheHubStoodStillIsNotTheLinks() {
        doubtAtHub = 2_000;
        sendFrames(0, 2_000, 0);

        assertThat(congestion.bytesPerSecond()).isGreaterThanOrEqualTo(firstRate);
    }

    @Test
    void aFrameThatHasArrivedNeitherTakesRoomNorLowersTheRateHoweverLongTheHubKeepsIt() {
        hubConnection.send(frame(0), now());
        turn(100);
        confirm(1, 0);
        turn(20_000);

        assertThat(congestion.hasRoom()).isTrue();
        assertThat(congestion.bytesPerSecond()).isGreaterThanOrEqualTo(firstRate);
        assertThat(hubConnection.isStalled(now())).isFalse();
        assertThat(hubConnection.heldMillis(now())).isEqualTo(20_000);

        hubConnection.onAck(new FrameMessage.Ack(CHAIN, 1, false, 20_000), messageArrival());
        assertThat(hubConnection.heldMillis(now())).isZero();
    }

    @Test
    void aReceiptThatWaitsBehindTheHubsOrdersDoesNotMakeTheWaySeemSlowerThanThose() {
        hubConnection.send(frame(0), now());
        turn(50);
        heardBytes += 300_000;
        turn(3_950);

        assertThat(hubConnection.isStalled(now())).isTrue();
        assertThat(hubConnection.rateNotReached(now())).isEqualTo(100_000);
    }

    @Test
    void withoutReceiptsAnAcknowledgementGivesTheRoomBack() {
        hubConnection.send(frame(0), now());
        turn(3_000);
        assertThat(congestion.hasRoom()).isFalse();

        hubConnection.onAck(new FrameMessage.Ack(CHAIN, 1, false, 2_900), messageArrival());

        assertThat(congestion.hasRoom()).isTrue();
        assertThat(congestion.roundTripMillis()).isEqualTo(100);
    }

    @ParameterizedTest(
            name = "the hub owns up to {0} ms, is in doubt about {1} ms, and its word lies unread for {2} ms")
    @CsvSource({"7900, 0, 0", "7000, 900, 0", "7900, 0, 5000"})
    void aRateThatFellWhileAReceiptWasOverdueComesBack(long waitedMillis, long doubtMillis, long unread) {
        hubConnection.send(frame(0), now());
        for (int turn = 0; turn < 160; turn++) {
            turn(50);
        }
        assertThat(congestion.bytesPerSecond()).isLessThan(firstRate / 10);

        time += unread;
        unreadMillis = unread;
        doubtAtHub = doubtMillis;
        confirm(1, waitedMillis);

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
            confirm(number + 1, 95);
            confirm(number + 2, 45);
        }

        assertThat(congestion.bytesPerSecond()).isEqualTo(firstRate);
    }

    @Test
    void aFrameThatLeftEarlyInALongTurnDoesNotShortenTheRoundTrip() {
        long roundTripMillis = congestion.roundTripMillis();
        hubConnection.send(frame(0), now());
        turn(1_000);
        turn(50);

        confirm(1, 1_050 - roundTripMillis);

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
            hubConnection.onAck(new FrameMessage.Ack(CHAIN, 10, false), messageArrival());
        }

        assertThat(congestion.bytesPerSecond()).isEqualTo(rate);
        assertThat(congestion.hasRoom()).isFalse();
        turn(600_000 * 1_000L / rate);
        confirm(15, 0);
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

    private void sendFrames(long buildMillis, long linkMillis, long unread) {

        for (int number = 0; number < 10; number++) {
            hubConnection.send(frame(number), now());
            flushedAt = time + buildMillis;
            turn(buildMillis);
            for (long waited = 0; waited < linkMillis; waited += 50) {
                turn(50);
            }
            time += unread;
            unreadMillis = unread;
            confirm(number + 1, waitAtHub);
            turn(0);
        }
    }

    private void confirm(long count, long waitedMillis) {
        hubConnection.onReceipt(
                requireNonNull(hubConnection.session()),
                new SessionMessage.Arrived(count, List.of(new SessionMessage.Wait(waitedMillis, doubtAtHub))));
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
    public Moment messageArrival() {
        return Moment.exactly(time - unreadMillis);
    }

    @Override
    public long heardBytes() {
        return heardBytes;
    }

    @Override
    public long flushedAt() {
        return flushedAt;
    }

    @Override
    public long heardAt() {
        return time;
    }
}
