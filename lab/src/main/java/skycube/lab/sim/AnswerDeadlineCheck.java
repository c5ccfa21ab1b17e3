package skycube.lab.sim;

import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Checks the promised time limits, for one query at one hub. */
record AnswerDeadlineCheck(AcknowledgedQuery watched, int hub, ReaderVisits visits) {
    private static final long FRESH_MILLIS = 15_000;
    private static final long FINAL_MILLIS = 30_000;
    private static final long MISSING_MILLIS = 15_000;

    private static final long FIRST_READER_MILLIS = 2_000;

    /** What a fault left undone may still be in the way for this long. */
    private static final long AFTERMATH_MILLIS = 45_000;

    /** For the last bytes before a cut to arrive, and for a stream to be fed. */
    private static final long SLACK_MILLIS = 2_000;

    /**
     * @param latest the newest answer as of {@code now}, or later
     * @param isOfEarlierProcess whether the hub has given no answer for that window since it last started
     */
    void check(Span window, @Nullable FullyReadAnswer latest, boolean isOfEarlierProcess, long now) {
        try {
            watched.sitesOwing(window, hub).forEach(site -> {
                checkFresh(window, latest, isOfEarlierProcess, site, now);
                if (latest != null) {
                    checkMissing(latest, isOfEarlierProcess, site, now);
                }
            });
            checkCalm(window, latest, now);
        } catch (Violation violation) {
            throw violation.in(watched.describe(window, hub) + " " + summary(latest));
        }
    }

    /** A hub that was away may refuse to answer, but an answer that it gives at that time is not stale for that reason. */
    void checkGiven(FullyReadAnswer given, long now) {
        Span window = given.answer().window();
        watched.sitesOwing(window, hub)
                .filter(site -> !given.answer().missing().contains(name(site)))
                .forEach(site -> watched.simulation()
                        .histories()
                        .get(site)
                        .newest(window, now - FRESH_MILLIS)
                        .filter(batch -> batch.at() >= watched.acknowledgedAt() + FRESH_MILLIS
                                && excuses().mustReachOnReturn(site, hub, batch.at(), now))
                        .ifPresent(batch -> Promise.ANSWERS_ARE_FRESH.require(
                                given.through(name(site)) >= batch.position(),
                                "%s is not missing, and saved position %d at %s, but %s is %s",
                                name(site),
                                batch.position(),
                                VirtualTimeScheduler.format(batch.at()),
                                watched.describe(window, hub),
                                summary(given))));
    }

    /** Whether a reader that has just come may still be waiting for that window's answer. With nothing wrong, it waits no longer. */
    boolean isFirstReaderWaiting(Span window, long now) {
        boolean mayWait = now - visits.arrivedAt() <= FIRST_READER_MILLIS;
        Promise.FIRST_READERS_ARE_SERVED.require(
                mayWait || !isFirstReaderOwedAll(window), "%s has no answer after 2 s", watched.describe(window, hub));
        return mayWait;
    }

    /** With nothing wrong, a reader that has just come gets within 2 s what one would have had who had been there all the time. */
    void checkFirstOfVisit(FullyReadAnswer given) {
        Span window = given.answer().window();
        if (isFirstReaderWaiting(window, watched.now()) && isFirstReaderOwedAll(window)) {
            long owedUpTo = visits.arrivedAt() - watched.query().refreshMillis() - SLACK_MILLIS;
            boolean isFresh = watched.sitesOwing(window, hub)
                    .allMatch(site -> watched.simulation()
                            .histories()
                            .get(site)
                            .newest(window, owedUpTo)
                            .filter(batch -> given.through(name(site)) < batch.position())
                            .isEmpty());
            boolean isLive = given.answer().exact() || !isOwedAllGroups();
            Promise.FIRST_READERS_ARE_SERVED.require(
                    isFresh && isLive && given.answer().missing().isEmpty(),
                    "the first answer for %s is %s",
                    watched.describe(window, hub),
                    summary(given));
        }
    }

    private boolean isFirstReaderOwedAll(Span window) {
        long arrivedAt = visits.arrivedAt();
        return window.contains(arrivedAt - SLACK_MILLIS)
                && watched.acknowledgedAt() + FRESH_MILLIS < arrivedAt
                && excuses().isCalm(window.start() - AFTERMATH_MILLIS, watched.now());
    }

