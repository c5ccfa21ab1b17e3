package skycube.hub.answers.windows;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.StoredHistory;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QuerySuspension;
import skycube.sql.Plan;
import skycube.wire.FreshnessBudget;
import skycube.wire.QueryDefinition;

/** Tracks one live query: which of its windows have been opened as pending answers, and who follows it. */
public final class LiveQueryState {
    /**
     * A window that ended longer ago than this is not opened at once, but takes its turn in the {@link WindowBacklog}. So whatever a hub has
     * missed, in a stop or a pause, costs it no more memory and no longer turns than its live windows do.
     */
    private static final long RECENT_MILLIS = FreshnessBudget.LIMIT_MILLIS;

    private static final int SPARE_VERDICTS = 4;

    /** It bounds the work of one turn, however far the time has leapt ahead. */
    private static final int COMING_AT_ONCE = 500;

    /** While it is not confirmed that a window has begun, it is opened only if fewer than this are open for each query. */
    private static final int MAX_UNCONFIRMED = 256;

    private static final int LOOK_BACK_WINDOWS = 1_000;

    /** A look back lives an hour at most, and its reader may then still page through the answer. */
    private static final long LOOK_BACK_KEPT_MILLIS = 7_200_000;

    /** Stands for the start of the next window where there is none. */
    private static final long NO_WINDOW = QueryDefinition.MAX_MILLIS;

    private final QueryDefinition definition;
    private final SharedPlan sharedPlan;
    private final WindowBacklog backlog;
    private final FinalAnswerStore finals;
    private final List<QueryFollower> subscriptions = new ArrayList<>();
    private Optional<Span> newestCopy = Optional.empty();

    /** That of the whole definition, of which this may be a part. */
    private DefinitionPeriod period;

    private final AnswerCache answerCache = new AnswerCache();

    /** What the store says of the windows lately asked about, so that showing an answer reads no disk. */
    private final Map<Span, Boolean> givenUp = new HashMap<>();

    /** The windows not yet opened: old ones, up to where the recent ones began, and those that have not begun. */
    private WindowSeries old;

    private @Nullable WindowSeries coming;
    /** It falls as old windows are opened, newest first. */
    private long recentFrom = Long.MAX_VALUE;

    /** When this process first opened the query's windows, or last found that its time had been wrong. */
    private long startedAt = Long.MIN_VALUE;
    /** Its windows that ended by this time stay expired, whatever the retention is now. */
    private long expiredBy;

    private boolean opensLate;

    /** @param finalBefore all windows that start before this are final */
    LiveQueryState(QueryDefinition definition, SharedPlan sharedPlan, FinalAnswerStore finals, long finalBefore) {
        this.definition = definition;
        this.sharedPlan = sharedPlan;
        this.finals = finals;
        period = DefinitionPeriod.of(definition);
        backlog = sharedPlan.backlogOf(definition.windows());
        old = definition.windows().startingFrom(finalBefore);
    }

    public QueryDefinition definition() {
        return definition;
    }

    public SharedPlan sharedPlan() {
        return sharedPlan;
    }

    public WindowBacklog backlog() {
        return backlog;
    }

    /** Only those before {@link #until} are the query's. */
    public WindowSeries windows() {
        return definition.windows();
    }

    /** See {@link DefinitionPeriod#until}. */
    public long until() {
        return period.until();
    }

    public boolean has(Span window) {
        return period.has(window);
    }

    public boolean isReplaced() {
        return period.isReplaced();
    }

    /** Whether it has been replaced, and owes no more finals. */
    public boolean isFinished() {
        return isReplaced() && neededFrom() == NO_WINDOW;
    }

    boolean isContested(Span window) {
        return window.start() >= period.contestedFrom() && has(window);
    }

    /** Returns whether its end has moved. */
    boolean setPeriod(DefinitionPeriod next) {
        boolean movesEnd = next.until() != until();
        if (movesEnd) {
            onTimeCorrected();
            answerCache.clear();
        }
        period = next;
        return movesEnd;
    }

    /** Whether it has a final, or has given a window up, from that start on. No such window ends after that time. */
    public boolean hasOutcomeFrom(long start, long time) {
        return windows()
                .startingFrom(start)
                .begunBy(Math.min(time, until() - 1))
                .anyMatch(this::isOver);
    }

    public Span firstWindow() {
        return windows().window(windows().first());
    }

    public AnswerCache answerCache() {
        return answerCache;
    }

    boolean hasFollowers() {
        return !subscriptions.isEmpty();
    }

