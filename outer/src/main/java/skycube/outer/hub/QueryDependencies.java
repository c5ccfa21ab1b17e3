package skycube.outer.hub;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.hub.Hub;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.StandingQuery;
import skycube.outer.UnansweredException;
import skycube.outer.UnansweredException.Reason;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.SourceColumn;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/**
 * Keeps each derived query fit to read its sources: they exist, have the columns that it reads, and do not read it in turn. A change of a
 * source is checked in the turn that makes it. That alone would let two hubs pass each other, so a new reader is checked again once no change
 * that was made without knowing of it can still be acknowledged. It is safe for any thread.
 */
public record QueryDependencies(HubThreadCaller hub, StandingAnswerService standing) {
    /** How many queries one may rest on, directly or through others. */
    private static final int MAX_UPSTREAM = 32;

    /**
     * As {@link Hub#register}.
     *
     * @throws UnansweredException with the reason {@code CONFLICT}, if the request would leave a query unable to read its sources
     */
    public RegistrationResult register(
            QueryRequest request, Consumer<Hub> requireRoom, Predicate<QueryDefinition> mayReplace) {
        RegistrationResult result = hub.await(
                0,
                (it, now) -> it.register(
                        request,
                        () -> {
                            requireFit(request, OptionalLong.empty(), it.histories());
                            requireRoom.accept(it);
                        },
                        holder -> mayReplace.test(holder)
                                && requireFit(request, OptionalLong.of(holder.queryId()), it.histories()),
                        now));
        if (!(result instanceof RegistrationResult.Registered(StandingQuery added, boolean isNew))
                || !added.definition().isDerived()) {
            return result;
        }
        QueryDefinition reader = added.definition();
        if (!hub.await(0, (it, now) -> it.awaitRacingChanges(reader, now))) {
            return new RegistrationResult.Unconfirmed();
        }
        if (problemOf(reader, hub.ask((it, _) -> it.histories())).orElse(null) instanceof String problem) {
            boolean isUndone = isNew
                    && hub.await(0, (it, now) -> it.delete(added.name(), OptionalLong.of(reader.id()), now))
                            == DeletionResult.DELETED;
            throw new UnansweredException(
                    Reason.CONFLICT,
                    "after a change at the other hub, " + problem
                            + (isUndone
                                    ? ". The query was not kept"
                                    : ". The query is suspended until it is replaced or deleted"));
        }
        return result;
    }

    /** As {@link Hub#renew}. The result fails like {@link #register} if the request would leave a query unable to read its sources. */
    public CompletableFuture<RegistrationResult> renew(QueryRequest request, QueryDefinition present) {
        return hub.ask((it, now) -> it.renew(
                request, present, () -> requireFit(request, OptionalLong.of(present.queryId()), it.histories()), now));
    }

    /** Whether that definition was cut for columns that its sources no longer have. */
    public boolean isUnfit(QueryDefinition query) {
        return query.isDerived()
                && problemOf(query, hub.ask((it, _) -> it.histories())).isPresent();
    }

    /** Throws what {@link #register} would for the request's sources and readers, and changes nothing. */
    public void check(QueryRequest request, Predicate<QueryDefinition> mayReplace) {
        hub.ask((it, _) -> requireFit(
                request,
                it.definition(request.name()).filter(mayReplace).stream()
                        .mapToLong(QueryDefinition::queryId)
                        .findAny(),
                it.histories()));
    }

    /** Why that definition cannot read its sources, if it cannot. */
    Optional<String> problemOf(QueryDefinition reader, QueryHistories histories) {
        return problemOf(
                standing.compile(reader).derived().orElseThrow(), OptionalLong.of(reader.queryId()), histories);
    }

    private Optional<String> problemOf(DerivedCut cut, OptionalLong self, QueryHistories histories) {
        Set<Long> upstream = histories.upstreamOf(
                cut.sources().stream().map(DerivedCut.Source::query).toList());
        if (self.isPresent() && upstream.contains(self.getAsLong())) {
            return Optional.of(
                    "the query would read its own answers, directly or through others, and a cycle has no answer");
        }
        if (upstream.size() > MAX_UPSTREAM) {
            return Optional.of("a query may rest on " + MAX_UPSTREAM + " others at most");
        }
        return cut.sources().stream()
                .flatMap(source -> (histories.of(source.query()).periods().isEmpty()
                                ? Optional.of(
                                        "answers." + source.name() + " has been deleted, or has yet to reach this hub")
                                : Stream.concat(
                                                Stream.of(histories
                                                        .of(source.query())
                                                        .newest()),
                                                histories.of(source.query()).proposals())
                                        .flatMap(definition ->
                                                lostColumn(
                                                        source,
                                                        standing.compile(definition)
                                                                .asSource())
                                                        .stream())
                                        .findFirst()
                                        .map(column -> "answers." + source.name() + " no longer has " + column))
                        .stream())
                .findFirst();
    }

    /** It is for the hub's thread. Returns true, or throws. */
    private boolean requireFit(QueryRequest request, OptionalLong replaced, QueryHistories histories) {
        Optional<DerivedCut> cut = request.cut().flatMap(CutQueryCodec::loadDerived);
        cut.flatMap(own -> problemOf(own, replaced, histories)).ifPresent(QueryDependencies::refuse);
        List<Long> sources =
                request.cut().map(StoredQueryDecomposition::sources).orElse(List.of());
        histories.upstreamOf(sources).stream()
                .flatMap(id -> histories.of(id).entries().reversed().stream().limit(1))
                .filter(source ->
                        request.alert().isPresent() && source.options().onDemand())
                .findFirst()
                .ifPresent(source -> {
                    throw new SqlException(
                            "a rule cannot read answers." + source.name()
                                    + ", which is on demand. Give that query another \"live\"",
                            1,
                            1);
                });
        replaced.ifPresent(id -> requireReadersFit(request, id, histories));
        return true;
    }

    /** A reader's name may be outside the client's scope, so no refusal has it. */
    private void requireReadersFit(QueryRequest request, long id, QueryHistories histories) {
        for (QueryDefinition reader : histories.readers()) {
            if (request.options().onDemand()
                    && reader.alert().isPresent()
                    && histories.upstreamOf(reader.sources()).contains(id)) {
                refuse("a rule reads this query's answers, so it cannot be on demand");
            }
            standing.compile(reader).derived().orElseThrow().sources().stream()
                    .filter(source -> source.query() == id)
                    .flatMap(source -> lostColumn(source, standing.columnsAsSource(request)).stream())
                    .findFirst()
                    .ifPresent(column ->
                            refuse("a query in its read_by reads " + column + ". Replace or delete that query first"));
        }
    }

    private static Optional<String> lostColumn(DerivedCut.Source source, List<SourceColumn> present) {
        return source.read().stream()
                .map(source.columns()::get)
                .filter(wanted -> present.stream()
                        .noneMatch(column -> wanted.canHold(column)
                                && (column.role() == wanted.role()
                                        || (column.role() == SourceColumn.Role.TOTAL
                                                && wanted.role() == SourceColumn.Role.VALUE))))
                .findFirst()
                .map(column -> "the column \"%s\" as a %s of the type %s"
                        .formatted(
                                column.name(),
                                switch (column.role()) {
                                    case KEY -> "group column";
                                    case TOTAL -> "count or sum";
                                    default -> "value";
                                },
                                column.type()));
    }

    private static void refuse(String problem) {
        throw new UnansweredException(Reason.CONFLICT, problem + ". Nothing was changed");
    }
}
