package skycube.outer.hub;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.WindowSeries;
import skycube.duckdb.SharedCapacity;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.hub.model.QueryHistories;
import skycube.outer.UnansweredException;
import skycube.wire.QueryDefinition;

/**
 * Gives one follower the answers of one definition of a derived query. A thread of its own looks for windows that have begun or ended, or
 * whose sources have changed, and reads those again. The newest come first, and an open one is revised once in each refresh at most.
 */
final class DerivedFollower {

    private static final long POLL_MILLIS = 250;

    /** The sites seal a window one after the other. This gathers those changes, and spaces the tries after a failure. */
    private static final long ENDED_REFRESH_MILLIS = 1_000;

    /** A window that ended this long before the newest waits its turn behind the live ones of all queries. */
    private static final long LIVE_MILLIS = 30_000;

    /** Between two questions to the hub, it goes by the machine's clock. */
    private static final long HUB_ASKED_MILLIS = 5_000;

    /** A follower is owed only the finals of any older windows than so many, which takes no memory. */
    private static final int MAX_UNSETTLED = 1_024;

    private static final class Window {
        boolean isDue = true;
        boolean wasEnded;
        /** Whether its last read found that it can never be final at this hub. */
        boolean isLost;

        long readAt = Long.MIN_VALUE;
        String sent = "";
    }

    private final DerivedAnswers answers;
    private final HubThreadCaller hub;
    private final SourceChanges changes;
    private final SharedCapacity backlog;
    private final QueryDefinition query;
    private final AnswerFollower follower;

    /** By their starts, those that the follower may be owed more of. */
    private final NavigableMap<Long, Window> unsettled = new TreeMap<>();

    private @Nullable DerivedRevision after;
    private WindowSeries coming;

    /** The starts from {@code overflowFrom} and before {@code overflowTo} are those of the windows beyond {@link #MAX_UNSETTLED}. */
    private long overflowFrom;

    private long overflowTo;

    private Supplier<QueryHistories> histories = () -> QueryHistories.EMPTY;
    private List<DefinitionPeriod> periods = List.of();
    private List<DefinitionPeriod> upstream = List.of();
    private SourceChanges.Roots roots = new SourceChanges.Roots(List.of());
    private long clockOffset;
    private long hubAskedAt;
    private long seenVersion;
    private long lastOfBacklog;
    private long reportedSettled = Long.MIN_VALUE;

    /** A follower that gave a first window gets each one's first answer in order. Any other is owed only the newest of the old finals. */
    private boolean isInOrder;

    private long joinedAt;

    DerivedFollower(
            DerivedAnswers answers,
            HubThreadCaller hub,
            SourceChanges changes,
            SharedCapacity backlog,
            QueryDefinition query,
            @Nullable String after,
            AnswerFollower follower) {
        this.answers = answers;
        this.hub = hub;
        this.changes = changes;
        this.backlog = backlog;
        this.query = query;
        this.after = after == null ? null : DerivedRevision.parse(after);
        this.follower = follower;
        coming = query.windows();
    }

    /** It is for the hub's thread. */
    boolean begin(Hub it, OptionalLong from, Now now) {
        histories = it::histories;
        periods = it.historyOf(query).periods();
        if (!(it.histories().periodOf(query).orElse(null) instanceof DefinitionPeriod period)) {
            return false;
        }
        joinedAt = readHub(it, now);
        isInOrder = from.isPresent();
        long newestFinal = Math.min(it.neededFrom(query), period.until()) - coming.slide();
        coming = it.retention(now).keptWindows(period).startingFrom(from.orElse(newestFinal));
        overflowFrom = coming.first();
        coming = isInOrder
                ? coming
                : coming.startingFrom(Math.min(joinedAt, period.until()) - MAX_UNSETTLED * coming.slide());
        overflowTo = coming.first();
        WindowSeries uncopied = query.windows().endingAfter(Math.max(0, roots.newestCopiedEnd()));
        if (!isInOrder && uncopied.first() > query.windows().first()) {
            follower.onCopied(uncopied.window(uncopied.first() - uncopied.slide()));
        }
        reportSettled();
        hub.start(this::work);
        return true;
    }

