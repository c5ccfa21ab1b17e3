package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.wire.SessionMessage.Nodes;

class NodeInfoEndpointTest implements Endpoint {
    private static final Message PULSE = new SessionMessage.Pulse();

    private final List<Message> passedOn = new ArrayList<>();
    private Nodes own = nodes("east", "0.2.0");
    private final NodeInfoEndpoint directory = new NodeInfoEndpoint(this, () -> own, "west"::equals);

    @Test
    void aPeerIsToldOnceAndThenOnlyOfChanges() {
        var west = new Link("west");
        var fra = new Link("fra");
        for (int second = 0; second < 6; second++) {
            own = nodes("east", second < 3 ? "0.2.0" : "0.3.0");
            west.deliver(PULSE, second);
            fra.deliver(PULSE, second);
        }

        assertThat(west.sent).containsExactly(nodes("east", "0.2.0"), nodes("east", "0.3.0"));
        assertThat(fra.sent).isEmpty();
        assertThat(passedOn).hasSize(12);
    }

    @Test
    void theNewestWordOfASiteHoldsForAsLongAsItsConnectionLives() {
        var deposed = new Link("fra");
        var leader = new Link("fra");
        deposed.deliver(nodes("fra-1", "0.2.0"), 0);
        leader.deliver(nodes("fra-2", "0.3.0"), 1);
        assertThat(directory.byPeer()).containsEntry("fra", nodes("fra-2", "0.3.0"));

        directory.onClose(leader, new Now(2_000, 0));
        directory.poll(new Now(21_000, 0));

        assertThat(directory.byPeer()).isEmpty();
        assertThat(passedOn).isEmpty();
    }

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {
        passedOn.add(MessageCodec.decode(message));
    }

    @Override
    public void onClose(Connection connection, Now now) {}

    @Override
    public void poll(Now now) {}

    private static Nodes nodes(String name, String version) {
        return new Nodes(List.of(new NodeInfo(name, version, 8, 1, List.of("4f", "5e"), 99)), List.of("other"));
    }

    private final class Link implements Connection {
        final List<Message> sent = new ArrayList<>();
        private final String peer;
        private long heardAt;

        Link(String peer) {
            this.peer = peer;
        }

        void deliver(Message message, int second) {
            heardAt = 1_000L * second;
            directory.onMessage(this, MessageCodec.encode(message), new Now(heardAt, 0));
            directory.poll(new Now(heardAt, 0));
        }

        @Override
        public String peer() {
            return peer;
        }

        @Override
        public void send(byte[] message) {
            sent.add(MessageCodec.decode(message));
        }

        @Override
        public void close() {}

        @Override
        public long heardAt() {
            return heardAt;
        }
    }
}
