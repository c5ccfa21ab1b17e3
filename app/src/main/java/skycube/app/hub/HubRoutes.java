package skycube.app.hub;

import static skycube.app.http.Routes.Access.ADMIN;
import static skycube.app.http.Routes.Access.OPERATOR;
import static skycube.app.http.Routes.Access.SCOPED;
import static skycube.app.http.Routes.Access.SCOPED_QUESTION;

import java.util.SortedMap;
import java.util.function.Supplier;
import skycube.app.NodeSetup;
import skycube.app.alerts.AlertRenderer;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.PageRequest;
import skycube.app.http.Routes;
import skycube.app.security.AuditLog;
import skycube.wire.SessionMessage.Nodes;

/** Everything that a hub serves over HTTP. It opens the PostgreSQL port too, which asks the same SQL. */
final class HubRoutes {
    private HubRoutes() {}

    static Routes of(
            NodeSetup node,
            OuterSqlComponents sql,
            AnswerPages pages,
            AlertRenderer alerts,
            Supplier<SortedMap<String, Nodes>> peersNodes) {
        HubCaller hubCaller = sql.hubCaller();
        var statusCache = HubStatusCache.start(hubCaller);
        var answers = new AnswerHandlers(hubCaller, sql, pages);
        var streams = new StreamHandlers(hubCaller, sql, pages);
        AuditLog audit = node.openAudit();
        var postgres = PostgresPort.open(node, sql, audit);
        var routes = new Routes().auditedBy(audit);
        ConsoleFileHandler.addTo(routes);

        routes.health(() -> {
                    hubCaller.requireHealthy();
                    return "hub";
                })
                .metrics(node, metrics -> {
                    hubCaller.loop().report(metrics);
                    answers.report(metrics);
                    streams.report(metrics);
                    postgres.ifPresent(port -> port.report(metrics));
                    alerts.report(metrics);
                    HubMetrics.report(hubCaller, statusCache, metrics);
                });
        addQueries(routes, sql, statusCache);
        addBoards(routes, new BoardHandlers(hubCaller, sql));
        addAnswers(routes, answers, streams);
        addAlerts(routes, hubCaller, alerts);
        addFleet(
                routes,
                new SiteHandlers(hubCaller, statusCache, node, alerts),
                new SchemaHandlers(hubCaller, node),
                new NodeHandlers(hubCaller, statusCache, node, peersNodes));
        return routes;
    }

    private static void addQueries(Routes routes, OuterSqlComponents sql, HubStatusCache statusCache) {
        HubCaller hubCaller = sql.hubCaller();
        var queries = new QueryHandlers(hubCaller, statusCache, sql.standing(), sql.quotas());
        OldCutRenewalThread.start(hubCaller, sql.standing());
        var lookups = new LookupHandlers(hubCaller, sql.lookups(), LatestLookupRenewer.start(hubCaller, queries));
        routes.add("GET", "/v1/queries", SCOPED, queries::list, "confirmed", "search", "state", "sort", "limit")
                .add("PUT", "/v1/queries/{name}", SCOPED, queries::put, "replace", "dry_run")
                .add("GET", "/v1/queries/{name}", SCOPED, queries::get, "id")
                .add("DELETE", "/v1/queries/{name}", SCOPED, queries::delete, "id")
                .add(
                        "POST",
                        "/v1/explain",
                        SCOPED_QUESTION,
                        new ExplainHandler(hubCaller, sql, queries)::explain,
                        "estimate",
                        "query",
                        "id")
                .add("GET", "/v1/lookups", OPERATOR, lookups::list)
                .add("PUT", "/v1/lookups/{name}", OPERATOR, lookups::put)
                .add("GET", "/v1/lookups/{name}", OPERATOR, lookups::get)
                .add("DELETE", "/v1/lookups/{name}", OPERATOR, lookups::delete);
    }

    private static void addBoards(Routes routes, BoardHandlers boards) {
        routes.add("GET", "/v1/boards", SCOPED, boards::list)
                .add("POST", "/v1/check-board", SCOPED_QUESTION, boards::check)
                .add("PUT", "/v1/boards/{name}", SCOPED, boards::put, "owner")
                .add("GET", "/v1/boards/{name}", SCOPED, boards::get, "owner")
                .add("DELETE", "/v1/boards/{name}", SCOPED, boards::delete, "owner");
    }

    private static void addAnswers(Routes routes, AnswerHandlers answers, StreamHandlers streams) {
        routes.add(
                        "GET",
                        "/v1/queries/{name}/windows/{start}",
                        SCOPED,
                        answers::window,
                        PageRequest.parametersAnd("id", "cursor", "after"))
                .add(
                        "GET",
                        "/v1/queries/{name}/stream",
                        SCOPED,
                        streams::one,
                        PageRequest.parametersAnd("id", "from", "after"))
                .add("GET", "/v1/stream", SCOPED, streams::many, PageRequest.parametersAnd("queries", "ending_from"))
                .add("GET", "/v1/queries/{name}/metrics", SCOPED, answers::metrics, "id", "limit", "window")
                .add("POST", "/v1/sql", SCOPED_QUESTION, answers::lookBack, PageRequest.parametersAnd("cursor"));
    }

    private static void addAlerts(Routes routes, HubCaller hubCaller, AlertRenderer alerts) {
        routes.add(
                "GET",
                "/v1/alerts",
                OPERATOR,
                call -> {
                    hubCaller.requireServing();
                    alerts.list(call);
                },
                "limit",
                "name");
    }

    private static void addFleet(Routes routes, SiteHandlers sites, SchemaHandlers schema, NodeHandlers nodes) {
        routes.add("GET", "/v1/status", SCOPED, sites::status)
                .add("GET", "/v1/schema", SCOPED, schema::get)
                .add("PUT", "/v1/schema", ADMIN, schema::put, "erase")
                .add("PUT", "/v1/sites/{site}", ADMIN, sites::put)
                .add("GET", "/v1/nodes", OPERATOR, nodes::list)
                .add("POST", "/v1/confirm-release", ADMIN, nodes::confirmRelease)
                .add("POST", "/v1/sites/{site}/drain", ADMIN, sites::drain)
                .add("POST", "/v1/sites/{site}/write-off", ADMIN, sites::writeOff)
                .add("POST", "/v1/sites/{site}/accept-loss", ADMIN, sites::acceptLoss);
    }
}