    private long readHub(Hub it, Now now) {
        roots = changes.follow(it, query, query.windows().slide());
        List<DefinitionPeriod> present = it.histories().upstreamPeriodsOf(query).toList();
        if (!present.equals(upstream)) {
            upstream = present;
            unsettled.values().forEach(window -> window.isDue = true);
        }
        hubAskedAt = hub.wallMillis();
        clockOffset = it.time(now) - hubAskedAt;
        return it.time(now);
    }

    private void work() {
        try {
            while (follower.isOpen() && takeStep()) {
                hub.pause(reviseOneOldWindow() ? 0 : POLL_MILLIS);
            }
        } catch (InterruptedException | RuntimeException | StackOverflowError e) {
            if (hub.reportIfUnexpected(Kind.STREAM, query.name(), e)) {
                follower.onFailure();
            } else {
                follower.onDisconnect();
            }
        }
    }

    /** Returns false once the definition has nothing more to give. */
    private boolean takeStep() throws InterruptedException {
        if (!(histories.get().periodOf(query).orElse(null) instanceof DefinitionPeriod period)) {
            follower.onEnd();
            return false;
        }
        noticeReplacement();
        if (Math.abs(hub.wallMillis() - hubAskedAt) >= HUB_ASKED_MILLIS
                || !roots.wereFollowedAt(changes.version())
                || !histories.get().upstreamPeriodsOf(query).toList().equals(upstream)) {
            hub.ask(this::readHub);
        }
        long unsettledEnd = Math.min(roots.unsettledEnd(), period.contestedFrom());
        long version = changes.version();
        long changedEnd = roots.oldestChangeSince(seenVersion, 0);
        seenVersion = version;
        unsettled.tailMap(changedEnd - coming.length(), true).values().forEach(window -> window.isDue = true);
        unsettled.tailMap(period.until(), true).clear();
        while (coming.first() <= Math.min(time(), period.until() - 1) && !(isInOrder && awaitsFirstAnswer())) {
            boolean isOld = !isInOrder
                    && !unsettled.isEmpty()
                    && coming.first() + coming.length() + coming.slide() + LIVE_MILLIS < joinedAt;
            if (!isOld || answers.stored(query, coming.window(coming.first())).isEmpty()) {
                unsettled.put(coming.first(), new Window());
            }
            coming = coming.startingFrom(coming.first() + 1);
        }
        while (unsettled.tailMap(overflowTo).size() > MAX_UNSETTLED) {
            long oldest = unsettled.tailMap(overflowTo, true).pollFirstEntry().getKey();
            overflowFrom = overflowFrom < overflowTo ? overflowFrom : oldest;
            overflowTo = oldest + coming.slide();
        }
        if (overflowFrom < overflowTo
                && overflowFrom + coming.length() < unsettledEnd
                && unsettled.headMap(overflowTo).isEmpty()) {
            unsettled.put(overflowFrom, new Window());
            overflowFrom += coming.slide();
        }
        for (long start : List.copyOf(unsettled.tailMap(firstLiveStart(), true).keySet())) {
            revise(start);
        }
        // No change will come for these. So each is read until it is final, or says that it has read an expired window.
        Collection<Window> overdue =
                unsettled.headMap(unsettledEnd - coming.length(), false).values();
        overdue.removeIf(window -> window.wasEnded && !window.isDue && window.isLost);
        overdue.forEach(window -> window.isDue |= window.wasEnded);
        reportSettled();
        return !unsettled.isEmpty() || overflowFrom < overflowTo || coming.first() < period.until();
    }

    private void noticeReplacement() {
        List<DefinitionPeriod> present = histories.get().of(query.queryId()).periods();
        if (!present.equals(periods)) {
            periods = present;
            unsettled.values().forEach(window -> window.isDue = true);
            hub.ask((_, _) -> {
                follower.onReplaced();
                return true;
            });
        }
    }

