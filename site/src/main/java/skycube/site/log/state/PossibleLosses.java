package skycube.site.log.state;

import skycube.cube.Span;
import skycube.wire.Catalog;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;

/** Says what a site's log knows of saved records that it lacks or may lack, so that the site's own answers and exports hide no loss. */
public record PossibleLosses(HubCheckResults checks, LogHistory history, Catalog catalog) {
    /** Whether records of that span are known to be lost, or were given up by an operator. */
    public boolean isKnownIn(Span span, FleetSite site) {
        return site.hasLossIn(span)
                || checks.refused().filter(refused -> refused.overlaps(span)).isPresent()
                || history.epochs().stream().anyMatch(epoch -> epoch.lossAccepted() && mayHaveCost(epoch, span));
    }

    /** Whether a hub refuses the log for lack of records of that span. The right folders may yet bring them back. */
    public boolean isRefusedIn(Span span) {
        return checks.refused()
                .filter(refused -> refused.isOpen() && refused.overlaps(span))
                .isPresent();
    }

    /** Whether the hubs or an operator have yet to settle which records the span has. No answer of it can be final until then. */
    public boolean isUnsettledIn(Span span) {
        return isRefusedIn(span)
                || checks.uncheckedStarts(history, catalog).stream().anyMatch(start -> mayHaveCost(start, span))
                || mayBeOfAnEarlierLog(span);
    }

    /**
     * Only a hub can tell a new site from one that has lost all three folders. The lost log ended before this one began, but it may have held
     * records whose {@code ts} lay ahead.
     */
    private boolean mayBeOfAnEarlierLog(Span span) {
        return !checks.hasHeardAHub() && span.start() < history.createdMillis() + FleetSite.MAX_AHEAD_MILLIS;
    }

    /** The lost records were booked after the last seal that is left, and at most as far ahead as a site allows. */
    private static boolean mayHaveCost(Epoch start, Span span) {
        return span.end() > start.sealedBefore() && span.start() < start.startMillis() + FleetSite.MAX_AHEAD_MILLIS;
    }
}
