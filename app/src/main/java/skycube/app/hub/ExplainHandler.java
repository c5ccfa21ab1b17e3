package skycube.app.hub;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.app.answers.SqlRequestParser;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.queries.QuerySettings;
import skycube.app.topology.ConfigValueReader;
import skycube.hub.model.QueryExplanation;
import skycube.hub.model.QueryRequest;
import skycube.outer.OneTimeQuestion;
import skycube.outer.ReaderScope;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.RecordConditions;
import skycube.outer.cut.TableName;
import skycube.outer.hub.StandingAnswerService;
import skycube.outer.tree.UnsupportedQueryException;
import skycube.sql.AggregateConditions;
import skycube.wire.QueryDefinition;

/** {@code POST /v1/explain}: what would run where, and what it would cost. Nothing is added, and the sites are asked only for an estimate. */
record ExplainHandler(HubCaller hubCaller, OuterSqlComponents sql, QueryHandlers queries) {
    void explain(HttpCall call) throws IOException, InterruptedException {
        if (call.parameter("query") instanceof String name) {
            explainStored(call, name);
            return;
        }
        ConfigValueReader body =
                call.json(Stream.concat(Stream.of(QuerySettings.KEYS), Stream.of("once", "from", "to", "timeout"))
                        .toArray(String[]::new));
        QueryRequest written = Problem.ifInvalid(() -> QuerySettings.read(body).asRequest("", call.bearer()));
        ReaderScope scope = call.scope();
        boolean hasSpan = body.get("from").isPresent() || body.get("to").isPresent();
        OptionalLong to = Problem.ifInvalid(() -> SqlRequestParser.boundary(body.get("to")));
        var question = new OneTimeQuestion(written.sql(), OptionalLong.empty(), to, 0);
        ObjectNode reply;
        if (Problem.ifInvalid(() -> body.get("once").flag(hasSpan))) {
            reply = json(scope, sql.oneTime(scope).describe(question, () -> false), Optional.empty());
        } else {
            StandingAnswerService.Prepared prepared = queries.prepare(written, scope, true);
            reply = json(
                    scope,
                    prepared.cut(),
                    hubCaller.ask((hub, _) -> hub.lackOfRoom(written.withCut(prepared.stored()), _ -> false)));
            if (call.parameter("estimate") == null || QueryHandlers.isTrue(call, "estimate")) {
                sql.estimates()
                        .kilobytesPerSiteMinute(scope, written.withCut(prepared.stored()), prepared.plans())
                        .ifPresent(kilobytes -> reply.put("link_kb_per_site_minute", kilobytes));
            }
        }
        call.reply(200, with(sql.oneTime(scope).conditionsOf(question), reply));
    }

    /** A standing query keeps the lookups that it was added with, so its text may mean something else by now. */
    private void explainStored(HttpCall call, String name) throws IOException, InterruptedException {
        ReaderScope scope = call.scope();
        OptionalLong id = QueryHandlers.id(call);
        QueryDefinition query = hubCaller.ask((_, _) -> QueryHandlers.definition(sql.readableBy(scope), name, id));
        CutQuery cut = sql.standing().cutOf(query);
        if (!scope.includes(query)) {
            // The costs are those of the reader's own records. A stored cut may have values of lookups that the reader
            // does not see.
            cut = query.cut().isEmpty()
                    ? scope.restrict(cut, sql.schema())
                    : cut.withParts(List.of()).withOuter(_ -> "");
        }
        call.reply(200, with(conditionsOf(query, scope), json(scope, cut, Optional.empty())));
    }

    private RecordConditions conditionsOf(QueryDefinition query, ReaderScope scope) throws InterruptedException {
        Predicate<TableName> isNewer = name -> sql.lookups()
                .named(name)
                .filter(lookup -> lookup.upload().createdAt() > query.createdAt())
                .isPresent();
        var question = new OneTimeQuestion(query.sql(), OptionalLong.empty(), OptionalLong.empty(), 0);
        try {
            return sql.oneTime(scope).conditionsOf(question, isNewer);
        } catch (UnsupportedQueryException _) {
            return RecordConditions.UNKNOWN; // Its lookup has been replaced or deleted.
        }
    }

    private static ObjectNode with(RecordConditions conditions, ObjectNode reply) {
        return reply.put("where", conditions.where().orElse(null))
                .put("where_is_whole", conditions.isWhole())
                .putPOJO("dimensions", conditions.dimensions())
                .putPOJO("group_expressions", conditions.groupExpressions());
    }

    /** The members for the whole query are those of its only part, or those of all its parts together. */
    private ObjectNode json(ReaderScope scope, CutQuery cut, Optional<String> lackOfRoom) {
        List<QueryExplanation> parts =
                hubCaller.ask((hub, _) -> cut.parts().stream().map(hub::explain).toList());
        boolean isMeasured = parts.stream()
                .allMatch(
                        part -> part.bytesPerMinute() > 0 || !part.sharedWith().isEmpty());
        Long cost = parts.stream().mapToLong(QueryExplanation::bytesPerMinute).sum();
        ObjectNode reply = Json.object()
                .put("view", parts.stream().map(QueryExplanation::view).collect(joining("; ")))
                .put("view_bytes_per_minute", isMeasured ? cost : null)
                .putNull("link_kb_per_site_minute")
                .put("no_room", lackOfRoom.orElse(null))
                .putPOJO("columns", cut.names())
                .putPOJO(
                        "column_types",
                        cut.columns().stream().map(CutQuery.Output::type).toList())
                .putPOJO("group_columns", cut.keyNames())
                .putPOJO(
                        "sites",
                        parts.stream()
                                .flatMap(part -> part.sites().stream())
                                .distinct()
                                .toList())
                .putPOJO("shared_with", visibleSharers(parts, scope))
                .putPOJO(
                        "aggregate_conditions",
                        cut.parts().stream()
                                .flatMap(part -> AggregateConditions.in(part).stream())
                                .distinct()
                                .toList())
                .put("at_hub", cut.hasOuter() ? cut.outer() : null)
                .putPOJO("warnings", cut.warnings());

        describeParts(cut, parts, reply.putArray("at_sites"));
        return reply;
    }

    /** The queries that share a view with one of the parts, and that the reader may know of. */
    private List<String> visibleSharers(List<QueryExplanation> parts, ReaderScope scope) {
        return hubCaller.ask((hub, _) -> parts.stream()
                .flatMap(part -> part.sharedWith().stream())
                .distinct()
                .filter(name -> hub.definition(name).map(scope::includes).orElse(!scope.isLimited()))
                .toList());
    }

    private static void describeParts(CutQuery cut, List<QueryExplanation> parts, ArrayNode atSites) {
        for (int part = 0; part < parts.size(); part++) {
            atSites.addObject()
                    .put("table", CutQuery.tableOfPart(part))
                    .put("sql", cut.parts().get(part))
                    .put("view", parts.get(part).view())
                    .putPOJO("sites", parts.get(part).sites());
        }
    }
}
