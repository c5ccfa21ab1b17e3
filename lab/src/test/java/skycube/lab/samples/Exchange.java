package skycube.lab.samples;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;

/**
 * A request whose reply rests on stored data.
 *
 * @param members those of the reply that must never change
 * @param isOfCustomer whether it bears the token with a condition
 */
record Exchange(
        String node,
        String method,
        String path,
        Map<String, String> headers,
        String body,
        List<String> members,
        boolean isOfCustomer) {
    Exchange(String node, String method, String path, Map<String, String> headers, String body, List<String> members) {
        this(node, method, path, headers, body, members, false);
    }

    /** A reply's status, and its JSON objects in sorted order. */
    record Reply(int status, List<JsonNode> objects) {}

    record Recorded(Exchange request, Reply reply) {}

    static Exchange get(String node, String path, String... members) {
        return new Exchange(node, "GET", path, Map.of(), "", List.of(members));
    }

    static Exchange json(String node, String method, String path, Object body, String... members) {
        return new Exchange(
                node,
                method,
                path,
                Map.of("Content-Type", "application/json"),
                NodeHttpClient.JSON.valueToTree(body).toString(),
                List.of(members));
    }

    Exchange ofCustomer() {
        return new Exchange(node, method, path, headers, body, members, true);
    }

    /** For a window. It asks again until that is final. */
    Reply awaitFinal(SampleCluster sample) throws IOException, InterruptedException {
        Exchange state = get(node, path, "final");
        Wait.until(
                path + " to be final",
                SampleCluster.PATIENCE,
                () -> state.send(sample).objects().getFirst().path("final").asBoolean());
        return send(sample);
    }

    /** It asks again while the node says to come back. */
    Reply send(SampleCluster sample) throws IOException, InterruptedException {
        Clients clients = sample.cluster.clients();
        NodeHttpClient api = clients.node(node);
        String token = path.equals("/v1/records")
                ? clients.ingestAt("s0").getFirst().token()
                : isOfCustomer ? sample.customerToken() : api.token();
        var request = new NodeHttpClient(node, api.address(), token)
                .request(path)
                .method(method, BodyPublishers.ofString(body));
        headers.forEach(request::header);
        var replies = new ArrayList<Reply>();
        Wait.until(node + " to answer " + path, SampleCluster.PATIENCE, () -> {
            var response = api.transport().client().send(request.build(), BodyHandlers.ofString());
            replies.add(new Reply(response.statusCode(), objectsIn(response.body())));
            return response.statusCode() != 503;
        });
        return replies.getLast();
    }

    private List<JsonNode> objectsIn(String text) throws IOException {
        return NodeHttpClient.JSON.readerFor(ObjectNode.class).<ObjectNode>readValues(text).readAll().stream()
                .<JsonNode>map(object -> members.isEmpty() ? object : object.retain(members))
                .sorted(Comparator.comparing(JsonNode::toString))
                .toList();
    }
}
