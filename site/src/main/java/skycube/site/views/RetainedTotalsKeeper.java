package skycube.site.views;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;
import skycube.site.views.DurablePanes.Copy;

/**
 * Brings this node's {@link RetainedTotals} into line with the log's {@link RetentionHorizon}. Only a leader that knows all queries
 * makes a file, and the other nodes copy it, so no file lacks a view that was needed when its records were due to expire.
 * One thread at a time calls {@link #tend}; any may call the other methods.
 */
final class RetainedTotalsKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RetainedTotalsKeeper.class);

    private final RetainedTotals totals;
    private final DurablePanes files;
    private final RollUpScrubber scrubber;
    private final Supplier<CommittedRecords> records;
    private final BooleanSupplier knowsAllQueries;

    /** This node has the minutes before this time, apart from those that no node has. */
    private volatile long heldBefore;

    /** It is ahead of this node's horizon while the node takes no entries. */
    private final AtomicLong expiredBefore = new AtomicLong();

    private volatile boolean isMissingFiles;
    private long askedAgainAt;
    private boolean hasFailed;

    RetainedTotalsKeeper(RetainedTotals totals, Supplier<CommittedRecords> records, BooleanSupplier knowsAllQueries) {
        this.totals = totals;
        this.files = totals.files();
        this.scrubber = new RollUpScrubber(files);
        this.records = records;
        this.knowsAllQueries = knowsAllQueries;
    }

    long heldBefore() {
        return heldBefore;
    }

    /** Whether the last round left a file to be copied whose records have expired. */
    boolean isBehind() {
        return isMissingFiles;
    }

    /** Says why the site could not yet rely on this node's copy, if it could not. */
    Optional<String> obstacle() {
        RetentionHorizon horizon = records.get().horizon();
        boolean isUnchecked = Math.max(heldBefore, horizon.retainedFrom()) < horizon.recordsFrom();
        return isUnchecked || isMissingFiles
                ? Optional.of(
                        "checking the totals that are retained for the hubs, and copying them from the other nodes if"
                                + " need be. If this lasts, start the node that is out of reach")
                : Optional.empty();
    }

    /** Deletes the minutes that end by that time, and copies them no more. */
    void expire(long before) {
        long limit = expiredBefore.accumulateAndGet(before, Math::max);
        files.panes().deleteIf(Long.MIN_VALUE, limit, pane -> pane.span().end() <= limit);
    }

    void tend(LiveTotalsSnapshot snapshot) {
        RetentionHorizon horizon = records.get().horizon();
        expire(horizon.retainedFrom());
        files.givenUp().removeIf(minute -> minute.end() <= horizon.retainedFrom());
        try {
            scrubber.step(snapshot.sealedBefore());
            getLacking(horizon, snapshot);
            hasFailed = false;
        } catch (UncheckedIOException | ExpiredException e) {
            if (!hasFailed) {
                LOG.warn("This node cannot retain totals for the hubs for now, and keeps trying: {}", e.toString());
            }
            hasFailed = true;
        }
    }

    private void getLacking(RetentionHorizon horizon, LiveTotalsSnapshot snapshot) {
        boolean asksAgain = snapshot.sealedBefore() - askedAgainAt >= RollUpKeeper.ASK_AGAIN_MILLIS;
        askedAgainAt = asksAgain ? snapshot.sealedBefore() : askedAgainAt;
        boolean isMissing = false;
        long held = horizon.retainedFrom();
        for (Span minute :
                RetainedTotals.minutes(horizon, 0, Math.max(horizon.overdueBefore(), horizon.recordsFrom()))) {
            if (minute.end() > snapshot.sealedBefore()) {
                break;
            }
            if (minute.end() > expiredBefore.get() && !files.panes().index().hasFile(minute)) {
                heldBefore = isMissing ? heldBefore : held;
                if (RetainedTotals.hasLostRecords(minute, horizon)) {
                    isMissing |= (asksAgain || !files.givenUp().contains(minute)) && !recover(minute);
                } else if (!copyOrMake(minute, snapshot)) {
                    break;
                }
            }
            held = minute.end();
        }
        isMissingFiles = isMissing;
        heldBefore = held;
    }

    private boolean copyOrMake(Span minute, LiveTotalsSnapshot snapshot) {
        if (files.copy(minute) == Copy.HERE) {
            return true;
        }
        if (!knowsAllQueries.getAsBoolean()) {
            return false;
        }
        try {
            totals.make(minute, snapshot);
            return true;
        } catch (CancellationException _) {
            return false; // The next round makes it for the new query too.
        }
    }

    /** Copies a file that cannot be made again. Returns false if it must wait for a node that is out of reach. */
    private boolean recover(Span minute) {
        Copy copy = files.copy(minute);
        if (copy == Copy.HERE) {
            files.givenUp().remove(minute);
        } else if (copy == Copy.NOWHERE
                && minute.end() > records.get().horizon().retainedFrom()
                && files.givenUp().add(minute)) {
            LOG.error(
                    "No node has the retained totals of the minute from {}, and its records have expired. Windows that need"
                            + " it get 410, unless the other hub has their final answers",
                    minute.start());
        }
        return copy != Copy.UNKNOWN || files.givenUp().contains(minute);
    }
}