    private boolean awaitsFirstAnswer() {
        return !unsettled.isEmpty() && unsettled.lastEntry().getValue().sent.isEmpty();
    }

    private long firstLiveStart() {
        return time() - coming.length() - coming.slide() - LIVE_MILLIS;
    }

    /** The old windows take turns. Returns whether one of them has been given an answer, or has waited for its turn. */
    private boolean reviseOneOldWindow() throws InterruptedException {
        NavigableMap<Long, Window> old = unsettled.headMap(firstLiveStart(), false);
        Optional<Long> next = Stream.concat(
                        old.entrySet().stream().filter(window -> window.getKey() > lastOfBacklog),
                        old.entrySet().stream())
                .filter(window -> window.getValue().isDue || !window.getValue().wasEnded)
                .map(Map.Entry::getKey)
                .findFirst();
        if (next.isEmpty()) {
            return false;
        }
        lastOfBacklog = next.get();
        if (after == null
                && answers.stored(query, coming.window(lastOfBacklog)).orElse(null) instanceof Answer stored) {
            return send(stored);
        }
        if (!hub.awaitPlace(backlog, query.owner(), POLL_MILLIS)) {
            return true;
        }
        try {
            return revise(lastOfBacklog);
        } finally {
            backlog.giveBack(query.owner(), 1);
        }
    }

    /** Returns whether it has read an answer. A rule judges only the oldest of its open windows. */
    private boolean revise(long start) throws InterruptedException {
        Window window = requireNonNull(unsettled.get(start));
        long time = time();
        boolean hasEnded = start + coming.length() <= time;
        long refresh = hasEnded ? ENDED_REFRESH_MILLIS : query.refreshMillis() * 3 / 4;
        if ((!window.isDue && window.wasEnded == hasEnded)
                || (window.readAt > time - refresh && window.readAt <= time)
                || (!follower.needsEveryPosition() && start + coming.length() - coming.slide() > time)) {
            return false;
        }
        window.readAt = time;
        boolean hasEndedAtHub = hasEnded && (window.wasEnded || start + coming.length() <= hub.ask(Hub::endedBy));
        try {
            DerivedAnswers.Outcome outcome = answers.outcome(
                    query,
                    start,
                    after != null && after.start() == start ? after : null,
                    !follower.needsEveryPosition(),
                    () -> !follower.isOpen());
            Answer answer = outcome.answer().orElseThrow();
            window.isLost = outcome.loss().isPresent();
            window.isDue = DerivedRevision.of(answer)
                    .filter(DerivedRevision::awaitsClaim)
                    .isPresent();
            window.wasEnded = hasEndedAtHub;
            return send(answer);
        } catch (UnansweredException e) {
            if (e.reason() == UnansweredException.Reason.EXPIRED || e.reason() == UnansweredException.Reason.FAILED) {
                unsettled.remove(start);
            }
            return !unsettled.containsKey(start);
        }
    }

    private boolean send(Answer answer) {
        long start = answer.window().start();
        Window window = requireNonNull(answer.isFinal() ? unsettled.remove(start) : unsettled.get(start));
        after = after != null && after.start() == start ? null : after;
        if (answer.isFinal() && answer.window().end() <= roots.newestCopiedEnd()) {
            follower.onCopied(answer.window());
        }
        if (!window.sent.equals(answer.revision() + answer.missing())) {
            window.sent = answer.revision() + answer.missing();
            follower.onAnswer(answer);
        }
        return true;
    }

    private void reportSettled() {
        long before = Math.min(
                unsettled.isEmpty() ? coming.first() : unsettled.firstKey(),
                overflowFrom < overflowTo ? overflowFrom : Long.MAX_VALUE);
        if (before > reportedSettled) {
            reportedSettled = before;
            follower.onSettled(before);
        }
    }

    private long time() {
        return hub.wallMillis() + clockOffset;
    }
}
