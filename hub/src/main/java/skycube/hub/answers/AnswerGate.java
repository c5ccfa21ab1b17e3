package skycube.hub.answers;

import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.links.LinkState;

/**
 * Keeps back the open answers that a hub would give only because it was away: after a start, a pause or a lost disk. They
 * are still evaluated, since that is what asks the sites for the rest.
 */
final class AnswerGate {
    /** A site that is in reach reports every open window within this time. After it, the site is named as missing. */
    private static final long REPORT_MILLIS = 8_000;

    private final LinkState links;

    private boolean isCatchingUp = true;
    /** From a start or a pause until no open window waits for news of that time, or for {@link #REPORT_MILLIS} at most. */
    private volatile boolean isAwaitingNews = true;

    private boolean knowsRegions;
    private long caughtUpAt;
    /** The cluster's time when the hub last caught up. */
    private long awayUntil = Long.MIN_VALUE;

    AnswerGate(LinkState links) {

        this.links = links;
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
                    && open.anyMatch(question -> awaitsReports(question) || mayHaveMissedFinal(question));
        }
    }

    /** Whether a site that is in reach may have yet to report what it saved to that window while this hub was away. */
    boolean awaitsReports(PendingAnswer question) {
        return isAwaitingNews
                && question.mayLackReports()
                && question.window().start() <= awayUntil
                && wasAskedWhileAway(question);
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

    /** Why the question's open answer must not be shown now, if it must not. */
    Optional<String> objectionTo(PendingAnswer question) {
        if (isCatchingUp) {
            return Optional.of("this hub is catching up after a pause");
        }
        if (!knowsRegions && question.sharedPlan().plan().usesRegion()) {
            return Optional.of(
                    "this hub may have missed a change of region. It must first hear the other hub, or every site"
                            + " in service");
        }
        if (mayFallToPeersFinal(question)) {
            return Optional.of(
                    "a site may have been put back to old disks since that window ended, so the other hub may have"
                            + " a final answer with other records. Bring that hub back, or remove it if it is lost");
        }
        if (mayHaveMissedFinal(question)) {
            return Optional.of(
                    "this hub was away when that window ended, and is asking the other for its final answer");
        }
        if (awaitsReports(question)) {
            return Optional.of("this hub was away, and the sites have yet to report that window to it");
        }
        return Optional.empty();
    }

    /** Whether the open answer waits for the other hub to say if the window is final. */
    boolean awaitsPeer(PendingAnswer question) {
        return mayHaveMissedFinal(question) || (question.isKeptBack() && mayFallToPeersFinal(question));
    }

    /** That final would be copied, and could fall short of an open answer that had counted the site's new log. */
    private boolean mayFallToPeersFinal(PendingAnswer question) {
        return links.peer().name().isPresent()
                && !question.wasDeniedByPeer()
                && question.sharedPlan().sitesIn(question.window()).stream()
                        .anyMatch(site -> site.countsIn(question.window())
                                && links.membership().mayBeFinalFromLostRecords(site.name(), question.window()));
    }

    /** Whether the window ended while this hub was away, and the other hub is in reach and has yet to say if it is final. */
    private boolean mayHaveMissedFinal(PendingAnswer question) {
        return question.window().end() <= awayUntil
                && !question.wasDeniedByPeer()
                && links.peer().isUp()
                && wasAskedWhileAway(question);
    }

    private boolean wasAskedWhileAway(PendingAnswer question) {
        return question.sharedPlan().wasAskedBefore(question.window(), awayUntil);
    }
}
