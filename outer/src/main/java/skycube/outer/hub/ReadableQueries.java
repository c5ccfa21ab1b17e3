package skycube.outer.hub;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.wire.QueryDefinition;

/**
 * The standing queries and their answers, as one reader may see them. This is the only way to another's shared query, and all that it gives of one
 * has passed a {@link SharedAnswerFilter}. A route that goes by {@link ReaderScope#includes} alone does not find such a query. Safe for any thread.
 */
public record ReadableQueries(Hub hub, StandingAnswerService standing, ReaderScope scope) {
    /** Whether the reader may read some of that query's windows. */
    public boolean includes(QueryDefinition query) {
        return scope.includes(query) || !periodsOf(query).isEmpty();
    }

    public Optional<QueryDefinition> find(String name) {
        return hub.definition(name).filter(this::includes);
    }

    /** Those of that query's definitions whose windows the reader may read. A replacement without {@code shared} takes all of them back. */
    public List<DefinitionPeriod> periodsOf(QueryDefinition query) {
        return periodsOf(query, hub.historyOf(query));
    }

    List<DefinitionPeriod> periodsOf(QueryDefinition query, QueryHistory history) {
        if (scope.includes(query)) {
            return history.periods();
        }
        return !isShared(history)
                ? List.of()
                : history.periods().stream()
                        .filter(period -> filterOf(period.definition()).isPresent())
                        .toList();
    }

    /** @throws UnansweredException if the reader may read none of that definition's windows */
    public void requireReadable(QueryDefinition definition) {
        var _ = filterFor(definition);
    }

    /** As {@link StandingAnswerService#answer}. */
    public Answer answer(Function<Hub, QueryDefinition> query, long start, @Nullable String after)
            throws InterruptedException {
        var filter = new AtomicReference<SharedAnswerFilter>();
        try {
            Answer whole = standing.read(
                            it -> {
                                QueryDefinition definition = query.apply(it);
                                filter.set(filterFor(definition).orElse(null));
                                return definition;
                            },
                            start,
                            after,
                            () -> Optional.ofNullable(filter.get()))
                    .answer();
            return filter.get() instanceof SharedAnswerFilter own ? own.apply(whole) : whole;
        } catch (UnansweredException e) {
            throw filter.get() == null ? e : withoutDetail(e);
        }
    }

    /** As {@link StandingAnswerService#follow}, and likewise for the hub's thread only. The follower's stream ends once the query is no longer shared. */
    public boolean follow(String name, OptionalLong from, @Nullable String after, AnswerFollower follower, Now now) {
        return find(name).isPresent()
                && hub.follow(
                        name,
                        from,
                        follower,
                        (query, start, one) -> standing.followDefinition(
                                hub,
                                query,
                                start,
                                after,
                                scope.includes(query) ? one : new FilteredFollower(this, query, one, follower),
                                scope.includes(query) ? Optional.empty() : filterOf(query),
                                now));
    }

    /**
     * It is empty if the reader sees that definition's answers whole.
     *
     * @throws UnansweredException if the reader sees nothing of them
     */
    Optional<SharedAnswerFilter> filterFor(QueryDefinition definition) {
        return scope.includes(definition)
                ? Optional.empty()
                : Optional.of(filterOf(definition)
                        .filter(_ -> isShared(hub.historyOf(definition)))
                        .orElseThrow(() -> new UnansweredException(
                                UnansweredException.Reason.NOT_FOUND,
                                "the definition that this window has is not shared with this token")));
    }

    /** The message of a failure of the query's SQL may quote any row. */
    static UnansweredException withoutDetail(UnansweredException failure) {
        return switch (failure.reason()) {
            case NOT_FOUND, EXPIRED -> failure;
            case NOT_YET ->
                new UnansweredException(
                        failure.reason(), "this hub has no such answer just now; ask again, or ask the other hub");
            default ->
                new UnansweredException(
                        failure.reason(), "the shared query fails for this window, and only its owner is told why");
        };
    }

    private Optional<SharedAnswerFilter> filterOf(QueryDefinition definition) {
        return definition.options().isShared()
                ? standing.sharedFilter(definition, scope.condition().orElseThrow(), hub::fleet)
                : Optional.empty();
    }

    private static boolean isShared(QueryHistory history) {
        return !history.periods().isEmpty() && history.newest().options().isShared();
    }

    /**
     * It follows a definition that the reader may not read too, and drops its answers, so that the stream learns of the next one.
     *
     * @param next takes that definition's answers
     * @param stream takes those of all definitions
     */
    private record FilteredFollower(
            ReadableQueries reader, QueryDefinition definition, AnswerFollower next, AnswerFollower stream)
            implements AnswerFollower {
        @Override
        public void onAnswer(Answer answer) {
            if (reader.includes(definition)) {
                reader.filterOf(definition).ifPresent(filter -> next.onAnswer(filter.apply(answer)));
            } else {
                stream.onEnd();
            }
        }

        @Override
        public void onSettled(long before) {
            next.onSettled(before);
        }

        @Override
        public void onCopied(Span window) {
            next.onCopied(window);
        }

        @Override
        public boolean needsEveryPosition() {
            return next.needsEveryPosition();
        }

        @Override
        public void onReplaced() {
            next.onReplaced();
        }

        @Override
        public void onEnd() {
            next.onEnd();
        }

        @Override
        public void onDisconnect() {
            next.onDisconnect();
        }

        @Override
        public void onFailure() {
            next.onFailure();
        }

        @Override
        public boolean isOpen() {
            return next.isOpen();
        }
    }
}
