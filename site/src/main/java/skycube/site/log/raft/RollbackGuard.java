package skycube.site.log.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from breaking the promises that it made to Raft before a restart, even if its disk has lost them.
 *
 * <p>Raft is safe because a node never votes twice in a term, never follows a leader older than a term it has seen, and
 * never votes for a log that lacks what it has acknowledged. An old, empty or damaged disk breaks all three, and an old
 * one looks just like a current one. So a node trusts no disk. It takes no part until it has a <i>floor</i>, a mark at
 * least as high as any that it ever showed to others, and then acts as if it still had that term and that log.
 *
 * <p>The floor comes from the {@link SharedMemoryMark}, if the machine stayed up and a peer confirms it. Otherwise it is the highest mark of all three
 * nodes: each vote went to a node that has its term, and each acknowledged entry came from a node that has it or a
 * better one.
 *
 * <p>Safe for any thread.
 */
public final class RollbackGuard {
    private final SharedMemoryMark memoryMark;
    private final BooleanSupplier hasAllRecords;
    private volatile @Nullable ProgressMark floor;
    private volatile boolean isAside;
    private volatile boolean isStalled;
    private ProgressMark shown = ProgressMark.NONE;

    /** @param hasAllRecords while it is false, the node follows a leader but has no part in elections or commits */
    public RollbackGuard(SharedMemoryMark memoryMark, BooleanSupplier hasAllRecords) {
        this.memoryMark = memoryMark;
        this.hasAllRecords = hasAllRecords;
    }

    public Optional<ProgressMark> floor() {
        return Optional.ofNullable(floor);
    }

    /** Call it whenever Ratis is about to read the disk anew. */
    public synchronized void beforeStart() throws IOException {
        Optional<ProgressMark> known = floor == null ? memoryMark.recall() : Optional.of(shown);
        if (known.isPresent()) {
            setFloor(known.get());
        }
    }

    public synchronized void setFloor(ProgressMark newFloor) throws IOException {
        memoryMark.begin(newFloor);
        shown = newFloor;
        floor = newFloor;
    }

    /** Keeps the promises that are already known, too. */
    public synchronized void raiseFloor(ProgressMark least) throws IOException {
        setFloor(shown.max(least));
    }

    /** A node that has stepped aside neither follows, votes nor leads. */
    public void setAside(boolean aside) {
        isAside = aside;
    }

    /** A node also steps aside for as long as its disk does not finish a sync. */
    public void setStalled(boolean stalled) {
        isStalled = stalled;
    }

    public boolean isStalled() {
        return isStalled;
    }

    public boolean isAside() {
        return isAside || isStalled;
    }

    /** Call it before anything leaves the node that relies on this mark. */
    synchronized void willShow(ProgressMark mark) {
        ProgressMark raised = shown.max(mark);
        if (floor != null && !raised.equals(shown)) {
            memoryMark.write(raised);
            shown = raised;
        }
    }

    boolean hasAllRecords() {
        return hasAllRecords.getAsBoolean();
    }

    boolean admitsLeader(long term) {
        ProgressMark known = floor;
        return known != null && !isAside() && term >= known.term();
    }

    /** The same for this node's own candidacy as for another's. A pre-vote promises nothing, so any term will do. */
    boolean admitsCandidate(long term, EntryId last, boolean isPreVote) {
        ProgressMark known = floor;
        return known != null
                && !isAside()
                && last.reaches(known.last())
                && (isPreVote || term > known.term())
                && hasAllRecords();
    }
}
