package skycube.site.log;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skycube.site.ingest.UnsequencedRequestOutcomes;
import skycube.site.log.port.RpcServer;

/** What the nodes of a site ask of each other besides Raft: calls of plain bytes, whose kind is the ordinal. */
enum PeerCall {
    /** A {@link StatusRequest}, for a {@link NodeStatus}. */
    STATUS(_ -> Duration.ofSeconds(1)),
    /** A command, for its outcome. */
    FORWARD(BatchAdmissionControl::patience),
    /** An offset, for a chunk of the checkpoint. */
    CHECKPOINT(_ -> Duration.ofSeconds(5)),
    /** A segment's name and an offset, for a chunk of it. */
    SEGMENT(_ -> Duration.ofSeconds(10)),

    /** A slice, the number of one of its pane files and an offset, for a chunk of that. */
    PANE(_ -> Duration.ofSeconds(2)),
    /** The start and end of a minute or an hour, and an offset, for a chunk of its file of the roll-up. */
    ROLL_UP(_ -> Duration.ofSeconds(10)),
    /** Settings, which the leader is to commit. Unlike a batch, they are taken while a disk is full. */
    CONFIGURE(_ -> Duration.ofSeconds(5)),
    /** The id of an attempt that the node took and a syntax, for whether it had that and has ended without a 200. The reply waits for that end. */
    ATTEMPT(_ -> UnsequencedRequestOutcomes.PATIENCE),
    /** Nothing, for a {@link ReadIndex.Report}. */
    READ_INDEX(_ -> Duration.ofSeconds(1)),
    /** Nothing, for the schema with which the site's log began. */
    SCHEMA(_ -> Duration.ofSeconds(3)),
    /** A request and its reply, as for a {@link skycube.site.ScanPeer}. */
    SCAN(_ -> Duration.ofSeconds(30));

    /** Each lane has a connection of its own, so that a status never waits behind a large batch or a slow disk. */
    enum Lane {
        CONTROL,
        BATCHES,
        PANES,
        FILES,
        SCANS
    }

    /** The serving side. */
    interface Handler {
        CompletableFuture<byte[]> handle(PeerCall call, byte[] request) throws IOException;
    }

    private final Function<byte[], Duration> patience;

    PeerCall(Function<byte[], Duration> patience) {
        this.patience = patience;
    }

    static RpcServer service(Handler handler) {
        return new RpcServer((kind, request) -> handler.handle(values()[kind], request));
    }

    Duration patienceFor(byte[] request) {
        return patience.apply(request);
    }

    Lane lane() {
        return switch (this) {
            case STATUS, CONFIGURE, ATTEMPT, READ_INDEX, SCHEMA -> Lane.CONTROL;
            case FORWARD -> Lane.BATCHES;
            case SCAN -> Lane.SCANS;
            case PANE -> Lane.PANES;
            case CHECKPOINT, SEGMENT, ROLL_UP -> Lane.FILES;
        };
    }
}
