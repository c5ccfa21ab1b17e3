package skycube.site.log;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.FileOperations;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.site.RollUpCopySource;
import skycube.site.ScanPeer;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.store.SegmentRepairer;
import skycube.wire.SchemaFormat;

/** Answers the other nodes' {@link PeerCall}s. Safe for any thread. */
record PeerService(
        LogComponents parts, DiskHealthTracker diskHealth, CommandRouter commands, long fieldsDigest, ScanPeer scans) {
    CompletableFuture<byte[]> serve(PeerCall call, byte[] request) throws IOException {
        var in = new ByteReader(request);
        return switch (call) {
            case STATUS ->
                CompletableFuture.completedFuture(status(StatusRequest.read(in)).encode());
            case FORWARD -> commands.proposeForwarded(request);
            case CHECKPOINT ->
                CompletableFuture.completedFuture(
                        FileOperations.read(parts.config.checkpointFile(), in.varint(), SegmentRepairer.CHUNK_BYTES));
            case SEGMENT ->
                CompletableFuture.completedFuture(FileOperations.read(
                        parts.segments.file(in.varint()), in.varint(), SegmentRepairer.CHUNK_BYTES));
            case PANE ->
                CompletableFuture.completedFuture(
                        parts.config.panes().readPane(in.varint(), in.below(Integer.MAX_VALUE), in.varint()));
            case ROLL_UP ->
                CompletableFuture.completedFuture(parts.config
                        .rollUp()
                        .readRollUp(
                                RollUpCopySource.Family.values()[in.below(RollUpCopySource.Family.values().length)],
                                new Span(in.varint(), in.varint()),
                                in.varint()));
            case CONFIGURE -> commands.proposeSettings(SiteSettings.read(in));
            case ATTEMPT ->
                parts.attempts
                        .hasFailedHere(in.fixed(), in.fixed())
                        .thenApply(failed -> new ByteWriter().flag(failed).toArray());
            case SCAN -> scans.scan(request);
            case SCHEMA -> CompletableFuture.completedFuture(SchemaFormat.encode(parts.config.schema()));
            case READ_INDEX -> readIndexReport().thenApply(ReadIndex.Report::encode);
        };
    }

    /** A node that has not joined may be on an old disk, and so may have forgotten a vote. */
    CompletableFuture<ReadIndex.Report> readIndexReport() {
        if (!(parts.supervisor.raft().orElse(null) instanceof RunningRatisServer raft)
                || !parts.incarnationCheck.hasJoined()) {
            return CompletableFuture.failedFuture(new IOException("this node takes no part in the log"));
        }
        OptionalLong leading = raft.leadingTerm();
        return CompletableFuture.completedFuture(new ReadIndex.Report(
                leading.orElseGet(raft::term),
                leading.isPresent(),
                parts.replica.summary().position()));
    }

    private NodeStatus status(StatusRequest caller) throws IOException {
        RunningRatisServer raft = parts.supervisor.raft().orElseThrow(() -> new IOException("the log is not running"));
        NodeIdentityStatus identityStatus = parts.incarnationCheck.answer(caller, parts.replica.summary());
        boolean leads = raft.leadingTerm().isPresent();
        Now now = parts.environment.now();
        return new NodeStatus(
                fieldsDigest,
                now.wall(),
                parts.arrivals.unsettledMillis(now),
                parts.config.rolledUpBefore().getAsLong(),
                parts.config.retainedBefore().getAsLong(),
                raft.mark(),
                parts.replica.summary().applied(),
                leads,
                diskHealth.isDiskFull(),
                parts.copies.isCopy(),
                parts.store.keptFrom(),
                identityStatus,
                diskHealth.refuses(),
                diskHealth.isDiskSlow(),
                parts.copies.origin(),
                parts.store.horizon().retainedFrom());
    }
}
