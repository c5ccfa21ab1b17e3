package skycube.site.views;

import java.util.List;
import java.util.Set;
import skycube.cube.Span;
import skycube.site.RetentionHorizon;

/**
 * Tells which files of the roll-up have expired and which are lacking. A node keeps some 20,000 of them and asks at every
 * seal, so this remembers how far they were in order and looks only beyond that. It looks at all of them again once a file
 * has been lost. One thread at a time calls it.
 */
final class RollUpInventory {
    private final PaneFileSet panes;
    private final Set<Span> givenUp;
    private RetentionHorizon last = RetentionHorizon.NONE;
    /** Every file that is expected and ends by this time is here, or has been given up. */
    private long completeThrough;

    private long knownRemovals;

    RollUpInventory(PaneFileSet panes, Set<Span> givenUp) {
        this.panes = panes;
        this.givenUp = givenUp;
    }

    static boolean hasExpired(Span span, RetentionHorizon horizon) {
        return span.start() < (PaneLength.of(span) == PaneLength.HOUR ? horizon.hoursFrom() : horizon.minutesFrom());
    }

    /** Deletes the files that have expired. */
    void advanceTo(RetentionHorizon horizon) {
        if (!continuesLast(horizon)) {
            last = RetentionHorizon.NONE;
            startOver();
        }
        panes.deleteIf(Long.MIN_VALUE, horizon.hoursFrom(), pane -> hasExpired(pane.span(), horizon));
        // A reader may have copied a minute from another node just as it expired, hence the overlap.
        panes.deleteIf(
                last.minutesFrom() - PaneLength.HOUR.millis,
                horizon.minutesFrom(),
                pane -> hasExpired(pane.span(), horizon));
        givenUp.removeIf(span -> hasExpired(span, horizon));
        last = horizon;
    }

    /** The next call of {@link #lacking} lists all that is lacking, also what has been given up. */
    void startOver() {
        completeThrough = 0;
    }

    /** The expected files that are not here, by their end. Those that were given up may be left out. */
    List<Span> lacking(long sealedBefore) {
        long removals = panes.removals();
        if (removals != knownRemovals) {
            knownRemovals = removals;
            startOver();
        }
        var unchecked = new Span(PaneLength.HOUR.around(completeThrough).start(), sealedBefore);
        List<Span> lacking = RollUpFiles.expected(last, unchecked).stream()
                .filter(span -> !panes.index().hasFile(span))
                .toList();
        Set<Span> stillLacking = Set.copyOf(lacking);
        givenUp.removeIf(span -> span.start() >= unchecked.start() && !stillLacking.contains(span));
        return lacking;
    }

    /** All that {@link #lacking} listed for that time has since been got or given up. */
    void markComplete(long sealedBefore) {
        completeThrough = Math.min(last.rollUpBefore(), sealedBefore);
    }

    /** The horizon moves back or jumps only when the log starts again from a checkpoint. */
    private boolean continuesLast(RetentionHorizon horizon) {
        return horizon.begunAt() == last.begunAt()
                && horizon.minutesFrom() >= last.minutesFrom()
                && horizon.hoursFrom() >= last.hoursFrom()
                && horizon.rollUpBefore() >= last.rollUpBefore();
    }
}