    boolean hasFollowerOfPositions() {
        return subscriptions.stream()
                .anyMatch(subscription -> subscription.follower().needsEveryPosition());
    }

    /** The start of the oldest window that may not be final. */
    public long neededFrom() {
        return owed(oldestUnfinished(_ -> true));
    }

    /** All its windows that start before this are final. */
    long finalBefore() {
        return Math.min(oldestUnfinished(_ -> true), until());
    }

    private long owed(long start) {
        return start < until() ? start : NO_WINDOW;
    }

    /** The start of the oldest window for which the sites must keep what they have. */
    long keptAtSitesFrom() {
        return owed(oldestUnfinished(pending -> pending.suspension().isEmpty()));
    }

    /** Present while any of its windows is suspended. */
    Optional<QuerySuspension> suspension() {
        List<PendingAnswer> suspended = pendingAnswers()
                .filter(pending -> pending.suspension().isPresent())
                .limit(QuerySuspension.MOST_WINDOWS)
                .toList();
        return suspended.stream()
                .findFirst()
                .flatMap(PendingAnswer::suspension)
                .map(cause -> new QuerySuspension(
                        "this hub fails to evaluate it, which is a bug: " + cause,
                        suspended.stream()
                                .map(pending -> pending.window().start())
                                .toList()));
    }

    public Stream<PendingAnswer> pendingAnswers() {
        return sharedPlan.pendingAnswers().values().stream().filter(pending -> has(pending.window()));
    }

    private long oldestUnfinished(Predicate<PendingAnswer> counts) {
        long unopened = Math.min(
                coming == null || old.first() < recentFrom ? old.first() : coming.first(),
                oldestParkedFrom(windows().first()));
        for (var open : sharedPlan.pendingAnswers().entrySet()) {
            if (has(open.getKey()) && counts.test(open.getValue())) {
                return Math.min(open.getKey().start(), unopened);
            }
        }
        return unopened;
    }

    /** How long its finals are kept. */
    public long keptMillis() {
        return period.keep(sharedPlan.finalsMillis()).orElse(sharedPlan.finalsMillis());
    }

    public boolean hasOwnKeep() {
        return period.keep(sharedPlan.finalsMillis()).isPresent();
    }

    /** The windows that a hub opens without being asked, and whose answers have not expired at that time. */
    public WindowSeries keptWindows(long time) {
        return windows().endingAfter((keepsAllAt(time) ? definition.createdAt() : time) - keptMillis());
    }

    /** Whether none of its answers has expired at that time, however old its window is. */
    public boolean keepsAllAt(long time) {
        return definition.createdAt() + keptMillis() > time;
    }

    /** Whether that is one of its windows, and has yet to be opened or woken. */
    public boolean hasUnopened(Span window) {
        return has(window)
                && ((old.has(window) && window.start() < recentFrom)
                        || (coming != null && coming.has(window))
                        || hasParked(window));
    }

    public boolean hasParked(Span window) {
        return has(window) && backlog.parked().has(window);
    }

    /** The start of its oldest parked window from that time on, or the greatest long. */
    public long oldestParkedFrom(long time) {
        return backlog.parked()
                .oldestFrom(Math.max(time, windows().first()))
                .map(Span::start)
                .orElse(Long.MAX_VALUE);
    }

    /** An answer is kept from its window's end on, or from when it was asked for if that is later. */
    public long expiresAt(Span window) {
        long afterAsking = definition.isLookBack() ? LOOK_BACK_KEPT_MILLIS : keptMillis();
        return Math.max(window.end() + keptMillis(), definition.createdAt() + afterAsking);
    }

    /** Whether the window ended before this process knew the query, and has expired, so that a new start would not open it. */
    boolean isTooOldToRecover(Span window, long time) {
        return window.end() <= startedAt && expiresAt(window) <= time;
    }

    /** Keeps the window's final answer from being deleted before {@link #expiresAt}. */
    public void holdFinal(Span window) {
        if (expiresAt(window) > window.end() + keptMillis()) {
            finals.hold(sharedPlan.plan().fingerprint(), window, expiresAt(window));
        }
    }

