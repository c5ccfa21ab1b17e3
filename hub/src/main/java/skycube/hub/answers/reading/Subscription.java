package skycube.hub.answers.reading;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.QueryFollower;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.model.AnswerFollower;

/** One follower of one query: which windows it has yet to be shown, and from where it would have to resume. */
final class Subscription implements QueryFollower {
    /** It bounds the windows that one visit replays to a follower, or passes over. */
    private static final int WINDOWS_AT_ONCE = 16;

    private final LiveQueryState query;
    private final SharedPlan sharedPlan;
    private final FinalAnswerStore finals;
    private final GuardedFollower follower;
    /** It is shown no window that starts earlier. */
    private final long from;
    /** Of the windows that start by this time, it is not owed those that were final when it came. */
    private final long joinedAt;

    /** The windows that it has yet to be shown the present answer of, as far as they start by {@link #replayUpTo}. */
    private WindowSeries replay;

    private long replayUpTo;
    /** The windows from the oldest whose final answer it may lack. */
    private WindowSeries unsettled;
    /** The starts of those among them whose final answers it has been shown. */
    private final SortedSet<Long> shownFinals = new TreeSet<>();

    /** The starts of the windows whose final answers it was not shown, because they were withheld then. */
    private final SortedSet<Long> withheldFinals = new TreeSet<>();

    private @Nullable AnswerProvenance after;

    private Subscription(
            LiveQueryState query,
            FinalAnswerStore finals,
            GuardedFollower follower,
            OptionalLong from,
            @Nullable AnswerProvenance after,
            long time) {
        this.query = query;
        this.finals = finals;
        this.follower = follower;
        this.after = after;
        this.from = from.orElse(Long.MIN_VALUE);
        sharedPlan = query.sharedPlan();
        joinedAt = from.isPresent() ? Long.MIN_VALUE : time;
        replay = query.windows().startingFrom(from.orElse(time + 1));
        replayUpTo = Math.min(time, query.until() - 1);
        unsettled = query.windows().startingFrom(from.orElseGet(query::neededFrom));
        follower.onSettled(unsettled.first());
    }

    /** Has the follower shown the query's answers from that window on, or else the newest final one and all that are open. */
    static void begin(
            LiveQueryState query,
            FinalAnswerStore finals,
            GuardedFollower follower,
            OptionalLong from,
            @Nullable AnswerProvenance after,
            long time) {
        var subscription = new Subscription(query, finals, follower, from, after, time);
        query.addFollower(subscription);
        follower.onBegin(query.neededFrom());
        if (from.isEmpty()) {
            query.newestCopy().ifPresent(follower::onCopied);
            query.newestFinal(time).ifPresent(answer -> subscription.show(AnswerVersion.ofFinal(answer)));
            query.pendingAnswers().forEach(subscription::showCurrent);
            query.backlog().parked().want(query.windows().first(), Long.MAX_VALUE);
        }
    }

    @Override
    public AnswerFollower follower() {
        return follower;
    }

    @Override
    public void publish(AnswerVersion shown) {
        if (!awaitsReplay(shown.answer().window())) {
            follower.run(() -> show(shown));
        }
    }

    private void show(AnswerVersion shown) {
        Span window = shown.answer().window();
        if (window.start() < from || !query.has(window) || query.hasRenounced(window)) {
            return;
        }
        if (query.withholdsFinal(window)) {
            withheldFinals.add(window.start());
            return;
        }
        if (after != null && after.start() == window.start()) {
            if (!shown.follows(after)) {
                return;
            }
            after = null;
        }
        follower.onAnswer(shown.answer());
        if (shown.answer().isFinal() && window.start() >= unsettled.first()) {
            shownFinals.add(window.start());
            settle();
        }
    }

    /** Shows the window's present answer, or has one made. */
    private void showCurrent(PendingAnswer pending) {
        pending.answer().showTo(shown -> {
            if (follower.isOpen()) {
                follower.run(() -> show(shown));
            }
        });
    }

