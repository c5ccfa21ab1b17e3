package skycube.site.log;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import skycube.cube.Schema;
import skycube.site.log.port.CallChannel;
import skycube.site.log.port.NodeTls;
import skycube.wire.SchemaFormat;

/** Asks a site's other nodes with which schema its log began, for a node that has yet to open its own copy of the log. */
public final class PeerSchemas {
    private PeerSchemas() {}

    /** The replies of those that answer within a few seconds. */
    public static List<Schema> ask(List<LogConfig.Member> peers, NodeTls tls) {
        List<CompletableFuture<Optional<Schema>>> replies = peers.stream()
                .map(peer -> ask(new CallChannel(peer.dialer(tls))))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    private static CompletableFuture<Optional<Schema>> ask(CallChannel peer) {
        byte[] request = new byte[0];
        return peer.call(PeerCall.SCHEMA.ordinal(), request)
                .orTimeout(PeerCall.SCHEMA.patienceFor(request).toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(reply -> Optional.of(SchemaFormat.decode(reply)))
                .exceptionally(_ -> Optional.empty())
                .whenComplete((_, _) -> peer.close());
    }
}
