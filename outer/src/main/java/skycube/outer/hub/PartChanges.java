package skycube.outer.hub;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;

/**
 * Notes which windows of one part have changed, and at which version of its {@link SourceChanges}. Windows are known by their ends. The hub's
 * thread writes it, and any thread may read it.
 */
final class PartChanges implements AnswerFollower {
    /** The part stays watched for this long after its changes were last asked for, and for two slides of whoever asked. */
    private static final long IDLE_MILLIS = 120_000;

    /** @param answer a digest of it. A parked window is shown again whenever it is read, which is no change */
    private record Change(long answer, long version) {}

    private final AtomicLong version;
    private final LongSupplier wallMillis;
    private final long length;
    private final long followedSince;
    private final NavigableMap<Long, Change> changes = new TreeMap<>();

    /** The version of the newest change that has been dropped, since its window is settled. */
    private long dropped;

    private long newest;
    private volatile long until = Long.MAX_VALUE;
    private volatile long settledBefore = Long.MIN_VALUE;
    private volatile long newestCopiedEnd = Long.MIN_VALUE;
    private volatile long wantedUntil;
    private volatile boolean isOver;

    PartChanges(long length, AtomicLong version, LongSupplier wallMillis) {
        this.length = length;
        this.version = version;
        this.wallMillis = wallMillis;
        followedSince = version.incrementAndGet();
    }

    /** @param periodEnd the part has no window that starts then or later */
    void onWanted(long slideMillis, long periodEnd) {
        until = periodEnd;
        wantedUntil = Math.max(wantedUntil, wallMillis.getAsLong() + IDLE_MILLIS + 2 * slideMillis);
    }

    /** A hub that discards finals disconnects its followers, so no final that was read before can be trusted. */
    boolean wasFollowedAt(long seen) {
        return followedSince <= seen && !isOver;
    }

    /** The end of the oldest window, of those that end then or later, which may have changed since that version. It is the greatest long if none has. */
    synchronized long oldestChangeSince(long seen, long firstEnd) {
        if (!wasFollowedAt(seen) || (dropped > seen && firstEnd < settledBefore + length)) {
            return firstEnd;
        }
        return newest <= seen
                ? Long.MAX_VALUE
                : changes.tailMap(firstEnd, true).entrySet().stream()
                        .filter(change -> change.getValue().version() > seen)
                        .mapToLong(Map.Entry::getKey)
                        .findFirst()
                        .orElse(Long.MAX_VALUE);
    }

    /** The windows that end before this time are final, or never will be. */
    long unsettledEnd() {
        return settledBefore >= until ? Long.MAX_VALUE : settledBefore + length;
    }

    long newestCopiedEnd() {
        return newestCopiedEnd;
    }

    @Override
    public synchronized void onAnswer(Answer answer) {
        long digest = Digest.of(answer.revision() + answer.missing() + answer.isFinal() + answer.exact())
                + answer.sites().hashCode();
        if (!(changes.get(answer.window().end()) instanceof Change last) || last.answer() != digest) {
            newest = version.incrementAndGet();
            changes.put(answer.window().end(), new Change(digest, newest));
        }
    }

    /** The newest settled windows are kept a little longer, so that their finals do not count as changes of all older ones. */
    @Override
    public synchronized void onSettled(long before) {
        Map<Long, Change> old =
                changes.headMap(settledBefore == Long.MIN_VALUE ? settledBefore : settledBefore + length - IDLE_MILLIS);
        dropped = old.values().stream().mapToLong(Change::version).reduce(dropped, Math::max);
        old.clear();
        settledBefore = before;
    }

    @Override
    public void onCopied(Span window) {
        newestCopiedEnd = Math.max(newestCopiedEnd, window.end());
    }

    @Override
    public boolean needsEveryPosition() {
        return false;
    }

    @Override
    public void onEnd() {
        isOver = true;
    }

    @Override
    public void onDisconnect() {
        onEnd();
    }

    @Override
    public boolean isOpen() {
        isOver |= wallMillis.getAsLong() > wantedUntil;
        return !isOver;
    }
}