    @Override
    public void extendReplay(long time) {
        replayUpTo = Math.max(replayUpTo, Math.min(time, query.until() - 1));
    }

    @Override
    public boolean serve(Now now) {
        return follower.test(() -> showWhatIsOwed(now));
    }

    private boolean showWhatIsOwed(Now now) {
        long settledBefore = unsettled.first();
        for (int shown = 0; hasReleasedFinal() && shown < WINDOWS_AT_ONCE; shown++) {
            showPresent(query.windows().window(withheldFinals.removeFirst()));
        }
        for (int shown = 0; replay.first() <= replayUpTo && shown < WINDOWS_AT_ONCE; shown++) {
            Span window = replay.window(replay.first());
            if (query.withholdsFinal(window)) {
                return false;
            }
            replay = pastEmptyHours(replay.endingAfter(window.end()));
            showPresent(window);
        }
        settle();
        if (after != null
                && sharedPlan.pendingAnswers().get(query.windows().window(after.start()))
                        instanceof PendingAnswer awaited) {
            awaited.answer().await(after, now);
            return true;
        }
        return replay.first() <= replayUpTo || unsettled.first() != settledBefore || hasReleasedFinal();
    }

    private void showPresent(Span window) {
        if (query.hasParked(window)) {
            query.backlog().parked().want(window.start(), window.start() + 1);
        }
        Optional.ofNullable(sharedPlan.pendingAnswers().get(window))
                .ifPresentOrElse(
                        this::showCurrent,
                        () -> sharedPlan
                                .finalAnswer(window, finals)
                                .map(AnswerVersion::ofFinal)
                                .ifPresent(this::show));
    }

    private boolean hasReleasedFinal() {
        return !withheldFinals.isEmpty()
                && !query.withholdsFinal(query.windows().window(withheldFinals.first()));
    }

    /** Moves {@link #unsettled} past the windows of which the follower needs nothing more, and tells it so. */
    private void settle() {
        long before = unsettled.first();
        unsettled = unsettled.endingAfter(query.expiredBy());
        shownFinals.headSet(unsettled.first()).clear();
        for (int passed = 0; passed < WINDOWS_AT_ONCE; ) {
            Span window = unsettled.window(unsettled.first());
            if (!shownFinals.remove(window.start())) {
                if (!willNeverBeShown(window)) {
                    break;
                }
                passed++;
            }
            unsettled = unsettled.endingAfter(window.end());
        }
        if (unsettled.first() != before) {
            follower.onSettled(unsettled.first());
        }
    }

    /** A window that this hub merely lacks does not count, since the other hub may supply its final answer. */
    private boolean willNeverBeShown(Span window) {
        if (!query.has(window)
                || awaitsReplay(window)
                || withheldFinals.contains(window.start())
                || sharedPlan.pendingAnswers().containsKey(window)
                || query.hasUnopened(window)) {
            return false;
        }
        return query.hasGivenUp(window)
                || (window.start() <= joinedAt && finals.has(sharedPlan.plan().fingerprint(), window));
    }

    private boolean awaitsReplay(Span window) {
        return window.start() >= replay.first() && window.start() <= replayUpTo;
    }

    /** Skips the windows that are not open, not parked, and not in an hour with stored finals. One that is opened later is published then. */
    private WindowSeries pastEmptyHours(WindowSeries windows) {
        Span first = windows.window(windows.first());
        Span open = sharedPlan.pendingAnswers().ceilingKey(first);
        long unfinished = Math.min(open == null ? Long.MAX_VALUE : open.start(), query.oldestParkedFrom(first.start()));
        long stored = finals.firstEndFrom(first.end()).orElse(Long.MAX_VALUE) - windows.length();
        return windows.startingFrom(Math.min(Math.min(stored, replayUpTo + 1), unfinished));
    }
}
