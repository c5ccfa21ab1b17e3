package skycube.hub.answers.reading;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.KeptPlansSweeper;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.answers.stored.StoredHistory;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.links.LinkState;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.Retention;

/**
 * The one place where a hub decides that a window has expired. A window that is open or parked does so only if it can never be final:
 * a site that counts in it, or did in a lost final, no longer has it, and neither has the other hub. Any other window expires by its age, measured by
 * the sites' seals. Both verdicts are stored, so neither a restart nor a longer retention undoes them. Only a whole final
 * answer from the other hub does.
 */
public final class WindowExpiry {
    /**
     * So many of a new query's windows from before the retention of finals are made unread, before the sites let them expire. That
     * covers the hours of 400 days.
     */
    private static final int MAX_EARLY_WINDOWS = 10_000;

    /** Nor do they reach further back than sites keep their hours by default. */
    private static final long MAX_EARLY_MILLIS = Duration.ofDays(400).toMillis();

    private static final AnswerReply.Expired GONE =
            new AnswerReply.Expired("the sites no longer keep that window's records, or its final answer"
                    + " may have been lost with a hub's disk and cannot be made the same again. In that case a one-time"
                    + " question (`skycube sql`, or POST /v1/sql) still gets the window from the sites that count now");

    private static final AnswerReply.Expired DELETED =
            new AnswerReply.Expired("that window has expired, and a longer retention does not bring it back");

    private static final AnswerReply IN_DOUBT = new AnswerReply.NotYet(
            "that window has probably expired, but this hub may have missed a longer retention; ask the other hub");

    private final SharedPlans sharedPlans;
    private final FinalAnswerStore finals;
    private final KeptPlansSweeper sweeper;
    private final ReaderProgressStore readers;
    private final LinkState links;
    private final Supplier<HubKnowledge.FleetView> fleetView;

    public WindowExpiry(
            SharedPlans sharedPlans,
            FinalAnswerStore finals,
            KeptPlansSweeper sweeper,
            ReaderProgressStore readers,
            LinkState links,
            Supplier<HubKnowledge.FleetView> fleetView) {
        this.fleetView = fleetView;

        this.sharedPlans = sharedPlans;
        this.finals = finals;
        this.sweeper = sweeper;
        this.readers = readers;
        this.links = links;
    }

    /**
     * Whether this hub can have missed no change that made the retention longer. A site that may itself be on old folders cannot vouch
     * for that.
     */
    public boolean knowsRetention() {
        HubKnowledge.FleetView fleet = fleetView.get();
        return fleet.isSure()
                && fleet.alternatives().stream()
                        .allMatch(next -> next.finalsMillis() <= fleet.present().finalsMillis())
                && (links.hasPeersCatalog() || !links.membership().isAnyVoterDisputed());
    }

    /** Empty if the query has that window, or still owes it. */
    Optional<AnswerReply> verdictOn(LiveQueryState query, Span window) {
        boolean isTooOld = !query.sharedPlan().pendingAnswers().containsKey(window)
                && !query.hasParked(window)
                && query.expiresAt(window) <= sealed();
        if (isTooOld && (window.end() <= query.expiredBy() || query.hasOwnKeep() || knowsRetention())) {
            return Optional.of(tooOld(query.keptMillis()));
        }
        if (isTooOld && !finals.has(query.sharedPlan().plan().fingerprint(), window) && !query.hasGivenUp(window)) {
            return Optional.of(IN_DOUBT);
        }
        if (window.end() <= query.expiredBy()) {
            return Optional.of(DELETED);
        }
        return query.hasGivenUp(window) ? Optional.of(GONE) : Optional.empty();
    }

    /** The query's windows that ended by this time have expired, or are made only if somebody reads them. */
    public long keptFrom(LiveQueryState query) {

        long time = query.keepsAllAt(sealed())
                ? Math.min(sealed(), query.definition().createdAt()) - earlyMillisOf(query.windows())
                : sealed();
        return Math.max(time - query.keptMillis(), query.expiredBy());
    }

