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
        var monitor = HubStatusCache.start(hubCaller);
        var queries = new QueryHandlers(hubCaller, monitor, sql.standing(), sql.quotas());
        var lookups = new LookupHandlers(hubCaller, sql.lookups());
        var answers = new AnswerHandlers(hubCaller, sql, pages);
        var streams = new StreamHandlers(hubCaller, sql.standing(), pages);
        AuditLog audit = node.openAudit();
        var postgres = PostgresPort.open(node, sql, audit);
        var sites = new SiteHandlers(hubCaller, monitor, node, alerts);
        var schema = new SchemaHandlers(hubCaller, node);
        var nodes = new NodeHandlers(hubCaller, monitor, node, peersNodes);
        var routes = new Routes().auditedBy(audit);
        ConsoleFileHandler.addTo(routes);

        return routes.health(() -> {
                    hubCaller.requireHealthy();
                    return "hub";
                })
                .metrics(node, metrics -> {
                    hubCaller.loop().report(metrics);
                    answers.report(metrics);
                    streams.report(metrics);
                    postgres.ifPresent(port -> port.report(metrics));
                    alerts.report(metrics);
                    HubMetrics.report(hubCaller, monitor, metrics);
                })
                .add("GET", "/v1/queries", SCOPED, queries::list)
                .add("PUT", "/v1/queries/{name}", SCOPED, queries::put)
                .add("GET", "/v1/queries/{name}", SCOPED, queries::get, "id")
                .add("DELETE", "/v1/queries/{name}", SCOPED, queries::delete, "id")
                .add("POST", "/v1/explain", SCOPED_QUESTION, new ExplainHandler(hubCaller, sql, queries)::explain)
                .add("GET", "/v1/lookups", OPERATOR, lookups::list)
                .add("PUT", "/v1/lookups/{name}", OPERATOR, lookups::put)
                .add("GET", "/v1/lookups/{name}", OPERATOR, lookups::get)
                .add("DELETE", "/v1/lookups/{name}", OPERATOR, lookups::delete)
                .add(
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
                .add("POST", "/v1/sql", SCOPED_QUESTION, answers::lookBack, PageRequest.parametersAnd("cursor"))
                .add(
                        "GET",
                        "/v1/alerts",
                        OPERATOR,
                        call -> {
                            hubCaller.requireServing();
                            alerts.list(call);
                        },
                        "limit",
                        "name")
                .add("GET", "/v1/status", SCOPED, sites::status)
                .add("GET", "/v1/schema", SCOPED, schema::get)
                .add("PUT", "/v1/schema", ADMIN, schema::put)
                .add("PUT", "/v1/sites/{site}", ADMIN, sites::put)
                .add("GET", "/v1/nodes", OPERATOR, nodes::list)
                .add("POST", "/v1/confirm-release", ADMIN, nodes::confirmRelease)
                .add("POST", "/v1/sites/{site}/write-off", ADMIN, sites::writeOff)
                .add("POST", "/v1/sites/{site}/accept-loss", ADMIN, sites::acceptLoss);
    }
}
