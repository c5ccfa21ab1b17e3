package skycube.hub.answers.evaluating;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.asks.DecidingGroups;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.model.HeapShare;
import skycube.hub.model.HubCapacity;

/**
 * Bounds the heap that evaluations take. Each makes arrays as long as its window's totals, which unlike those cannot spill to
 * disk. Those under way share a sixth of the heap, and the answers that are kept for readers share a quarter.
 */
public final class EvaluationBudget {
    /** For each row: its places in the order, and the lists of rows that HAVING and LIMIT make. */
    private static final long ROW_BYTES = 48;
    /** For each total or percentile of a group: its two bounds. */
    private static final long SLOT_BYTES = 16;
    /** An evaluation that takes no more than this fraction of the room never waits. */
    private static final int SMALL_DIVISOR = 1_024;

    private static final int NAME_COPIES = 3;
    private static final long FEW_KEY_BYTES = 4_000;

    /** An answer also comes to take more memory without an evaluation, when its window's totals leave memory. */
    private static final long TRIM_MILLIS = 2_000;

    private final long workBytes;
    private final long keptBytes;
    private final long orderBytes;
    private final Map<PendingAnswer, Long> inWork = new HashMap<>();
    private long bytesInWork;

    /** What the answers kept at the last {@link #trim}, and the most that the evaluations since then can have added. */
    private long mostKeptBytes;

    private long trimmedAt = Now.LONG_AGO;

    public EvaluationBudget(HubCapacity capacity) {
        workBytes = HeapShare.EVALUATIONS.of(capacity.heapBytes());
        keptBytes = HeapShare.KEPT_ANSWERS.of(capacity.heapBytes());
        orderBytes = HeapShare.ORDERS.of(capacity.heapBytes());
    }

    /** What the names in one site's orders may take. */
    public long orderBytes() {
        return orderBytes;
    }

    /** About the most that an evaluation of that answer holds. */
    public static long bytesOf(PendingAnswer pending, WindowSnapshot snapshot) {
        SharedPlan sharedPlan = pending.sharedPlan();
        long slotBytes = SLOT_BYTES
                * (sharedPlan.shape().width() + sharedPlan.plan().percentiles().size());
        if (pending.isBundled()) {
            return 0; // It copies a few rows, however many the bundle has.
        }
        long keys = snapshot.keys().size();
        long finalBytes =
                snapshot.isOpen() ? 0 : Math.min(snapshot.keys().keyBytes(), Evaluation.MAX_KEY_BYTES_AT_ONCE);
        if (!sharedPlan.groupsByLocation()) {
            return finalBytes + keys * (slotBytes + ROW_BYTES);
        }
        long panelKeys = keys * sharedPlan.panelsIn(pending.window());
        return finalBytes
                + panelKeys * slotBytes
                + Math.min(panelKeys, snapshot.groupsOfAllSites()) * (slotBytes + ROW_BYTES);
    }

    /** The same for that many groups that are merged from panes. */
    static long bytesOfRows(PendingAnswer pending, long rows) {
        return rows * (SLOT_BYTES * pending.sharedPlan().shape().width() + ROW_BYTES);
    }

    /** What it takes besides for the names that it watches, asks for and lists, if those are long. */
    private static long nameBytesOf(NumberedKeySet keys) {
        return NAME_COPIES * Math.clamp(keys.keyBytes() - ROW_BYTES * keys.size(), 0, DecidingGroups.MOST_NAME_BYTES);
    }

    /** Whether an evaluation of that size can never be made. */
    public boolean isTooLarge(long bytes) {
        return bytes > workBytes;
    }

    /** Whether a window must stop growing now, to stay small enough to evaluate while the sites have yet to hear of that. */
    public boolean isNearlyTooLarge(long bytes) {
        return bytes > workBytes / 2;
    }

    /** Takes the room for an evaluation, if it may begin now. A large one need not wait until all others have ended. */
    boolean reserve(PendingAnswer pending, WindowSnapshot snapshot) {
        long bytes = snapshot.hasTotals() ? bytesOf(pending, snapshot) + nameBytesOf(snapshot.keys()) : 0;
        return reserveBytes(pending, bytes);
    }

    boolean reserveBytes(PendingAnswer pending, long bytes) {
        boolean hasRoom = bytes <= workBytes / SMALL_DIVISOR || bytesInWork <= workBytes / 2;
        if (hasRoom) {
            inWork.put(pending, bytes);
            bytesInWork += bytes;
            mostKeptBytes += bytes;
        }
        return hasRoom;
    }

    /** Takes back the room of the evaluations that have ended. */
    void reclaim() {
        inWork.keySet().removeIf(pending -> !pending.schedule().isEvaluating() || !pending.isOpen());
        bytesInWork = inWork.values().stream().mapToLong(Long::longValue).sum();
    }

    public boolean isTrimDue(Now now) {
        return mostKeptBytes > keptBytes || now.since(trimmedAt) >= TRIM_MILLIS;
    }

    /** Has the pending answers that keep the most forget it until the rest fit. A reader then has an answer made again. */
    public void trim(Collection<SharedPlan> sharedPlans, SyncedWindows ledger, Now now) {
        record Kept(PendingAnswer pending, long bytes) {}
        List<Kept> all = sharedPlans.stream()
                .flatMap(sharedPlan -> sharedPlan.pendingAnswers().values().stream())
                .map(pending -> new Kept(pending, keptBytesOf(pending, ledger)))
                .toList();
        long excess = all.stream().mapToLong(Kept::bytes).sum() - keptBytes;
        if (excess > 0) {
            var largest = all.stream()
                    .sorted(Comparator.comparingLong(kept -> -kept.bytes))
                    .iterator();
            while (excess > 0) {
                Kept next = largest.next();
                excess -= next.bytes;
                next.pending.evict(now);
            }
        }
        reclaim();
        mostKeptBytes = keptBytes + excess + bytesInWork;
        trimmedAt = now.elapsed();
    }

    private static long keptBytesOf(PendingAnswer pending, SyncedWindows ledger) {
        return pending.asks().nameBytes()
                + pending.rankSearches().memoryBytes()
                + pending.answer().keptBytes(kept -> kept.memoryBytes() + ownKeyBytes(kept, pending, ledger));
    }

    /** An answer's keys cost nothing while its window's totals have them too. */
    private static long ownKeyBytes(AnswerVersion shown, PendingAnswer pending, SyncedWindows ledger) {
        return shown.keys()
                .filter(keys -> keys.keyBytes() > FEW_KEY_BYTES && !ledger.sharesKeys(pending.windowId(), keys))
                .map(NumberedKeySet::heapBytes)
                .orElse(0L);
    }
}
