package skycube.site.log.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.FileOperations;
import skycube.wire.LogHistory;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/**
 * The running digest of a site's log, and its value at each seal whose records are kept. It tells two histories apart that
 * share an epoch, as after the machines went back to snapshots of their memory.
 *
 * <p>The digest starts over from each epoch's random id, which stands for all before it. So a node whose checkpoint has no
 * digest needs no migration: it knows the digest from the next epoch on, and so before it can lead. Only {@link #newest} is
 * safe for other threads.
 *
 * <pre>
 * knownFrom running:8 count (timeStep digest)*
 * </pre>
 */
final class LogDigests {
    /** Eleven days of seals, which take 1.4 MB of a checkpoint. */
    private static final int MAX_MARKS = 200_000;
    /** Old marks are dropped so many at a time. */
    private static final int SLACK_MARKS = 100;

    private final LongArrayList times = new LongArrayList();
    private final IntArrayList digests = new IntArrayList();
    /** Every seal from this time on has its mark. It is the greatest long until an epoch has begun. */
    private long knownFrom = Long.MAX_VALUE;

    private long running;
    private volatile SealDigest newest = SealDigest.NONE;

    SealDigest newest() {
        return newest;
    }

    void onEpoch(LogHistory.Epoch epoch) {
        knownFrom = Math.min(knownFrom, epoch.sealedBefore() + 1);
        running = epoch.id();
        mix(epoch.afterPosition());
        mix(epoch.startMillis());
    }

    /** A simulated log has no encoded bytes, so the batch's size and first time count too. */
    void onBatch(Batch batch, byte[] encoded) {
        mix((long) batch.size() << 32 ^ FileOperations.checksum(encoded, 0, encoded.length));
        mix(batch.times()[0]);
    }

    void onSeal(long before, long keptFrom) {
        if (before >= knownFrom) {
            mix(before);
            add(before, (int) (running >>> 32));
            int expired = Math.max(Math.min(firstFrom(keptFrom), times.size() - 1), times.size() - MAX_MARKS);
            if (expired >= SLACK_MARKS) {
                times.removeElements(0, expired);
                digests.removeElements(0, expired);
                knownFrom = times.getLong(0);
            }
        }
    }

    VoteReply.LogRead answer(VoteRequest.ReadLog request) {
        List<SealDigest> found = new ArrayList<>();
        for (long time : request.times()) {
            int index = firstFrom(time);
            if (index < times.size() && times.getLong(index) == time) {
                found.add(new SealDigest(time, digests.getInt(index)));
            }
        }
        return new VoteReply.LogRead(request.id(), knownFrom, new SealDigestHistory(found));
    }

    void write(ByteWriter out) {
        out.varint(knownFrom).fixed(running).varint(times.size());
        for (int i = 0; i < times.size(); i++) {
            out.varint(times.getLong(i) - (i == 0 ? 0 : times.getLong(i - 1))).signed(digests.getInt(i));
        }
    }

    void read(ByteReader in) {
        knownFrom = in.varint();
        running = in.fixed();
        for (int left = in.count(); left > 0; left--) {
            add(newest.sealedBefore() + in.varint(), (int) in.signed());
        }
    }

    private void add(long time, int digest) {
        times.add(time);
        digests.add(digest);
        newest = new SealDigest(time, digest);
    }

    private int firstFrom(long time) {
        int found = Arrays.binarySearch(times.elements(), 0, times.size(), time);
        return found >= 0 ? found : -found - 1;
    }

    private void mix(long value) {
        long mixed = (running ^ value) * 0x9e3779b97f4a7c15L;
        running = (mixed ^ mixed >>> 29) * 0xbf58476d1ce4e5b9L + 1;
    }
}
