package skycube.hub.answers;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.links.LinkState;

/**
 * Keeps back the open answers that would be stale because the hub was away: after a start, a pause or a lost disk. They
 * are still evaluated, since an evaluation is what asks the sites for the rest.
 */
final class CatchUpAnswerGate {
    /** A site that is in reach reports every open window within this time. After it, the site is named as missing. */
    private static final long REPORT_MILLIS = 8_000;

    private final LinkState links;

    private boolean isCatchingUp = true;
    /** From a start or a pause until no open window waits for news of that time, or for {@link #REPORT_MILLIS} at most. */
    private volatile boolean isAwaitingNews = true;

    private boolean knowsRegions;
    private long caughtUpAt;

    /** The sites on whose history the hubs may differ. They are found once in a turn, for all its answers. */
    private @Nullable List<String> disputedSites;

    /** The cluster's time when the hub last caught up. */
    private long awayUntil = Long.MIN_VALUE;

    /** When this hub last learnt that it was removed. It may have discarded the finals that it had shown by then. */
    private long removedAt = Long.MIN_VALUE;

    CatchUpAnswerGate(LinkState links) {

        this.links = links;
    }

    void onTurnBegun() {
        disputedSites = null;
    }

    void onResumed() {
        isCatchingUp = true;
        isAwaitingNews = true;
    }

    /** Any thread may ask. Once it is false, no answer is kept back for the sites' reports until the next pause. */
    boolean isAwaitingNews() {
        return isAwaitingNews;
    }

    /** Call it when the windows that have begun are open. */
    void review(Stream<PendingAnswer> open, Now now) {
        if (isAwaitingNews && !isCatchingUp) {
            isAwaitingNews = now.since(caughtUpAt) < REPORT_MILLIS
                    && open.anyMatch(pending -> awaitsReports(pending) || mayHaveMissedFinal(pending));
        }
    }

    /** Whether a site that is in reach may have yet to report what it saved to that window while this hub was away. */
    boolean awaitsReports(PendingAnswer pending) {
        return isAwaitingNews
                && pending.mayLackReports()
                && pending.window().start() <= awayUntil
                && wasAskedWhileAway(pending);
    }

    void onEvaluated(PendingAnswer pending, AnswerVersion result, Now now) {
        pending.setMayLackReports(isAwaitingNews
                && result.asOf(now).answer().missing().stream()
                        .anyMatch(site -> links.sites().get(site).isSpeaking(now)));
    }

    void onCaughtUp(Now now) {
        isCatchingUp = false;
        caughtUpAt = now.elapsed();
        awayUntil = links.sites().latestTime(now);
    }

    /** The time at which the hub caught up was read from a wrong clock. */
    void onTimeCorrected(long time) {
        awayUntil = time;
    }

    void setKnowsRegions(boolean isKnown) {
        knowsRegions = isKnown;
    }

    /** A hub that ran on while it was removed was away until then, although it never catches up. */
    void setRemovedAt(long time) {
        removedAt = time;
        awayUntil = Math.max(awayUntil, time);
    }

    /** Why the window's open answer must not be shown now, if it must not. */
    Optional<String> objectionTo(PendingAnswer pending) {
        if (isCatchingUp) {
            return Optional.of("this hub is catching up after a pause");
        }
        if (!knowsRegions && pending.sharedPlan().plan().usesRegion()) {
            return Optional.of(
                    "this hub may have missed a change of region. It must first hear every site in service, or else the other"
                            + " hub. If that hub's disk may be old too, it takes a quorum of the sites as well");
        }
        if (mayFallToPeersFinal(pending)) {
            return Optional.of(
                    "a site may have been put back to old disks since that window ended, so the other hub may have"
                            + " a final answer with other records. Bring that hub back, or remove it if it is lost");
        }
        if (mayHaveMissedFinal(pending)) {
            return Optional.of(
                    "this hub was away when that window ended, and is asking the other for its final answer");
        }
        if (awaitsReports(pending)) {
            return Optional.of("this hub was away, and the sites have yet to report that window to it");
        }
        return Optional.empty();
    }

    /** Whether the open answer waits for the other hub to say if the window is final. */
    boolean awaitsPeer(PendingAnswer pending) {
        return mayHaveMissedFinal(pending) || (pending.answer().isKeptBack() && mayFallToPeersFinal(pending));
    }

    /** That final would be copied, and could fall short of an open answer that had counted the site's new log. */
    private boolean mayFallToPeersFinal(PendingAnswer pending) {
        return links.peer().name().isPresent()
                && !pending.inquiry().wasDenied()
                && disputedSites().stream()
                        .anyMatch(site -> pending.sharedPlan().restsOn(site, pending.window())
                                && links.membership().mayBeFinalFromLostRecords(site, pending.window()));
    }

    private List<String> disputedSites() {
        if (disputedSites == null) {
            disputedSites = links.sites().all().stream()
                    .map(receiver -> receiver.site().name())
                    .filter(site -> links.membership().finalsHeldAfter(site).isPresent())
                    .toList();
        }
        return disputedSites;
    }

    /**
     * Whether the window ended while this hub was away, and the other hub has yet to say if it is final. A hub that is out of reach is
     * waited for only if an open answer could fall short of one that this hub has discarded.
     */
    private boolean mayHaveMissedFinal(PendingAnswer pending) {
        return pending.window().end() <= awayUntil
                && !pending.inquiry().wasDenied()
                && (links.peer().isUp()
                        || (links.peer().name().isPresent() && pending.window().end() <= removedAt))
                && wasAskedWhileAway(pending);
    }

    private boolean wasAskedWhileAway(PendingAnswer pending) {
        return pending.sharedPlan().wasAskedBefore(pending.window(), awayUntil);
    }
}