    /** How far before the retention a new query's windows are made unread. */
    static long earlyMillisOf(WindowSeries windows) {
        return Math.min(MAX_EARLY_MILLIS, MAX_EARLY_WINDOWS * windows.slide());
    }

    /**
     * Gives up the windows of those plans that can never be final. The other hub may have one's final and lack the next, so it is
     * asked for each.
     *
     * @param beforeVerdicts runs if there are any, so what it writes outlasts every crash that a verdict does
     */
    public void giveUpLost(List<SharedPlan> plans, HubKnowledge hub, Runnable beforeVerdicts) {
        boolean isOnlyHub = hub.otherHub() == HubKnowledge.OtherHub.NONE;
        List<PendingAnswer> lost = plans.stream()
                .flatMap(plan -> plan.pendingAnswers().values().stream())
                .filter(pending -> (hub.changes().isLost(pending) && isOwedByStandingQuery(pending))
                        || (pending.inquiry().isExpiredAtSite()
                                && (isOnlyHub || pending.inquiry().isLost())))
                .toList();
        if (!lost.isEmpty()) {
            beforeVerdicts.run();
            giveUp(lost, GONE);
        }
    }

    /**
     * Earlier releases deleted finals without a note, for as long as they heard a site. Call it at a start, before the
     * retention can change.
     */
    public void noteEarlierDeletions(long finalsMillis, Now now) {
        if (sealed() == 0 && finals.startOfFirstWholeHour().orElse(null) instanceof Long keptFrom) {
            long silentMillis = links.standings(now).all().stream()
                    .mapToLong(site -> site.contact().silentMillis())
                    .min()
                    .orElse(0);
            long deletedBefore = Math.min(keptFrom, now.wall() - silentMillis - finalsMillis);
            links.sites().time().noteEarlierExpiry(Math.min(deletedBefore, firstOwedEnd()) - 1);
        }
    }

    /** Deletes some of the finals that have outlived that retention. */
    public void tidy(long finalsMillis, HubKnowledge hub) {
        sharedPlans
                .all()
                .forEach(sharedPlan -> giveUp(unrecoverable(sharedPlan, hub), tooOld(sharedPlan.finalsMillis())));
        // A window that is still owed has had no final to delete, and a longer retention may yet save it.
        links.sites().time().noteExpiry(Math.min(sealed() - finalsMillis, firstOwedEnd() - 1));
        // Only what is noted as expired may go, or a longer retention would have it made again.
        long time = Math.min(sealed(), links.sites().time().expiredBy() + finalsMillis);
        long wholeHoursBy = withOwnKeep()
                .mapToLong(
                        query -> Math.max(query.expiredBy(), query.firstWindow().end() - 1))
                .reduce(time - finalsMillis, Math::min);
        Map<Long, Long> ofReaders =
                keptForReaders(new Retention(finalsMillis, links.sites().time().expiredBy(), time));
        finals.expire(time, time - ofReaders.values().stream().reduce(wholeHoursBy, Math::min), this::neededUntil);
        if (withOwnKeep().findAny().isPresent() || !ofReaders.isEmpty() || finals.hasHoldBefore(time - finalsMillis)) {
            var expiredByPlan = new HashMap<>(ofReaders);
            sharedPlans
                    .queries()
                    .forEach(query -> expiredByPlan.merge(
                            query.sharedPlan().plan().fingerprint(),
                            query.hasOwnKeep() ? query.expiredBy() : time - finalsMillis,
                            Math::min));
            sweeper.poll(expiredByPlan, time - finalsMillis);
        }
    }