    private boolean isOwedAllGroups() {
        return watched.query().question().isPlainListing() && !watched.query().bounded();
    }

    /** The one exception to the 15 s: a query on demand has just been woken, and names the site that has yet to reply. */
    private boolean isMissingOnDemand(@Nullable FullyReadAnswer latest, int site, long now) {
        return watched.query().isOnDemand()
                && now - visits.arrivedAt() < FRESH_MILLIS
                && latest != null
                && latest.answer().missing().contains(name(site));
    }

    static String summary(@Nullable FullyReadAnswer revision) {
        return revision == null
                ? "no answer"
                : (revision.answer().isFinal() ? "final " : revision.answer().exact() ? "exact " : "degraded ")
                        + revision.answer().sites() + ", missing "
                        + revision.answer().missing();
    }

    private void checkFresh(
            Span window, @Nullable FullyReadAnswer latest, boolean isOfEarlierProcess, int site, long now) {
        SiteReceiptHistory history = watched.simulation().histories().get(site);
        history.newest(window, now - FRESH_MILLIS).ifPresent(batch -> {
            boolean owed = batch.at() >= watched.acknowledgedAt() + FRESH_MILLIS
                    && window.start() + SLACK_MILLIS <= now
                    && excuses().mustReach(site, hub, batch.at(), now)
                    && !(isOfEarlierProcess && watched.awaitsRegions(hub, batch.at(), now))
                    && !isMissingForVote(latest, site)
                    && !isMissingOnDemand(latest, site, now);
            Promise.ANSWERS_ARE_FRESH.require(
                    !owed || (latest != null && latest.through(name(site)) >= batch.position()),
                    "%s saved position %d at %s",
                    name(site),
                    batch.position(),
                    VirtualTimeScheduler.format(batch.at()));
        });
    }

    /** The answer must still be given, and must name the site. */
    private boolean isMissingForVote(@Nullable FullyReadAnswer latest, int site) {
        return latest != null
                && latest.answer().missing().contains(name(site))
                && watched.simulation()
                        .regionDoubtsAt(hub)
                        .awaitsVote(
                                name(site),
                                latest.answer().window(),
                                watched.query().question());
    }

    private void checkMissing(FullyReadAnswer latest, boolean isOfEarlierProcess, int site, long now) {
        long start = latest.answer().window().start();
        if (latest.answer().missing().contains(name(site))) {
            boolean healthy = watched.acknowledgedAt() + FRESH_MILLIS <= start
                    && excuses().isHealthy(site, start - AFTERMATH_MILLIS, now)
                    && !isMissingForVote(latest, site);
            Promise.COVERAGE_IS_HONEST.require(!healthy, "%s is healthy, but missing", name(site));
        } else if (!latest.isComplete(name(site))) {
            long from = now - MISSING_MILLIS - SLACK_MILLIS;
            // A hub that must withhold answers by region cannot correct the one that it gave before its reboot.
            boolean isWithheld = isOfEarlierProcess && watched.awaitsRegions(hub, from, now);
            // A request may wait, so the cut must have lasted until the reply.
            boolean lost = !isWithheld && excuses().isCutOff(site, hub, from, watched.now());
            Promise.COVERAGE_IS_HONEST.require(!lost, "%s has been cut off for 15 s, but is not missing", name(site));
        }
    }

    private void checkCalm(Span window, @Nullable FullyReadAnswer latest, long now) {
        if (!excuses().isCalm(window.start() - AFTERMATH_MILLIS, now)) {
            return;
        }
        boolean due = now > Math.max(window.end(), watched.acknowledgedAt()) + FINAL_MILLIS;
        Promise.WINDOWS_ARE_FINAL_SOON.require(
                !due || (latest != null && latest.answer().isFinal()), "it ended 30 s ago");
        boolean live = isOwedAllGroups() && now > watched.acknowledgedAt() + FRESH_MILLIS;
        Promise.LISTINGS_ARE_LIVE.require(
                !live || latest == null || latest.answer().exact(), "nothing is wrong");
    }

    private DeadlineExemptions excuses() {
        return watched.simulation().excuses();
    }

    private String name(int site) {
        return watched.simulation().histories().get(site).name();
    }
}
