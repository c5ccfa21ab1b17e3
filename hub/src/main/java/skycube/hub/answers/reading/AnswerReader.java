package skycube.hub.answers.reading;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.policy.AnswerClock;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.StoredHistory;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.answers.windows.WatchedPlans;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.links.LinkState;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.FailureBoundary;
import skycube.wire.QueryDefinition;

/** Finds one window's answer for a reader: in the stored finals, or in the window's {@link PendingAnswer}, which it opens if need be. */
public final class AnswerReader {
    private final SharedPlans sharedPlans;
    private final FinalAnswerStore finals;
    private final WindowExpiry expiry;
    private final LinkState links;
    private final AnswerClock clock;
    private final WatchedPlans watched;
    private final SyncedWindows ledger;
    private final FailureBoundary failures;

    public AnswerReader(
            SharedPlans sharedPlans,
            FinalAnswerStore finals,
            WindowExpiry expiry,
            LinkState links,
            AnswerClock clock,
            WatchedPlans watched,
            SyncedWindows ledger,
            FailureBoundary failures) {
        this.failures = failures;
        this.ledger = ledger;
        this.watched = watched;
        this.clock = clock;
        this.sharedPlans = sharedPlans;
        this.finals = finals;
        this.expiry = expiry;
        this.links = links;
    }

    public CompletableFuture<AnswerReply> read(
            QueryDefinition definition, long start, @Nullable String after, Now now) {
        AnswerProvenance revision = after == null ? null : AnswerProvenance.parse(after);
        if (revision != null && revision.start() != start) {
            throw new IllegalArgumentException("that is a revision of the window that starts at " + revision.start());
        }
        noteRead(definition);
        long time = clock.read(now); // The last turn may have been long.
        return find(definition, start, revision, time, now);
    }

    public boolean follow(
            QueryDefinition definition, OptionalLong from, @Nullable String after, AnswerFollower follower) {
        AnswerProvenance revision = after == null ? null : AnswerProvenance.parse(after);
        noteRead(definition);
        Optional<LiveQueryState> query = sharedPlans.query(definition);
        var guarded = new GuardedFollower(follower, definition.name(), failures);
        query.ifPresent(found -> Subscription.begin(found, finals, guarded, from, revision, clock.time()));
        return query.isPresent();
    }

    /** From which start on the hub has made the query's finals since it started, after the newest that it copied. */
    public OptionalLong ownFinalsFrom(QueryDefinition definition) {
        return sharedPlans
                .partsOf(definition)
                .mapToLong(LiveQueryState::ownFinalsFrom)
                .filter(start -> start != Long.MAX_VALUE)
                .min();
    }

    public Optional<StoredHistory> storedHistory(QueryDefinition definition) {
        return sharedPlans.query(definition).map(expiry::historyOf);
    }

    public boolean isParked(QueryDefinition definition, long start) {
        return sharedPlans
                .query(definition)
                .filter(query -> query.hasParked(definition.windows().window(start)))
                .isPresent();
    }

    /** The positions of the sites that have reported records in those windows, which need not have begun. */
    public Map<String, Long> sitesWithRecordsIn(QueryDefinition definition, List<Span> windows) {
        var positions = new HashMap<String, Long>();
        sharedPlans
                .query(definition)
                .map(LiveQueryState::sharedPlan)
                .ifPresent(plan -> windows.stream()
                        .flatMap(window -> plan
                                .panes()
                                .map(panes -> panes.idsIn(window))
                                .orElseGet(() -> List.of(new WindowId(plan.view(window), window)))
                                .stream())
                        .distinct()
                        .forEach(id -> {
                            WindowSnapshot snapshot = ledger.snapshotOf(id);
                            plan.sitesIn(id.window()).stream()
                                    .filter(site -> snapshot.siteTotals(site.name()) != null)
                                    .flatMap(site -> snapshot
                                            .contribution(
                                                    site.placeAt(id.window().start()))
                                            .stream())
                                    .filter(part -> part.records() > 0)
                                    .forEach(part -> positions.merge(part.site(), part.through(), Math::max));
                        }));
        return positions;
    }

    /** Any thread may call it. */
    public Optional<Answer> peek(QueryDefinition definition, long start, Now now) {
        return sharedPlans
                .query(definition)
                .flatMap(query -> query.answerCache().get(start, now));
    }

