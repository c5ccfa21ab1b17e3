package skycube.site.views;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Column;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.LostRecordsException;
import skycube.site.RetentionHorizon;

/**
 * Brings this node's roll-up files into line with the log's {@link RetentionHorizon}. It deletes those that have expired, finds
 * those that are damaged, erases dimensions from them, and gets the files that are lacking.
 * The leader makes each new file and the followers copy it.
 * One thread at a time calls {@link #tend}; any may call the other methods.
 */
final class RollUpKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RollUpKeeper.class);

    /** A follower makes files itself once the leader has given it none while this much time was sealed. */
    static final long PATIENCE_MILLIS = 60_000;

    /** Files that were given up are asked for again this often, since an operator may restore them. */
    static final long ASK_AGAIN_MILLIS = 600_000;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    /**
     * @param heldBefore records before this time are in this node's files, apart from the missing and the given-up ones
     * @param missing files whose records have expired, and that a node out of reach may have
     */
    private record Holdings(long heldBefore, int missing) {}

    private final RollUpFiles files;
    private final RollUpScrubber scrubber;
    private final RollUpInventory inventory;
    private final Supplier<CommittedRecords> records;
    private final BooleanSupplier isFollower;
    private volatile Holdings holdings = new Holdings(0, 0);
    private volatile boolean isBehind;
    private volatile RetentionHorizon tended = RetentionHorizon.NONE;
    private long waitingSince = NOT_WAITING;
    private List<Column.Field> scrubbedDimensions = List.of();
    private long askedAgainAt;
    private boolean hasFailed;

    RollUpKeeper(RollUpFiles files, Supplier<CommittedRecords> records, BooleanSupplier isFollower) {
        this.files = files;
        this.scrubber = new RollUpScrubber(files.durable());
        this.inventory =
                new RollUpInventory(files.durable().panes(), files.durable().givenUp());
        this.records = records;
        this.isFollower = isFollower;
    }

    /** Records from this time on are not in this node's roll-up yet. */
    long heldBefore() {
        return holdings.heldBefore;
    }

    /** Whether the last round left a file to be got. */
    boolean isBehind() {
        return isBehind;
    }

    /** Whether the log has moved the horizon since the last round, which it does without a seal while disks are full. */
    boolean hasHorizonMoved() {
        return !tended.equals(RetentionHorizon.NONE)
                && !tended.equals(records.get().horizon());
    }

    /** Says why the site could not yet rely on this node's copy, if it could not. */
    Optional<String> obstacle() {
        Holdings now = holdings;
        RetentionHorizon horizon = records.get().horizon();
        if (Math.max(now.heldBefore, horizon.rollUpFrom()) < horizon.recordsFrom()) {
            return Optional.of("checking the long-term roll-up, and copying it from the other nodes if need be");
        }
        return now.missing == 0
                ? Optional.empty()
                : Optional.of("checking the long-term roll-up: this node lacks " + now.missing
                        + " of its files, and waits for a node that is out of reach and may have them");
    }

    void tend(LiveTotalsSnapshot snapshot) {
        RetentionHorizon horizon = records.get().horizon();
        tended = horizon;
        inventory.advanceTo(horizon);
        try {
            scrub(snapshot.sealedBefore());
            getLacking(horizon, snapshot);
            hasFailed = false;
        } catch (UncheckedIOException | LostPaneException | ExpiredException e) {
            isBehind = true;
            if (!hasFailed) {
                LOG.warn("This node cannot add to its roll-up for now, and keeps trying: {}", e.toString());
            }
            hasFailed = true;
        }
    }

    private void scrub(long sealedBefore) {
        List<Column.Field> dimensions = files.spared();
        if (!dimensions.equals(scrubbedDimensions)) {
            scrubbedDimensions = dimensions;
            scrubber.startOver();
        }
        scrubber.step(sealedBefore, pane -> files.eraseDimensions(pane, sealedBefore));
    }

    private void getLacking(RetentionHorizon horizon, LiveTotalsSnapshot snapshot) {
        boolean asksAgain = snapshot.sealedBefore() - askedAgainAt >= ASK_AGAIN_MILLIS;
        askedAgainAt = asksAgain ? snapshot.sealedBefore() : askedAgainAt;
        if (asksAgain && !files.durable().givenUp().isEmpty()) {
            inventory.startOver();
        }
        List<Span> lacking = inventory.lacking(snapshot.sealedBefore());
        var lost = new ArrayList<Span>();
        int missing = 0;
        try {
            for (Span span : lacking) {
                if (files.durable().givenUp().contains(span)) {
                    askAgainIf(asksAgain, span, snapshot);
                    continue;
                }
                holdings = new Holdings(span.end() - PaneLength.MINUTE.millis, missing);
                DurablePanes.Copy outcome = get(span, snapshot);
                if (outcome == DurablePanes.Copy.NOWHERE) {
                    lost.add(span);
                } else if (outcome == DurablePanes.Copy.UNKNOWN && span.end() <= horizon.recordsFrom()) {
                    missing++;
                } else if (outcome == DurablePanes.Copy.UNKNOWN) {
                    isBehind = true;
                    return;
                }
            }
        } finally {
            giveUp(lost);
        }
        long due = Math.min(
                horizon.rollUpBefore(),
                PaneLength.MINUTE.around(snapshot.sealedBefore()).start());
        holdings = new Holdings(Math.max(due, horizon.rollUpFrom()), missing);
        isBehind = missing > 0;
        if (!isBehind) {
            inventory.markComplete(snapshot.sealedBefore());
        }
        waitingSince = NOT_WAITING;
    }

    private void askAgainIf(boolean isTime, Span span, LiveTotalsSnapshot snapshot) {
        if (isTime && get(span, snapshot) == DurablePanes.Copy.HERE) {
            files.durable().givenUp().remove(span);
        }
    }

    /** Copies the file or makes it. The outcome is also {@code UNKNOWN} while this node waits for the leader to make it. */
    private DurablePanes.Copy get(Span span, LiveTotalsSnapshot snapshot) {
        DurablePanes.Copy copy = files.durable().copy(span);
        if (copy == DurablePanes.Copy.HERE) {
            waitingSince = NOT_WAITING;
            return copy;
        }
        Optional<Runnable> maker = files.maker(span, snapshot);
        if (maker.isEmpty() && span.end() > records.get().keptFrom() && hasGivenUpMinuteOf(span)) {
            return DurablePanes.Copy.NOWHERE;
        } else if (maker.isEmpty()) {
            // An hour whose records are kept lacks only a minute that the next round will make again.
            return span.start() < records.get().keptFrom() ? copy : DurablePanes.Copy.UNKNOWN;
        }
        if (isFollower.getAsBoolean() && span.end() > records.get().keptFrom()) {
            waitingSince = Math.min(waitingSince, snapshot.sealedBefore());
            if (snapshot.sealedBefore() - waitingSince < PATIENCE_MILLIS) {
                return DurablePanes.Copy.UNKNOWN;
            }
        }
        try {
            maker.get().run();
            return DurablePanes.Copy.HERE;
        } catch (LostRecordsException _) {
            return DurablePanes.Copy.NOWHERE;
        }
    }

    private boolean hasGivenUpMinuteOf(Span span) {
        return files.durable().givenUp().stream()
                .anyMatch(other -> other.length() < span.length() && span.contains(other.start()));
    }

    private void giveUp(List<Span> lost) {
        lost.removeIf(span -> RollUpInventory.hasExpired(span, records.get().horizon()));
        if (!lost.isEmpty()) {
            files.durable().givenUp().addAll(lost);
            LOG.error(
                    "No node has {} files of the long-term roll-up, between {} and {}, and their records have expired or are lost."
                            + " Questions that need them get 410. If you have a backup, stop one node and put its"
                            + " standing- files into the panes folder",
                    lost.size(),
                    lost.getFirst().start(),
                    lost.getLast().end());
        }
    }
}
