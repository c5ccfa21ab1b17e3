package skycube.site.log;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import skycube.cube.CorruptException;
import skycube.cube.Schema;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.RpcClient;
import skycube.wire.SchemaFormat;

/** Asks a site's other nodes with which schema its log began, for a node that has yet to open its own copy of the log. */
public record PeerSchemas(LogConfig.Member self, List<LogConfig.Member> members, NodeTls tls) {
    private static final Duration PAUSE = Duration.ofMillis(200);
    /** The request, and the reply of a node that does not know either. */
    private static final byte[] NOTHING = {};

    /** @param unheard each node that has not replied, with the reason */
    private record Replies(List<Schema> schemas, List<String> unheard) {}

    /** The schemas of those that answer within a few seconds. */
    public List<Schema> ask() {
        return askAll().schemas();
    }

    /**
     * Asks until a node knows, or both have said that they do not, as at a new site. Meanwhile this node tells them the same.
     *
     * @param onWaiting is told after each round which nodes have not replied
     */
    public List<Schema> await(Consumer<List<String>> onWaiting) throws IOException, InterruptedException {
        try (var port = new LogPort(tls, self.name())) {
            port.offer(
                    ConnectionPurpose.CALLS,
                    PeerCall.service((call, _) -> call == PeerCall.SCHEMA
                            ? CompletableFuture.completedFuture(NOTHING)
                            : CompletableFuture.failedFuture(new IOException("the log is not running"))));
            port.open(self.host(), self.port());
            Replies replies = askAll();
            while (replies.schemas().isEmpty() && !replies.unheard().isEmpty()) {
                onWaiting.accept(replies.unheard());
                Thread.sleep(PAUSE);
                replies = askAll();
            }
            port.release();
            return replies.schemas();
        }
    }

    private Replies askAll() {
        var replies = new Replies(new ArrayList<>(), new ArrayList<>());
        members.stream().filter(member -> !member.name().equals(self.name())).forEach(peer -> ask(peer, replies));
        return replies;
    }

    private void ask(LogConfig.Member peer, Replies replies) {
        try (var channel = new RpcClient(peer.dialer(tls))) {
            byte[] reply = channel.call(PeerCall.SCHEMA.ordinal(), NOTHING)
                    .orTimeout(PeerCall.SCHEMA.patienceFor(NOTHING).toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (reply.length > 0) {
                replies.schemas().add(SchemaFormat.decode(reply));
            }
        } catch (CompletionException | CorruptException e) {
            replies.unheard().add(peer.name() + " (" + e.getMessage() + ")");
        }
    }
}
