package skycube.lab.demo;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import skycube.app.http.HttpCall;
import skycube.app.http.HttpServer;
import skycube.app.http.Problem;
import skycube.app.http.Routes;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tokens;
import skycube.app.topology.Address;
import skycube.lab.client.Clients;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.cluster.FaultTarget;
import skycube.testing.Ports;

/**
 * Lets the console squeeze, flood and cut the demo's sites, on a loopback port and under the operator's token. {@code
 * PUT /demo/sites/SITE/FAULT} begins a fault, {@code DELETE} ends it, and they and {@code GET /demo/sites} reply with
 * the faults in force.
 */
final class FaultControlServer implements AutoCloseable {
    private static final String SITES = "/demo/sites";
    private static final String FAULT = SITES + "/{site}/{fault}";
    private static final Map<Fault.Kind, Double> AMOUNTS =
            Map.of(Fault.Kind.SQUEEZE, 0.1, Fault.Kind.FLOOD, 0.5, Fault.Kind.CUT, 0.0);

    private final Clients clients;
    private final SortedMap<String, FaultTarget> sites;
    private final Address address = new Address("127.0.0.1", Ports.take());
    private final HttpServer server;

    FaultControlServer(Clients clients, SortedMap<String, FaultTarget> sites) {
        this.clients = clients;
        this.sites = sites;
        var routes = new Routes()
                .add("GET", SITES, Routes.Access.OPERATOR, this::list)
                .add("PUT", FAULT, Routes.Access.OPERATOR, call -> {
                    site(call).begin(fault(call), requireNonNull(AMOUNTS.get(fault(call))));
                    list(call);
                })
                .add("DELETE", FAULT, Routes.Access.OPERATOR, call -> {
                    site(call).end(fault(call));
                    list(call);
                })
                .add(
                        "OPTIONS",
                        SITES,
                        Routes.Access.PUBLIC,
                        call -> allowHubs(call).replyNoContent())
                .add(
                        "OPTIONS",
                        FAULT,
                        Routes.Access.PUBLIC,
                        call -> allowHubs(call).replyNoContent());
        server = new HttpServer(
                address, null, new Tokens(new SecretsFolder(clients.topology().secrets())), routes);
    }

    /** The token is in the fragment, which a browser never sends. */
    String consoleLink() {
        NodeHttpClient hub = clients.hubs().getFirst();
        return hub.address() + "/#token=" + hub.token() + "&demo=http://" + address;
    }

    @Override
    public void close() {
        server.close();
    }

    private void list(HttpCall call) throws IOException {
        ObjectNode reply = NodeHttpClient.JSON.createObjectNode();
        sites.forEach((name, site) -> reply.set(
                name,
                NodeHttpClient.JSON.valueToTree(
                        site.inForce().stream().map(Fault.Kind::word).toList())));
        allowHubs(call).reply(200, reply);
    }

    private HttpCall allowHubs(HttpCall call) {
        return clients.hubs().stream()
                .map(hub -> hub.address().toString())
                .filter(origin -> origin.equals(call.header("Origin")))
                .findFirst()
                .map(origin -> call.replyHeader("Access-Control-Allow-Origin", origin)
                        .replyHeader("Access-Control-Allow-Methods", "GET, PUT, DELETE")
                        .replyHeader("Access-Control-Allow-Headers", "Authorization, Content-Type"))
                .orElse(call);
    }

    private FaultTarget site(HttpCall call) {
        return Optional.ofNullable(sites.get(call.segment("site")))
                .orElseThrow(() -> new Problem(404, "the demo's sites are " + sites.keySet()));
    }

    private static Fault.Kind fault(HttpCall call) {
        return AMOUNTS.keySet().stream()
                .filter(kind -> kind.word().equals(call.segment("fault")))
                .findFirst()
                .orElseThrow(() -> new Problem(404, "the demo can squeeze, flood or cut a site"));
    }
}
