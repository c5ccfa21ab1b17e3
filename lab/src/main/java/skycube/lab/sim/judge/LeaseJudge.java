package skycube.lab.sim.judge;

import static skycube.lab.sim.judge.Promise.LEASES_HOLD_FINALS;
import static skycube.lab.sim.judge.Promise.SILENCE_IS_SHOWN;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Judges one site's entries in answers by what its only producer with a lease has logged, sent and been told. */
public final class LeaseJudge {
    /** The 15 s after which a producer counts as silent, and the 15 s that an answer may take to show anything. */
    private static final long SHOWN_AFTER_MILLIS = 30_000;

    /** The lateness, a slice, and the coarseness of the site's measure of its wait. */
    private static final long SLACK_MILLIS = 10_000;

    private final SiteReceiptHistory history;
    private final long waitMillis;

    /** The times of the records that are not booked at their own time, or not yet. */
    private final TreeSet<Long> misplaced = new TreeSet<>();

    /** By each time at which the lease stood while it was behind by the whole wait, until when it was so. */
    private final TreeMap<Long, Long> overdue = new TreeMap<>();

    private final Map<Span, Integer> marks = new HashMap<>();
    private long sentThrough = Long.MAX_VALUE;

    public LeaseJudge(SiteReceiptHistory history, long waitMillis) {
        this.history = history;
        this.waitMillis = waitMillis;
    }

    public long waitMillis() {
        return waitMillis;
    }

    public void onLogged(long time) {
        misplaced.add(time);
    }

    public void onSaved(long time, long sealedBefore) {
        if (time >= sealedBefore) {
            misplaced.remove(time);
        }
    }

    public void onRenewed(long through) {
        sentThrough = through;
    }

    public void onTime(long now) {
        if (sentThrough <= now - waitMillis + 2_000) {
            overdue.put(sentThrough, now);
        }
    }

    /** Call it only if the site has been healthy for longer than its wait. */
    public void checkWaitEnds(long now) {
        long due = now - waitMillis - SLACK_MILLIS;
        LEASES_HOLD_FINALS.require(
                due < VirtualTimeScheduler.EPOCH
                        || history.site().log().sealPosition(due).isPresent(),
                "%s has not sealed %s, although its wait has run out",
                history.name(),
                VirtualTimeScheduler.format(due));
    }

    /** @param isHealthy whether nothing has lately been wrong with the site or a hub */
    public void check(Answer answer, boolean isHealthy, long now) {
        for (Answer.Coverage site : answer.sites()) {
            if (site.site().equals(history.name()) && site.complete()) {
                checkComplete(answer.window(), site);
            } else if (site.site().equals(history.name()) && isHealthy) {
                SILENCE_IS_SHOWN.require(
                        site.silentProducers() > 0 || sentThrough > now - SHOWN_AFTER_MILLIS,
                        "%s in %s, but its producer has sent only through %s",
                        site,
                        answer.window(),
                        VirtualTimeScheduler.format(Math.min(now, sentThrough)));
            }
        }
    }

    private void checkComplete(Span window, Answer.Coverage site) {
        int mark = site.silentProducers();
        LEASES_HOLD_FINALS.require(
                mark > 0 || misplaced.subSet(window.start(), window.end()).isEmpty(),
                "%s lacks records of its producer in %s, and has no mark",
                site,
                window);
        boolean hasRunOut = overdue.headMap(window.end() + SLACK_MILLIS).values().stream()
                .anyMatch(until -> until + SLACK_MILLIS > window.start());
        LEASES_HOLD_FINALS.require(
                mark <= (hasRunOut ? 1 : 0), "%s is marked in %s before its wait has run out", site, window);
        int first = marks.computeIfAbsent(window, _ -> mark);
        SILENCE_IS_SHOWN.require(mark == first, "%s in %s, where another answer had %d", site, window, first);
    }
}
