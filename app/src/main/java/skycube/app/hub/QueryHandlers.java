package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.SystemClock;
import skycube.app.alerts.AlertRuleJson;
import skycube.app.answers.QuotaEnforcer;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.queries.QuerySettings;
import skycube.app.security.TokenGrant;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Times;
import skycube.hub.Hub;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryNames;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.StandingQuery;
import skycube.outer.ReaderScope;
import skycube.outer.hub.QueryDependencies;
import skycube.outer.hub.ReadableQueries;
import skycube.outer.hub.StandingAnswerService;
import skycube.wire.QueryDefinition;

/** Putting, listing and deleting standing queries. A token reads those in its scope; only its owner deletes one. */
record QueryHandlers(
        HubCaller hubCaller, HubStatusCache statusCache, StandingAnswerService standing, QuotaEnforcer quotas) {
    private static final String AMBIGUOUS =
            "this request may be meant for another query that was given the name \"%1$s\", and was deleted or renamed."
                    + " Nothing was changed. To delete the query that has the name here and now,"
                    + " take its id from GET /v1/queries/%1$s, and send DELETE /v1/queries/%1$s?id=ID";

    private static final String DIFFERS =
            "another definition has that name; add ?replace=true to replace it, or choose another name";
    private static final String NOT_FREE = "that name is not free; choose another";

    static final String UNCONFIRMED =
            "a quorum of the sites has not confirmed it (of two sites: both, or one and the other hub). `skycube status` shows"
                    + " who is out of reach. The change may still take effect, and asking again is safe";

    void put(HttpCall call) throws IOException, InterruptedException {
        ReaderScope scope = call.scope();
        ConfigValueReader body = call.json(QuerySettings.KEYS);
        QueryRequest written = Problem.ifInvalid(() ->
                QuerySettings.read(body).asRequest(ConfigValueReader.checkName(call.segment("name")), call.bearer()));
        boolean replaces = isTrue(call, "replace");
        TokenGrant grant = call.grant();
        Predicate<QueryDefinition> mayReplace = holder -> replaces && mayReplace(grant, holder);
        QueryRequest request = written.withCut(prepare(written, scope, replaces).stored());
        if (isTrue(call, "dry_run")) {
            requireDistinctSpelling(request.name(), hubCaller.hub());
            new QueryDependencies(hubCaller, standing).check(request, mayReplace);
            Optional<String> refusal = hubCaller.ask((hub, _) -> hub.lackOfRoom(request, mayReplace));
            refusal.ifPresent(detail -> {
                throw catalogFull(detail);
            });
            call.replyNoContent();
            return;
        }
        switch (register(request, scope, mayReplace)) {
            case RegistrationResult.Registered(StandingQuery query, var _)
            when !scope.includes(query.definition()) -> throw new Problem(409, NOT_FREE);
            case RegistrationResult.NameTaken(StandingQuery holder)
            when !scope.includes(holder.definition()) -> throw new Problem(409, NOT_FREE);
            case RegistrationResult.Registered(StandingQuery query, var _)
            when !ReaderScope.readAlike(query.definition().owner(), scope.owner()) -> throw ofCustomer(query, replaces);
            case RegistrationResult.NameTaken(StandingQuery holder)
            when !ReaderScope.readAlike(holder.definition().owner(), scope.owner()) ->
                throw ofCustomer(holder, replaces);
            case RegistrationResult.Registered(StandingQuery query, boolean isNew) ->
                call.reply(isNew ? 201 : 200, json(query));
            case RegistrationResult.NameTaken(StandingQuery holder)
            when replaces && !mayReplace.test(holder.definition()) ->
                throw new Problem(
                        403,
                        "\"%s\" belongs to %s; only that token may replace it, or operator.token if it has no condition"
                                .formatted(holder.name(), holder.definition().owner()));
            case RegistrationResult.NameTaken(StandingQuery holder) ->
                throw new Problem(409, replaces ? QuerySettings.NO_EARLIER_WINDOWS : DIFFERS)
                        .with("existing", json(holder));
            case RegistrationResult.CatalogFull(String detail) -> throw catalogFull(detail);
            case RegistrationResult.UpgradeUnconfirmed() ->
                throw upgradeUnconfirmed(
                        "queries over answers, replacements, on_demand, keep, lookups, shared, annotations or tolerate_missing");
            case RegistrationResult.Unconfirmed() -> throw new Problem(503, UNCONFIRMED);
        }
    }

    /** The owner's condition is part of a query's meaning, so an equal text is another query. */
    private Problem ofCustomer(StandingQuery holder, boolean replaces) {
        return new Problem(
                        replaces ? 403 : 409,
                        "\"%s\" belongs to %s, and reads only the records of that token's condition. Only that token may replace it; choose another name"
                                .formatted(holder.name(), holder.definition().owner()))
                .with("existing", json(holder));
    }

    /** SQL ignores capitals, so such a query would change what {@code answers.NAME} means in others' questions. */
    private static void requireDistinctSpelling(String name, Hub hub) {
        List<String> spellings = QueryNames.spellingsOf(name, hub.definitions());
        if (!spellings.isEmpty() && !spellings.contains(name)) {
            throw new Problem(
                    409,
                    "that name is not free, since another query's differs from it only in capitals; choose another");
        }
    }

    /** Another's text would lack the owner's condition, and so show the owner records that it must not see. */
    private static boolean mayReplace(TokenGrant grant, QueryDefinition query) {
        return query.owner().equals(grant.owner())
                || (grant.mayChangeWhatBelongsTo(query.owner()) && !TokenGrant.hasCondition(query.owner()));
    }

    static boolean isTrue(HttpCall call, String parameter) {
        String text = Objects.requireNonNullElse(call.parameter(parameter), "false");
        if (!text.matches("true|false")) {
            throw new Problem(400, parameter + ": expected true or false");
        }
        return text.equals("true");
    }

    /** Repeating a request adds nothing, so no quota refuses that. */
    private RegistrationResult register(
            QueryRequest request, ReaderScope scope, Predicate<QueryDefinition> mayReplace) {
        if (hubCaller
                .hub()
                .definition(request.name())
                .filter(holder -> request.repeats(holder) || !mayReplace.test(holder))
                .isEmpty()) {
            quotas.requireLinkBytes(scope);
        }
        return new QueryDependencies(hubCaller, standing)
                .register(
                        request,
                        hub -> {
                            requireDistinctSpelling(request.name(), hub);
                            QuotaEnforcer.requireRoomForQuery(
                                    scope, hub.definitions().values());
                        },
                        holder -> mayReplace.test(holder) && requireRoomForEdit(request, scope, holder));
    }

    /** It is for the hub's thread, in the turn of the edit. Returns true, or throws. */
    private boolean requireRoomForEdit(QueryRequest request, ReaderScope scope, QueryDefinition holder) {
        QueryHistory history = hubCaller.hub().historyOf(holder);
        if (!request.repeats(history.entries().getLast())) {
            QuotaEnforcer.requireRoomForEdit(scope, history, hubCaller.hub().time(SystemClock.now()));
        }
        return true;
    }

    void get(HttpCall call) throws IOException {
        String name = call.segment("name");
        ReadableQueries reader = readableBy(call.scope());
        StandingQuery query = hubCaller
                .ask((hub, _) -> hub.query(name))
                .flatMap(found -> asSeenBy(reader, found))
                .orElseThrow(() -> unknown(name));
        ObjectNode reply = json(query, reader);
        boolean isReplaced =
                hubCaller.hub().historyOf(query.definition()).periods().size() > 1;
        reader.periodsOf(query.definition()).stream()
                .filter(period -> isReplaced && period.from() < period.until())
                .forEach(period -> reply.withArray("definitions").add(json(period)));
        call.reply(200, reply);
    }

    private ObjectNode json(DefinitionPeriod period) {
        QueryDefinition definition = period.definition();
        ObjectNode json = Json.object()
                .put("sql", definition.sql())
                .put("window", Times.durationText(definition.windows().length()))
                .put("slide", Times.durationText(definition.windows().slide()))
                .putPOJO("columns", standing.cutOf(definition).names())
                .put("from", period.from());
        return period.isReplaced() ? json.put("until", period.until()) : json;
    }

    void list(HttpCall call) throws IOException {
        if (isTrue(call, "confirmed") && !hubCaller.await(Hub::confirmQueries)) {
            throw new Problem(503, UNCONFIRMED);
        }
        QueryListing listing = QueryListing.of(call);
        ReadableQueries reader = readableBy(call.scope());
        List<StandingQuery> matching = listing.among(
                listed().flatMap(query -> asSeenBy(reader, query).stream()),
                query -> reader.scope().includes(query.definition())
                        && suspensionOf(query).isPresent());
        ObjectNode reply = Json.object().put("matching", matching.size());
        ArrayNode queries = reply.putArray("queries");
        matching.stream().limit(listing.limit()).forEach(query -> queries.add(json(query, reader)));
        call.reply(200, reply);
    }

    private ReadableQueries readableBy(ReaderScope scope) {
        return new ReadableQueries(hubCaller.hub(), standing, scope);
    }

    /** The costs of a shared query are those of all its rows, and its view may have values of lookups. A reader with a condition gets neither. */
    private static Optional<StandingQuery> asSeenBy(ReadableQueries reader, StandingQuery query) {
        return reader.scope().includes(query.definition())
                ? Optional.of(query)
                : Optional.of(query.definition())
                        .filter(reader::includes)
                        .map(shared ->
                                new StandingQuery(query.name(), shared, "", 0, new TreeMap<>(), Optional.empty()));
    }

    /** The definitions are the present ones. Their figures are from the last reading if the hub's thread is busy. */
    private Stream<StandingQuery> listed() {
        hubCaller.awaitServing();
        Map<String, StandingQuery> read =
                statusCache.queries().stream().collect(Collectors.toMap(StandingQuery::name, query -> query));
        return hubCaller.hub().definitions().entrySet().stream()
                .map(query -> read.get(query.getKey()) instanceof StandingQuery known
                                && known.definition().id() == query.getValue().id()
                        ? known
                        : new StandingQuery(
                                query.getKey(),
                                query.getValue(),
                                hubCaller.hub().viewTextOf(query.getValue()),
                                0,
                                new TreeMap<>(),
                                Optional.empty()));
    }

    void delete(HttpCall call) {
        String name = call.segment("name");
        TokenGrant grant = call.grant();
        OptionalLong id = id(call);
        Predicate<QueryDefinition> mayDelete =
                query -> grant.scope().includes(query) && grant.mayChangeWhatBelongsTo(query.owner());
        DeletionResult deletion = hubCaller.awaitDeletion((hub, now) -> hub.delete(name, id, mayDelete, now));
        switch (deletion) {
            case DELETED -> call.replyNoContent();
            case UNKNOWN -> throw unknown(id.isEmpty() ? name : name + "\" with the id \"" + call.parameter("id"));
            case UNCONFIRMED -> throw new Problem(503, UNCONFIRMED);
            case AMBIGUOUS -> throw new Problem(409, AMBIGUOUS.formatted(name));
            case READ_BY_ANOTHER ->
                throw new Problem(
                        409,
                        "other queries read the answers of \"" + name
                                + "\", and its read_by names them. Delete or replace those first. Nothing was changed");
            case FORBIDDEN -> throw forbidden(name, id, grant.scope());
        }
    }

    /** A token does not learn of a query outside its scope. */
    private Problem forbidden(String name, OptionalLong id, ReaderScope scope) {
        return hubCaller.hub().definitions().entrySet().stream()
                .filter(query -> id.isPresent()
                        ? query.getValue().queryId() == id.getAsLong()
                        : query.getKey().equals(name))
                .map(Map.Entry::getValue)
                .filter(readableBy(scope)::includes)
                .findAny()
                .map(query -> new Problem(
                        403,
                        "\"%s\" belongs to %s; only that token or operator.token may delete it"
                                .formatted(name, query.owner())))
                .orElseGet(() -> unknown(name));
    }

    static OptionalLong id(HttpCall call) {
        return id(call.parameter("id"));
    }

    static OptionalLong id(@Nullable String text) {
        if (text != null && !text.matches("[0-9a-f]{16}")) {
            throw new Problem(400, "id: expected the 16 hexadecimal digits of a query's id, found \"" + text + "\"");
        }
        return text == null ? OptionalLong.empty() : OptionalLong.of(HexFormat.fromHexDigitsToLong(text));
    }

    /** With an id, a reader is never given the answers of another query that has taken the name. */
    static QueryDefinition definition(ReadableQueries reader, String name, OptionalLong id) {
        QueryDefinition holder = reader.find(name).orElseThrow(() -> unknown(name));
        if (id.isPresent() && holder.queryId() != id.getAsLong()) {
            throw new Problem(404, "the name \"" + name + "\" now stands for another query than the one with that id");
        }
        return holder;
    }

    /** For the hub's thread. */
    static QueryHistory history(ReadableQueries reader, String name, OptionalLong id) {
        return reader.hub().historyOf(definition(reader, name, id));
    }

    private static Problem catalogFull(String detail) {
        return new Problem(422, "the catalog is full: " + detail + ". Delete queries that are no longer needed");
    }

    static Problem upgradeUnconfirmed(String what) {
        return new Problem(
                409,
                "release 0.3 cannot read " + what + ", and a node may still be rolled back to it."
                        + " Nothing was changed. Upgrade every node, and then run `skycube confirm-release`");
    }

    static Problem unknown(String name) {
        return new Problem(404, "there is no query named \"" + name + "\"; GET /v1/queries lists those there are");
    }

    /**
     * Refuses what is wrong with the text or with its alert, so that this costs the hub's thread nothing.
     *
     * @param replaces whether the query's own text, too, is to get the present versions of its lookups
     */
    StandingAnswerService.Prepared prepare(QueryRequest request, ReaderScope scope, boolean replaces)
            throws InterruptedException {
        if (scope.isLimited() && request.options().followsLookups()) {
            throw new Problem(
                    403,
                    "lookups: \"latest\" needs a token without a condition; replace the query to give it a new version");
        }
        if (scope.isLimited() && request.options().isShared()) {
            throw new Problem(403, "shared: it needs a token without a condition");
        }
        if (scope.isLimited() && request.alert().isPresent()) {
            throw new Problem(403, "an alert pages the cluster's operators, so it needs a token without a condition");
        }
        StandingAnswerService.Prepared prepared = cut(request, scope, replaces);
        request.alert()
                .ifPresent(rule -> AlertRuleJson.requireFits(
                        rule, request.name(), prepared.cut().keyNames(), prepared.hidesGroupColumn()));
        return prepared;
    }

    /** The text that a query has already keeps its meaning. */
    private StandingAnswerService.Prepared cut(QueryRequest request, ReaderScope scope, boolean replaces)
            throws InterruptedException {
        boolean isShared = request.options().isShared();
        if (!(hubCaller.hub().definitions().get(request.name()) instanceof QueryDefinition holder)
                || !holder.sql().equals(request.sql())
                || !scope.includes(holder)) {
            return standing.prepare(request.sql(), scope, isShared);
        }
        // A token's condition may have changed since its query was cut, so such a token never gets the earlier cut.
        boolean keepsCut = !scope.isLimited()
                && holder.owner().equals(request.owner())
                && holder.options().isShared() == isShared
                && !(replaces
                        && (hasOutdatedLookup(holder) || new QueryDependencies(hubCaller, standing).isUnfit(holder)));
        return keepsCut ? standing.preparedAs(holder) : standing.prepareAgain(holder, scope, isShared);
    }

    private boolean hasOutdatedLookup(QueryDefinition query) {
        return query.cut().filter(cut -> !cut.lookups().isEmpty()).isPresent()
                && hubCaller.hub().lookups().hasOutdated(query);
    }

    private Optional<QuerySuspension> suspensionOf(StandingQuery query) {
        return query.suspension()
                .or(() -> standing.suspensionOf(query.definition()))
                .or(() -> hubCaller
                        .hub()
                        .failures()
                        .rules()
                        .suspensionOf(query.definition().queryId())
                        .filter(_ -> query.definition().alert().isPresent()));
    }

    private ObjectNode json(StandingQuery query) {
        return json(query, readableBy(ReaderScope.EVERYTHING));
    }

    private ObjectNode json(StandingQuery query, ReadableQueries reader) {
        boolean isWhole = reader.scope().includes(query.definition());
        Optional<QuerySuspension> suspension = isWhole ? suspensionOf(query) : Optional.empty();
        QueryDefinition definition = query.definition();
        QueryHistory history = hubCaller.hub().historyOf(definition);
        QueryDefinition first = reader.periodsOf(definition).stream()
                .map(DefinitionPeriod::definition)
                .findFirst()
                .orElse(definition);
        ObjectNode reply = Json.object()
                .put("name", query.name())
                .put("id", definition.queryIdText())
                .put("sql", definition.sql())
                .put("window", Times.durationText(definition.windows().length()))
                .put("slide", Times.durationText(definition.windows().slide()))
                .put("refresh", Times.durationText(definition.refreshMillis()))
                .put("live", definition.options().onDemand() ? "on_demand" : definition.bounded() ? "bounded" : "exact")
                .put("from", first.windows().first())
                .put("owner", definition.owner())
                .put("created_at", first.createdAt())
                .put("view", query.view())
                .put("shared_with", query.sharerCount())
                .putPOJO("bytes_per_minute", query.bytesPerMinute())
                .put(
                        "state",
                        suspension.map(why -> "suspended: " + why.reason()).orElse("running"))
                .putPOJO(
                        "lacking_windows",
                        suspension.map(QuerySuspension::lackingWindows).orElse(List.of()));
        definition
                .replacement()
                .ifPresent(_ -> reply.put("replaced_from", definition.windows().first()));
        definition.options().keepMillis().ifPresent(millis -> reply.put("keep", Times.durationText(millis)));
        if (definition.options().isShared()) {
            reply.put("shared", true);
        }
        if (!isWhole) {
            return reply;
        }
        List<String> readers = hubCaller
                .hub()
                .histories()
                .readersOf(definition.queryId())
                .filter(other -> !TokenGrant.hasCondition(definition.owner())
                        || other.owner().equals(definition.owner()))
                .map(QueryDefinition::name)
                .distinct()
                .sorted()
                .toList();
        if (!readers.isEmpty()) {
            reply.putPOJO("read_by", readers);
        }
        if (definition.options().followsLookups()) {
            reply.put("lookups", "latest");
        }
        if (history.proposals().findAny().isPresent()) {
            reply.put("has_undecided_replacement", true);
        }
        if (hasOutdatedLookup(definition)) {
            reply.put("has_outdated_lookup", true);
        }
        definition.alert().ifPresent(rule -> reply.set("alert", AlertRuleJson.write(rule)));
        return reply;
    }
}
