package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.hub.model.HubThread;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.Store;
import skycube.wire.FrameChainId;

/**
 * The only way to read the sites' totals. It shows nothing that a crash could undo, since every read first waits until the
 * last {@link Commit} is synced. Workers may read while the hub's thread waits for them.
 */
public final class SyncedWindows {
    private final WindowCache cache;
    private final CoverageTable coverage;
    private final WindowTotalsBudget budget;
    private final SiteNumbers siteNumbers;
    private final HubThread thread;
    private final long maxCopyBytes;

    private final AtomicReference<Commit> last;
    private final boolean waitsForSync;

    SyncedWindows(
            WindowCache cache,
            CoverageTable coverage,
            WindowTotalsBudget budget,
            SiteNumbers siteNumbers,
            HubThread thread,
            long maxCopyBytes,
            Commit initial) {
        this.cache = cache;
        this.coverage = coverage;
        this.budget = budget;
        this.siteNumbers = siteNumbers;
        this.thread = thread;
        this.maxCopyBytes = maxCopyBytes;
        last = new AtomicReference<>(initial);
        waitsForSync = true;
    }

    private SyncedWindows(SyncedWindows waiting) {
        cache = waiting.cache;
        coverage = waiting.coverage;
        budget = waiting.budget;
        siteNumbers = waiting.siteNumbers;
        thread = waiting.thread;
        maxCopyBytes = waiting.maxCopyBytes;
        last = waiting.last;
        waitsForSync = false;
    }

    /**
     * The same totals, for work that goes on while they are being synced. It waits only for a window that it must read from the disk.
     * Whoever uses it must call {@link #awaitSync} before a reader is given anything that was made from them.
     */
    public SyncedWindows aheadOfSync() {
        return new SyncedWindows(this);
    }

    public void awaitSync() {
        var _ = lastCommit().sync();
    }

    /** That store for the hub's other parts, whose writes must not overtake a commit that is being synced in the background. */
    public Store behindCommits(Store store) {
        return new OrderedStore(store, () -> lastCommit().syncIfApplied());
    }

    /** The numbers by which all parts of the hub know the sites. */
    public SiteNumbers siteNumbers() {
        return siteNumbers;
    }

    /** Reads the window from the disk if it is not in memory. */
    public WindowSnapshot snapshotOf(WindowId id) {
        return snapshot(id, find(id));
    }

    /** The same, but totals of another shape count as none. A site may have lied about a view before the hub knew it. */
    public WindowSnapshot snapshotOf(WindowId id, ViewShape shape) {
        return snapshot(
                id, find(id) instanceof WindowTotals totals && totals.shape().equals(shape) ? totals : null);
    }

    /** Empty if a snapshot would have no totals, or would have to read the disk. */
    public Optional<WindowSnapshot> ifInMemory(WindowId id) {
        return isInMemory(id) ? Optional.of(snapshotOf(id)) : Optional.empty();
    }

    public boolean isInMemory(WindowId id) {
        return synced().isInMemory(id);
    }

    /** Whether those keys, or a snapshot of them, belong to that window as it is in memory. */
    public boolean sharesKeys(WindowId id, NumberedKeySet keys) {
        return synced().ifInMemory(id)
                .filter(totals -> totals.keys().lineage() == keys.lineage())
                .isPresent();
    }

    /** As {@link WindowSnapshot#isFollowed}, without reading the window from the disk. */
    public boolean isFollowed(String site, FrameChainId chain, WindowId id) {
        return snapshot(id, null).isFollowed(site, chain);
    }

    /**
     * Whether a failure has cost that window totals which answers may have shown. It fills again as the sites repeat the
     * window, but only a final answer is sure not to regress from those.
     */
    public boolean hasLostTotals(WindowId id) {
        return synced().hasLostTotals(id);
    }

    /**
     * One site's totals, for the other hub to {@linkplain WindowStore#learnFrom learn from}. Empty if there are none, or if
     * they are too large for any evaluation, so that no reader can have seen them.
     */
    public Optional<OutgoingSiteTotals> copyOf(WindowId id, String site) {
        return Optional.ofNullable(find(id)).flatMap(totals -> totals.copyOf(site, maxCopyBytes));
    }

    /** The windows that have, or are bound to get, more groups than one may hold. */
    public Set<WindowId> full() {
        return budget.full();
    }

    /** Has the sites told to send no more small groups of that window. It changes no totals. */
    public void markFull(WindowId id) {
        thread.check();
        budget.markFull(id);
    }

    /** The totals are about to change, so all snapshots become outdated. Only one write may be under way at a time. */
    void onChanging(Commit next) {
        thread.check();
        awaitSync();
        last.set(next);
    }

    boolean isCurrent(Commit commit) {
        return commit == last.get();
    }

    private WindowSnapshot snapshot(WindowId id, @Nullable WindowTotals totals) {
        boolean wasCleared = synced().wasCleared(id);
        return new WindowSnapshot(
                this, lastCommit(), id.window(), totals, coverage, coverage.of(id.view()), wasCleared);
    }

    private WindowCache synced() {
        if (waitsForSync) {
            awaitSync();
        }
        return cache;
    }

    private @Nullable WindowTotals find(WindowId id) {
        return synced().find(id, this::awaitSync);
    }

    private Commit lastCommit() {
        return requireNonNull(last.get());
    }
}
