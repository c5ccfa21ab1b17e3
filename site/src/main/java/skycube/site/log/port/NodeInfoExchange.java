package skycube.site.log.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.NodeInfo;
import skycube.wire.SessionMessage.Nodes;

/** Tells the site's other nodes what this one runs with, and asks them the same. */
public final class NodeInfoExchange {
    private static final long PATIENCE_SECONDS = 3;

    private final Supplier<NodeInfo> own;
    private final Map<String, RpcClient> peers = new TreeMap<>();
    private volatile Nodes known;

    public NodeInfoExchange(LogPort port, List<PeerDialer> dialers, Supplier<NodeInfo> own) {
        this.own = own;
        dialers.forEach(dialer -> peers.put(dialer.node(), new RpcClient(dialer, ConnectionPurpose.NODE_INFO)));
        known = alone();
        port.offer(
                ConnectionPurpose.NODE_INFO,
                new RpcServer((_, _) -> CompletableFuture.completedFuture(
                        own.get().write(new ByteWriter()).toArray())));
    }

    /** The result of the last {@link #refresh}. Any thread may ask. */
    public Nodes known() {
        return known;
    }

    /** Only the leader speaks to the hubs, so only it asks. That waits for the others' replies. */
    public void refresh(boolean isLeader) {
        known = isLeader ? askPeers() : alone();
    }

    private Nodes alone() {
        return new Nodes(List.of(own.get()), List.copyOf(peers.keySet()));
    }

    private Nodes askPeers() {
        var answering = new ArrayList<>(List.of(own.get()));
        var silent = new ArrayList<String>();
        peers.forEach((name, channel) -> {
            try {
                answering.add(channel.call(0, new byte[0])
                        .orTimeout(PATIENCE_SECONDS, SECONDS)
                        .thenApply(reply -> NodeInfo.read(new ByteReader(reply)))
                        .join());
            } catch (CompletionException _) {
                silent.add(name);
            }
        });
        return new Nodes(answering, silent);
    }
}