    /**
     * @param confirmedTime windows that begin later are opened only while few are open
     * @param keptFrom a standing query's windows that ended by then are opened only if somebody reads them
     */
    public void openWindows(long time, long confirmedTime, long keptFrom) {
        startedAt = coming == null ? time : startedAt;
        if (coming != null && hasMissed(coming.window(coming.first()), Math.min(time, confirmedTime))) {
            onTimeCorrected();
        }
        if (coming == null) {
            coming = old.endingAfter(time - RECENT_MILLIS);
            recentFrom = isReplaced()
                    ? Math.min(coming.first(), old.startingFrom(until()).first())
                    : coming.first();
        }
        for (int opened = 0; nextStart() <= (hasRoom() ? time : confirmedTime) && opened < COMING_AT_ONCE; opened++) {
            if (!hasParked(coming.window(coming.first()))) {
                open(coming.window(coming.first()));
            }
            coming = next(coming);
        }
        if (!definition.isLookBack()) {
            old = old.endingAfter(keptFrom);
            backlog.noteOldWindowsOf(this);
        } else if (hasOldWindowsToOpen()) {
            var _ = openNewestOld(); // Somebody waits for its one window, so that takes no turn in the backlog.
        }
    }

    /** Empty if that window is final, or is passed over with its parked neighbours. */
    Optional<PendingAnswer> openNewestOld() {
        Span window = old.window(recentFrom - old.slide());
        recentFrom = backlog.parked().beginningOfRangeAt(window.start());
        return hasParked(window) ? Optional.empty() : Optional.ofNullable(open(window));
    }

    boolean hasOldWindowsToOpen() {
        return coming != null && old.first() < recentFrom;
    }

    /** When the next window is to be opened, once {@link #openWindows} has run. That is its start, unless the query opens late. */
    long nextStart() {
        return owed(requireNonNull(coming).first())
                + (opensLate ? windows().length() - windows().slide() : 0);
    }

    /** While this is set, each window is opened only for its last slide, or when somebody reads it. See {@link SlidingWindowBudget}. */
    void setOpensLate(boolean isLate) {
        if (isLate != opensLate) {
            opensLate = isLate;
            sharedPlan.onOpeningChanged();
        }
    }

    /** Which windows are old, recent or yet to come was decided by a time that was wrong or is long past, so it is decided again as at a start. */
    void onTimeCorrected() {
        old = old.startingFrom(finalBefore());
        coming = null;
        recentFrom = Long.MAX_VALUE;
    }

    /** The verdict is stored, and lasts until the window expires. The caller syncs it before anybody hears of it. */
    void giveUp(Span window) {
        holdFinal(window);
        finals.putGivenUp(sharedPlan.plan().fingerprint(), window, definition.id());
        givenUp.put(window, true);
        answerCache.remove(window.start());
    }

    public boolean hasGivenUp(Span window) {
        if (givenUp.size() > 2 * sharedPlan.pendingAnswers().size() + SPARE_VERDICTS) {
            givenUp.clear();
        }
        return givenUp.computeIfAbsent(
                window, _ -> finals.isGivenUp(sharedPlan.plan().fingerprint(), window, definition.id()));
    }

    /** Finals of windows that ended by that time may have been deleted. A query that was added later has shown none. */
    void onFinalsExpired(long time) {
        if (!hasOwnKeep()) {
            expiredBy = !definition.isLookBack() && definition.createdAt() <= time ? time : 0;
        }
    }

    /** The same for a query with a keep of its own, when the sites have sealed that time. A window that is still owed does not expire. */
    public void expireByOwnKeep(long sealed) {
        long time =
                Math.min(sealed - keptMillis(), windows().window(neededFrom()).end() - 1);
        expiredBy = definition.createdAt() <= time ? Math.max(expiredBy, time) : expiredBy;
    }

    /** @param sealed the time by which windows expire */
    public StoredHistory storedHistory(long sealed) {
        long createdAt = definition.createdAt();
        long expired = Math.max(expiredBy(), keepsAllAt(sealed) ? Long.MIN_VALUE : sealed - keptMillis());
        long heldUntil = createdAt + keptMillis();
        Plan plan = sharedPlan.plan();
        return new StoredHistory(
                finals,
                plan,
                definition.id(),
                false,
                Math.max(expired, finalsWithheldUpTo()),
                window -> {
                    if (window.end() < createdAt) {
                        finals.hold(plan.fingerprint(), window, heldUntil);
                    }
                },
                sharedPlan.writtenOffSites());
    }

    /** Whether it must not show the window's stored final yet. */
    public boolean withholdsFinal(Span window) {
        return window.end() <= finalsWithheldUpTo()
                && finals.has(sharedPlan.plan().fingerprint(), window);
    }

    /** See {@link DefinitionPeriod#withholdsFinals}. */
    public boolean mayBeWithdrawn() {
        return period.withholdsFinals();
    }

