package skycube.app.alerts;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.alerts.AnswerFeed;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.HubStatus;
import skycube.hub.model.JudgedWindows;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.SiteShares;
import skycube.outer.cut.RowLocations;
import skycube.outer.hub.CompiledQuery;
import skycube.outer.hub.OtherWindowAsker;
import skycube.outer.hub.StandingAnswerService;
import skycube.wire.Fleet;
import skycube.wire.OverdueProducers;
import skycube.wire.QueryDefinition;

/** Gives alerts the answers that a stream gets, without the sites that cannot be in their rows. */
public record HubAnswerFeed(
        Hub hub,
        Streams streams,
        Questions questions,
        Predicate<QueryDefinition> hasUpperLimit,
        Function<QueryDefinition, RowLocations> locations,
        Function<QueryDefinition, Optional<QuerySuspension>> outerFailures,
        Predicate<QueryDefinition> knowsSites)
        implements AnswerFeed {
    /** As {@link OtherWindowAsker#ask}. */
    public interface Questions {
        CompletableFuture<Answer> ask(Hub hub, QueryDefinition query, Span window, Now now);
    }

    /** As {@link Hub#follow}. */
    public interface Streams {
        boolean follow(
                Hub hub, String name, OptionalLong from, @Nullable String after, AnswerFollower follower, Now now);
    }

    /** For a hub whose queries have no outer SQL. */
    public HubAnswerFeed(Hub hub) {
        this(
                hub,
                Hub::follow,
                OtherWindowAsker::askSites,
                query -> CompiledQuery.of(hub.schema(), query).hasUpperLimit(),
                query -> CompiledQuery.of(hub.schema(), query).locations(),
                _ -> Optional.empty(),
                _ -> true);
    }

    public HubAnswerFeed(Hub hub, StandingAnswerService standing) {
        this(
                hub,
                standing::followRule,
                standing.otherWindows()::ask,
                standing::hasUpperLimit,
                standing::locationsOf,
                standing::failuresOf,
                standing::knowsSitesOf);
    }

    @Override
    public FailureBoundary failures() {
        return hub.failures();
    }

    @Override
    public void setPresentSince(long time) {
        hub.peerPresence().setOwn(time);
    }

    @Override
    public void setJudged(Map<Long, JudgedWindows> byRule) {
        hub.peerPresence().judgedWindows().setOwn(byRule);
    }

    @Override
    public Map<Long, JudgedWindows> takeTwinJudged() {
        return hub.peerPresence().judgedWindows().takeHeard();
    }

    @Override
    public long twinPresentSince() {
        return hub.peerPresence().peers();
    }

    @Override
    public long twinHeardAt() {
        return hub.peerPresence().heardAt();
    }

    @Override
    public boolean isServing(Now now) {
        hub.noticePause(now);
        return hub.waitingFor().isEmpty();
    }

    @Override
    public HubStatus status(Now now) {
        return hub.status(now);
    }

    @Override
    public long time(Now now) {
        return hub.time(now);
    }

    @Override
    public SortedMap<String, QueryDefinition> queries() {
        return hub.definitions();
    }

    @Override
    public QueryHistory historyOf(QueryDefinition query) {
        return hub.historyOf(query);
    }

    @Override
    public Shape shapeOf(QueryDefinition query) {
        CompiledQuery compiled = CompiledQuery.of(hub.schema(), query);
        boolean waitsForAll = hasUpperLimit.test(query);
        RowLocations rows = locations.apply(query);
        // Another site's row could take the place of one that is there for want of records.
        return new Shape(
                compiled.cut().keyNames(),
                waitsForAll,
                waitsForAll && rows.relatesRows() ? Map.of() : rows.columns(),
                () -> knowsSites.test(query));
    }

    @Override
    public Optional<String> failureOf(String name, Now now) {
        long time = hub.time(now);
        return hub.query(name)
                .flatMap(query -> Stream.concat(
                                query
                                        .suspension()
                                        .filter(why ->
                                                why.isCurrent(query.definition().windows(), time))
                                        .stream(),
                                hub.historyOf(query.definition()).periods().stream()
                                        .map(DefinitionPeriod::definition)
                                        .flatMap(definition -> outerFailures
                                                .apply(definition)
                                                .filter(why -> why.isCurrent(definition.windows(), time))
                                                .stream()))
                        .map(QuerySuspension::reason)
                        .findFirst());
    }

    @Override
    public Fleet fleet() {
        return hub.fleet();
    }

    @Override
    public Map<String, OverdueProducers> overdueProducers() {
        return hub.overdueProducers();
    }

    @Override
    public SiteShares shares() {
        return hub.siteShares();
    }

    @Override
    public CompletableFuture<Answer> ask(QueryDefinition query, Span window, Now now) {
        return questions.ask(hub, query, window, now);
    }

    @Override
    public boolean readsLaterUpperLimit(QueryDefinition query) {
        QueryHistories histories = hub.histories();
        return histories
                .upstreamPeriodsOf(query)
                .filter(period -> !period.isSettled())
                .map(DefinitionPeriod::definition)
                .filter(source -> source.createdAt() > query.createdAt())
                .anyMatch(source -> hasUpperLimit.test(source)
                        || CompiledQuery.of(hub.schema(), query)
                                .expectsOtherTrendOf(CompiledQuery.of(hub.schema(), source)));
    }

    @Override
    public OptionalLong ownFinalsFrom(QueryDefinition query) {
        return hub.ownFinalsFrom(query);
    }

    @Override
    public boolean follow(String name, OptionalLong from, AnswerFollower follower, Now now) {
        return streams.follow(hub, name, from, null, follower, now);
    }
}
