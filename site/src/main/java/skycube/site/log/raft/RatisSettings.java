package skycube.site.log.raft;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings in which a site's log differs from Ratis's defaults. */
final class RatisSettings {
    static final RaftGroupId GROUP = RaftGroupId.valueOf(UUID.fromString("00000000-0000-4000-8000-000000000001"));

    /** Ratis keeps a buffer of this size, and a request of it for each follower. */
    static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf(RunningRatisServer.MAX_ENTRY_BYTES + 4096);

    /** A follower neither stands nor gives a pre-vote until its leader has been silent for this long. */
    static final long LEAST_ELECTION_MILLIS = 1_000;

    private RatisSettings() {}

    static RaftProperties of(Path folder) {
        var properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
        properties.set(RaftConfigKeys.Rpc.TYPE_KEY, Transport.Type.class.getName());

        setTimes(properties);
        setLog(properties);
        return properties;
    }

    private static void setTimes(RaftProperties properties) {
        Rpc.setTimeoutMin(properties, millis(LEAST_ELECTION_MILLIS));
        Rpc.setTimeoutMax(properties, millis(2_000));

        LeaderElection.setLeaderStepDownWaitTime(properties, millis(2_000));

        // By default a server that was paused for a minute closes itself, and leaves the process running.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, DAYS));
        // Retries are told apart by the replicated state, so Ratis need not keep replies.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(5_000));
    }

    private static void setLog(RaftProperties properties) {
        // With this on, a follower would take requests while it still syncs the last. They would wait outside the log,
        // where votes do not see them, and that lost batches with receipts. Never turn it on: ConfirmationGuard orders
        // the requests. At 200,000 records a second it gained nothing that showed
        // (journal/bugs/0.1.0/receipt-after-vote.md).
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, MAX_ENTRY);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY.getSize() + 8));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        Log.setSegmentCacheNumMax(properties, 1);
        // With the default of 4 MB, twelve times as many bytes reached the disk: see journal/decisions/site-log.md.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("4KB"));
        // More than is ever admitted. At this limit Ratis would wait with its log locked, and so hide a stalled disk.
        Log.setQueueByteLimit(properties, SizeInBytes.valueOf("1GB"));
        Log.setPurgeGap(properties, 1);
        // With this on, a restarted node would know its commit index without a leader; that gain was not measured. It
        // is off because an entry for each advance of that index would double their number, and Ratis costs by the
        // entry (journal/decisions/site-log.md). Turn it on only if nodes are ever to serve before they have heard a
        // leader.
        Log.setLogMetadataEnabled(properties, false);
        // With this on, the leader would push its snapshot to a follower that is too far behind; no gain was measured.
        // It is off because such a follower, once told, pulls and verifies just the files that it lacks
        // (journal/bugs/0.1.0/replaced-disks-lose-segment.md). Turn it on only if record files become part of Ratis's
        // snapshots.
        Log.Appender.setInstallSnapshotEnabled(properties, false);
        // Admission is bounded before Ratis, by the size of the heap.
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, MILLISECONDS);
    }
}
