package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.JudgedWindows;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.CopyMessage;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.Fleet;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.SessionMessage;

final class PeerHubTest {
    private static final int BYTES = 10;

    private final Connection link = new LiveLink();
    private final PeerHub peer =
            new PeerHub(new ClusterLayout(Schema.CDN, List.of("east", "west"), List.of()), "west", _ -> link);
    private Now now = new Now(0, 0);

    @Test
    void aRelayThatFallsBehindIsGivenUpHoweverLittleItCarries() {
        trickleFor(7, 0);

        assertThat(peer.isUp()).isTrue();
        assertThat(peer.relays(now)).isFalse();
    }

    @Test
    void framesThatWaitForTheOtherHubLeaveRoomForOnePieceOfACopy() {
        peer.sessionOn(link, Catalog.EMPTY, now);
        peer.offer(new SessionMessage.Pulse(), 200_000, now);
        assertThat(peer.hasSpareRoom()).isTrue();

        peer.offer(new CopyMessage.FinalPart(1, new Span(0, 5_000), 1, 0, true, new byte[BYTES]), BYTES, now);
        assertThat(peer.hasSpareRoom()).isFalse();

        peer.offer(new SessionMessage.Pulse(), 300_000, now);
        peer.onTaken(new Taken(200_000 + BYTES, 0));
        assertThat(peer.hasSpareRoom()).isTrue();
    }

    @Test
    void aRelayThatKeepsUpIsKept() {
        trickleFor(7, BYTES);

        assertThat(peer.relays(now)).isTrue();
    }

    @Test
    void aSecondProcessOfTheOtherHubIsToldToStopAndTakesNoPart() {
        var first = new LiveLink();
        var second = new LiveLink();
        peer.sessionOn(first, Catalog.EMPTY, now);
        peer.sessionOn(second, Catalog.EMPTY, now);

        assertThat(first.sent.getLast()).isInstanceOf(CatalogMessage.ChangesWanted.class);
        var reply = new CatalogMessage.ChangesSent(((CatalogMessage.ChangesWanted) first.sent.getLast()).request());
        peer.checkForDuplicate(first, reply, now);

        assertThat(second.sent.getLast()).isInstanceOf(SessionMessage.Refused.class);
        assertThat(peer.isUp()).isFalse();
        assertThat(peer.checkForDuplicate(second, new SessionMessage.Pulse(), now))
                .isTrue();
    }

    @Test
    void aRestartedHubIsNotTakenForASecondProcessThoughMessagesOfItsLastRunStillArrive() {
        var before = new LiveLink();
        var after = new LiveLink();
        peer.sessionOn(before, Catalog.EMPTY, now);
        peer.sessionOn(after, Catalog.EMPTY, now);

        assertThat(peer.checkForDuplicate(before, new CatalogMessage.ChangesSent(1), now))
                .isTrue();

        assertThat(peer.session().connection()).isSameAs(after);
        assertThat(after.sent).noneMatch(SessionMessage.Refused.class::isInstance);
    }

    @Test
    void nothingIsAgreedWithAProcessWhileTheOneThatItDisplacedMayStillReply() {
        var running = new LiveLink();
        var resumed = new LiveLink();
        peer.sessionOn(running, Catalog.EMPTY, now);
        peer.sessionOn(resumed, Catalog.EMPTY, now);
        assertThat(peer.checkedSession()).isNull();

        peer.onClose(running, now);

        assertThat(peer.checkedSession().connection()).isSameAs(resumed);
    }

    @Test
    void aSecondProcessOfTheHubThatIsDialedIsToldToStopOnceTheFirstHasReplied() {
        PeerHub dialer = dialerWithSession();
        var second = new LiveLink();

        dialer.onCallWithoutSession(second, 7, now);
        dialer.session().handle(new CatalogMessage.ChangesSent(6));
        dialer.poll(Catalog.EMPTY, now);
        assertThat(second.sent).as("a dead process can have sent that reply").isEmpty();

        dialer.session().handle(new CatalogMessage.ChangesSent(7));
        dialer.poll(Catalog.EMPTY, now);
        assertThatThrownBy(() -> DuplicateHubCheck.stopIfRefused("east", second.sent.getLast()))
                .hasMessageContaining("another process");
        assertThat(dialer.isUp()).isTrue();
    }

    @Test
    void aCallerThatHasHungUpSinceItGotTheSessionIsNotTakenForASecondProcess() {
        PeerHub dialer = dialerWithSession();
        var call = new LiveLink();

        dialer.onCallWithoutSession(call, 7, now);
        dialer.onClose(call, now);
        dialer.session().handle(new CatalogMessage.ChangesSent(7));
        dialer.poll(Catalog.EMPTY, now);

        assertThat(call.sent).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"9, 0", "10, 1"})
    void theJudgedWindowsAreSentOnlyOnceTheFleetHasFormat10AndOnlyUpToTheOtherHubsReturn(int format, int messages) {
        var file = new ClusterLayout(Schema.CDN, List.of("east", "west"), List.of());
        Fleet draft = Fleet.draft(file, 60_000);
        peer.onFleet(
                new Fleet(
                        draft.version(),
                        draft.foundedAt(),
                        draft.schema(),
                        draft.hubs(),
                        draft.sites(),
                        draft.finalsMillis(),
                        draft.history(),
                        draft.voting(),
                        format),
                now);
        var session = new LiveLink();
        peer.sessionOn(session, Catalog.EMPTY, now);
        peer.uptimeExchange().onMessage(new PeerMessage.PresentSince(7_000));

        for (long before : List.of(10_000L, 20_000L)) {
            peer.uptimeExchange().judgedWindows().setOwn(Map.of(1L, new JudgedWindows(before, before, List.of())));
            peer.poll(Catalog.EMPTY, now);
        }

        assertThat(session.sent)
                .filteredOn(PeerMessage.WindowsJudged.class::isInstance)
                .hasSize(messages);
    }

    private PeerHub dialerWithSession() {
        var file = new ClusterLayout(Schema.CDN, List.of("central", "east"), List.of());
        var dialer = new PeerHub(file, "central", _ -> link);
        dialer.onFleet(Fleet.draft(file, 60_000), now);
        dialer.poll(Catalog.EMPTY, now);
        dialer.sessionOn(link, Catalog.EMPTY, now)
                .handle(new SessionMessage.Hello("east", 0, Catalog.EMPTY.digest(), 0, false));
        dialer.refresh();
        return dialer;
    }

    private void trickleFor(int seconds, long takenPerSecond) {
        peer.sessionOn(link, Catalog.EMPTY, now);
        for (int second = 1; second <= seconds; second++) {
            peer.offer(new FinalPart(1, new Span(0, 5_000), 0, 0, true, new byte[BYTES]), BYTES, now);
            now = new Now(1_000L * second, 1_000L * second);
            peer.onTaken(new Taken(takenPerSecond * second, 0));
            peer.poll(Catalog.EMPTY, now);
        }
    }

    private final class LiveLink implements Connection {
        final List<Message> sent = new ArrayList<>();

        @Override
        public String peer() {
            return "east";
        }

        @Override
        public void send(byte[] message) {
            sent.add(MessageCodec.decode(message));
        }

        @Override
        public void close() {}

        @Override
        public long heardAt() {
            return now.elapsed();
        }
    }
}