    /** Whether the definition's first window has its final answer, or never will. */
    public boolean isOver(QueryDefinition definition) {
        Span window = definition.windows().window(definition.windows().first());
        return sharedPlans
                .query(definition)
                .filter(query -> query.hasUnopened(window)
                        || query.sharedPlan().pendingAnswers().containsKey(window))
                .isEmpty();
    }

    /** The answer for the definition's first window, if it is up to date and not final. */
    public Optional<Answer> openAnswer(QueryDefinition definition) {
        Span window = definition.windows().window(definition.windows().first());
        return sharedPlans
                .query(definition)
                .map(query -> query.sharedPlan().pendingAnswers().get(window))
                .flatMap(pending -> pending.answer().current())
                .map(AnswerVersion::answer);
    }

    /** The newest answer for the definition's first window, while readers get an earlier one because its bounds are wide. */
    public Optional<Answer> heldAnswer(QueryDefinition definition, Now now) {
        return firstPendingOf(definition).flatMap(pending -> pending.answer().delayed(now));
    }

    /** The sites that no longer have the records of the definition's first window. */
    public Set<String> sitesThatLack(QueryDefinition definition) {
        return firstPendingOf(definition)
                .map(pending -> pending.inquiry().expiredAt())
                .orElse(Set.of());
    }

    /** Sites report a one-time question at its own pace without being told. */
    private void noteRead(QueryDefinition definition) {
        if (!definition.isLookBack()) {
            sharedPlans.query(definition).ifPresent(query -> watched.onRead(query.sharedPlan()));
        }
    }

    private Optional<PendingAnswer> firstPendingOf(QueryDefinition definition) {
        return sharedPlans
                .query(definition)
                .map(query -> query.sharedPlan().pendingAnswers().get(query.firstWindow()));
    }

    private CompletableFuture<AnswerReply> find(
            QueryDefinition definition, long start, @Nullable AnswerProvenance revision, long time, Now now) {
        LiveQueryState query = sharedPlans.query(definition).orElse(null);
        Span window = definition.windows().window(start);
        if (query == null || !definition.windows().has(window)) {
            return CompletableFuture.completedFuture(new AnswerReply.NotFound(
                    "the query's windows start at " + definition.windows().first() + " and then every "
                            + definition.windows().slide() + " ms"));
        }
        if (expiry.verdictOn(query, window).orElse(null) instanceof AnswerReply verdict) {
            return CompletableFuture.completedFuture(verdict);
        }
        if (!query.has(window)) {
            return CompletableFuture.completedFuture(
                    new AnswerReply.NotFound("that window has a later definition of the query, or has expired"));
        }
        PendingAnswer pending = query.sharedPlan().pendingAnswers().get(window);
        Optional<AnswerReply> known = pending != null ? Optional.empty() : lookUp(query, window, revision, time, now);
        if (known.isPresent()) {
            return CompletableFuture.completedFuture(known.get());
        }
        // A final can be copied while the reader waits.
        return requireNonNull(query.open(window))
                .read(revision, now)
                .thenApply(reply -> query.withholdsFinal(window) ? refusalOfWithheldFinal(query) : reply);
    }

    private static AnswerReply refusalOfWithheldFinal(LiveQueryState query) {
        return new AnswerReply.NotYet(
                query.mayBeWithdrawn()
                        ? "the query has been replaced, and this hub has yet to hear that a quorum of the sites has stored that. Ask again, or ask the other hub"
                        : "this hub's final of that window is older than the query, and it may have missed a write-off since. It must first hear the other hub, or every site in service");
    }

    /** For a window that has not expired and is not pending. It is empty if the window should be opened. */
    private Optional<AnswerReply> lookUp(
            LiveQueryState query, Span window, @Nullable AnswerProvenance after, long time, Now now) {
        query.holdFinal(window);
        if (query.withholdsFinal(window)) {
            return Optional.of(refusalOfWithheldFinal(query));
        }
        return query.sharedPlan()
                .finalAnswer(window, finals)
                .map(answer -> AnswerVersion.ofFinal(answer).asFinalAfter(after))
                .or(() -> {
                    if (window.start() > time) {
                        return Optional.of(
                                after == null
                                                && window.start()
                                                        > links.sites().time().latest(now)
                                        ? new AnswerReply.NotFound("that window has not begun")
                                        : new AnswerReply.NotYet("that window has not begun here"));
                    }
                    return Optional.empty();
                });
    }
}
