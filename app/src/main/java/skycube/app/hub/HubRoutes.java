package skycube.app.hub;

import static skycube.app.http.Routes.Access.OPERATOR;

import skycube.app.Node;
import skycube.app.alerts.AlertReports;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.PageRequest;
import skycube.app.http.Routes;

/** Everything that a hub serves over HTTP. It opens the PostgreSQL port too, which asks the same SQL. */
final class HubRoutes {
    private HubRoutes() {}

    static Routes of(Node node, HubSql sql, AnswerPages pages, AlertReports alerts) {
        HubCaller hubCaller = sql.hubCaller();
        var queries = new QueryHandlers(hubCaller, sql.standing());
        var lookups =
                new LookupHandlers(hubCaller, sql.lookups(), node.topology().schema());
        var answers = new AnswerHandlers(hubCaller, sql, pages);
        var streams = new StreamHandlers(hubCaller, sql.standing(), pages);
        var postgres = PostgresPort.open(node, sql);
        var monitor = HubMonitor.start(hubCaller);
        var sites = new SiteHandlers(hubCaller, monitor, node, alerts);
        var routes = new Routes();
        Console.addTo(routes);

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
                .add("GET", "/v1/queries", OPERATOR, queries::list)
                .add("PUT", "/v1/queries/{name}", OPERATOR, queries::put)
                .add("GET", "/v1/queries/{name}", OPERATOR, queries::get, "id")
                .add("DELETE", "/v1/queries/{name}", OPERATOR, queries::delete, "id")
                .add("POST", "/v1/explain", OPERATOR, new ExplainHandler(hubCaller, sql, queries)::explain)
                .add("GET", "/v1/lookups", OPERATOR, lookups::list)
                .add("PUT", "/v1/lookups/{name}", OPERATOR, lookups::put)
                .add("GET", "/v1/lookups/{name}", OPERATOR, lookups::get)
                .add("DELETE", "/v1/lookups/{name}", OPERATOR, lookups::delete)
                .add(
                        "GET",
                        "/v1/queries/{name}/windows/{start}",
                        OPERATOR,
                        answers::window,
                        PageRequest.parametersAnd("id", "cursor", "after"))
                .add(
                        "GET",
                        "/v1/queries/{name}/stream",
                        OPERATOR,
                        streams::one,
                        PageRequest.parametersAnd("id", "from", "after"))
                .add("GET", "/v1/stream", OPERATOR, streams::many, PageRequest.parametersAnd("queries", "ending_from"))
                .add("GET", "/v1/queries/{name}/metrics", OPERATOR, answers::metrics, "id", "limit", "window")
                .add("POST", "/v1/sql", OPERATOR, answers::lookBack, PageRequest.parametersAnd("cursor"))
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
                .add("GET", "/v1/status", OPERATOR, sites::status)
                .add("POST", "/v1/sites/{site}/write-off", OPERATOR, sites::writeOff)
                .add("POST", "/v1/sites/{site}/accept-loss", OPERATOR, sites::acceptLoss);
    }
}