    /**
     * By the fingerprints of the queries over answers, and of the plans that they read, a time. The finals of windows that end later must stay. A
     * source's window expires for everybody else as usual, and is only deleted later.
     */
    private Map<Long, Long> keptForReaders(Retention retention) {
        var keptAfter = new HashMap<Long, Long>();
        Map<Long, Long> holds = readers.holdsOnSources();
        for (DefinitionPeriod reader : readers.readers()) {
            WindowSeries needed = ReaderProgressStore.neededWindows(reader, retention, holds);
            keptAfter.merge(
                    readers.fingerprintOf(reader.definition()), needed.first() + needed.length() - 1, Math::min);
        }
        holds.forEach((source, after) -> readers.histories().of(source).periods().stream()
                .flatMap(period -> sharedPlans.partsOf(period.definition()))
                .forEach(part -> keptAfter.merge(
                        part.sharedPlan().plan().fingerprint(),
                        Math.max(after, part.firstWindow().end() - 1),
                        Math::min)));
        return keptAfter;
    }

    /** Lets the windows of queries with a keep of their own expire. No change of the fleet can lengthen that. */
    public void expireByOwnKeeps() {
        withOwnKeep().forEach(query -> query.expireByOwnKeep(sealed()));
    }

    /** See {@link StoredHistory}. */
    StoredHistory historyOf(LiveQueryState query) {
        return query.storedHistory(sealed());
    }

    private Stream<LiveQueryState> withOwnKeep() {
        return sharedPlans.queries().stream().filter(LiveQueryState::hasOwnKeep);
    }

    /** A one-time question is given the open answer instead. A final one could be copied, and pass for the one that was lost. */
    private static boolean isOwedByStandingQuery(PendingAnswer pending) {
        return pending.sharedPlan().queries().stream()
                .anyMatch(query -> !query.definition().isLookBack()
                        && query.has(pending.window())
                        && !query.hasGivenUp(pending.window()));
    }

    /** When the last of that plan's queries with a window that ends before that time lets its first window expire. */
    private long neededUntil(long endedBefore, long plan) {
        return sharedPlans.ofPlan(plan).stream()
                .flatMap(sharedPlan -> sharedPlan.queries().stream())
                .filter(query -> query.firstWindow().end() < endedBefore)
                .mapToLong(query -> query.expiresAt(query.firstWindow()))
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /**
     * A hub that lost its disk can get a stopped site's windows only from the other hub. One that expires there first would
     * stay open for ever, and keep every other site from deleting its records. Suspended windows would pile up too.
     */
    private List<PendingAnswer> unrecoverable(SharedPlan sharedPlan, HubKnowledge hub) {
        return sharedPlan.pendingAnswers().values().stream()
                .takeWhile(pending -> pending.window().end() <= sealed() - sharedPlan.finalsMillis())
                .filter(pending -> pending.suspension().isPresent()
                        ? sharedPlan.hasExpired(pending.window(), sealed())
                        : hasStoppedSite(pending, hub) && sharedPlan.isTooOldToRecover(pending.window(), sealed()))
                .toList();
    }

    private long firstOwedEnd() {
        return sharedPlans.queries().stream()
                .filter(query -> !query.definition().isLookBack())
                .mapToLong(query -> query.windows().window(query.neededFrom()).end())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static boolean hasStoppedSite(PendingAnswer pending, HubKnowledge hub) {
        return pending.sharedPlan().sitesIn(pending.window()).stream()
                .filter(site -> site.countsIn(pending.window()) && !site.isInServiceAt(hub.time()))
                .anyMatch(site -> !hub.sites().get(site.name()).isReachable());
    }

    private void giveUp(List<PendingAnswer> pendingAnswers, AnswerReply.Expired verdict) {
        if (!pendingAnswers.isEmpty()) {
            pendingAnswers.forEach(PendingAnswer::giveUp);
            finals.sync();
            pendingAnswers.forEach(pending -> pending.refuseReaders(verdict));
        }
    }

    private long sealed() {
        return links.sites().time().sealed();
    }

    private static AnswerReply.Expired tooOld(long keptMillis) {
        return new AnswerReply.Expired("final answers are kept for " + keptMillis + " ms");
    }
}