    /** The end of the last such window. See also {@link SharedPlan#unconfirmedInheritors}. */
    private long finalsWithheldUpTo() {
        if (mayBeWithdrawn()) {
            return Long.MAX_VALUE;
        }
        return sharedPlan.unconfirmedInheritors().contains(definition.id()) ? definition.createdAt() : Long.MIN_VALUE;
    }

    public long expiredBy() {
        return Math.max(expiredBy, period.expiredBeforeEdits(sharedPlan.finalsMillis()));
    }

    /**
     * Whether it shows nothing more of the window. A later query with the same plan may have it made again, but that
     * answer can differ from one that this query has shown, as after a write-off.
     */
    public boolean hasRenounced(Span window) {
        return window.end() <= expiredBy() || hasGivenUp(window);
    }

    /** Null if the window is final or given up. */
    public @Nullable PendingAnswer open(Span window) {
        holdFinal(window);
        return sharedPlan.pendingAnswers().containsKey(window) || !isOver(window) ? sharedPlan.open(window) : null;
    }

    public void addFollower(QueryFollower subscription) {
        subscriptions.add(subscription);
        sharedPlan.onFollowersChanged(this);
        sharedPlan.wake();
    }

    /** The newest window whose final answer was copied. A new follower is shown no older final unless it asks. */
    public Optional<Span> newestCopy() {
        return newestCopy;
    }

    /** Lets every follower be shown the windows that have begun by then, which may have been final before it came. */
    public void extendReplays(long time) {
        subscriptions.forEach(subscription -> subscription.extendReplay(time));
    }

    /** Forgets the followers that have gone, and shows the others some of what they are owed. Returns whether more is. */
    public boolean serveFollowers(Now now) {
        if (subscriptions.removeIf(subscription -> !subscription.follower().isOpen())) {
            sharedPlan.onFollowersChanged(this);
        }
        answerCache.poll(hasFollowers(), now);
        boolean owesMore = false;
        for (QueryFollower subscription : subscriptions) {
            owesMore |= subscription.serve(now);
        }
        return owesMore;
    }

    void onCopied(Span window) {
        givenUp.remove(window);
        newestCopy = newestCopy.filter(newest -> newest.end() > window.end()).or(() -> Optional.of(window));
        subscriptions.forEach(subscription -> subscription.follower().onCopied(window));
    }

    /** See {@code AnswerReader.ownFinalsFrom}. */
    public long ownFinalsFrom() {
        return Math.max(
                sharedPlan.newFinalsFrom(),
                newestCopy
                        .map(copy -> copy.start() + windows().slide())
                        .orElse(windows().first()));
    }

    void publish(AnswerVersion shown) {
        subscriptions.forEach(subscription -> subscription.publish(shown));
    }

    public void disconnectFollowers() {
        subscriptions.forEach(subscription -> subscription.follower().onDisconnect());
    }

    void announceReplacement() {
        List.copyOf(subscriptions)
                .forEach(subscription -> subscription.follower().onReplaced());
    }

    void end() {
        subscriptions.forEach(subscription -> subscription.follower().onEnd());
        subscriptions.clear();
        sharedPlan.onFollowersChanged(this);
    }

    private boolean isOver(Span window) {
        return finals.has(sharedPlan.plan().fingerprint(), window) || hasGivenUp(window);
    }

    /** The start of its last window that has ended by that time. It is before its first if none has. */
    public long lastEndedBy(long time) {
        long next = windows().endingAfter(time).first();
        return (next < until() ? next : windows().startingFrom(until()).first())
                - windows().slide();
    }

    public Optional<Answer> newestFinal(long time) {
        long newest = lastEndedBy(time);
        return LongStream.iterate(
                        newest,
                        start -> start >= windows().first(),
                        start -> start - windows().slide())
                .limit(LOOK_BACK_WINDOWS)
                .mapToObj(windows()::window)
                .filter(window -> !sharedPlan.pendingAnswers().containsKey(window))
                .flatMap(window -> sharedPlan.finalAnswer(window, finals).stream())
                .findFirst();
    }

    private boolean hasMissed(Span window, long time) {
        return has(window) && window.end() <= time - RECENT_MILLIS;
    }

    private boolean hasRoom() {
        return sharedPlan.pendingAnswers().size()
                < MAX_UNCONFIRMED * sharedPlan.queries().size();
    }

    private static WindowSeries next(WindowSeries series) {
        return series.endingAfter(series.first() + series.length());
    }
}
