package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.Layout;
import skycube.wire.Message.FinalPart;
import skycube.wire.Message.Taken;

final class PeerTest {
    private static final int BYTES = 10;

    private final Connection link = new LiveLink();
    private final Peer peer = new Peer(new Layout(Schema.CDN, List.of("east", "west"), List.of()), "west", _ -> link);
    private Now now = new Now(0, 0);

    @Test
    void aRelayThatFallsBehindIsGivenUpHoweverLittleItCarries() {
        trickleFor(7, 0);

        assertThat(peer.isUp()).isTrue();
        assertThat(peer.relays(now)).isFalse();
    }

    @Test
    void aRelayThatKeepsUpIsKept() {
        trickleFor(7, BYTES);

        assertThat(peer.relays(now)).isTrue();
    }

    private void trickleFor(int seconds, long takenPerSecond) {
        peer.sessionOn(link, Catalog.EMPTY, now);
        for (int second = 1; second <= seconds; second++) {
            peer.offer(new FinalPart(1, new Span(0, 5_000), 0, new byte[BYTES]), BYTES, now);
            now = new Now(1_000L * second, 1_000L * second);
            peer.onTaken(new Taken(takenPerSecond * second, 0), now);
            peer.poll(Catalog.EMPTY, now);
        }
    }

    private final class LiveLink implements Connection {
        @Override
        public String peer() {
            return "east";
        }

        @Override
        public void send(byte[] message) {}

        @Override
        public void close() {}

        @Override
        public long heardAt() {
            return now.elapsed();
        }
    }
}
