package skycube.app;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import skycube.app.http.Json;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tls;

/** An HTTP client that a test points at one node. */
public record Web(HttpClient client, URI base, String token) {
    public static Web of(SmallCluster cluster, String node) {
        var client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(Tls.forClients(cluster.secrets().authorityCertificate()))
                .build();
        return new Web(
                client,
                cluster.topology().url(cluster.topology().httpOf(node)),
                SecretsFolder.read(cluster.secrets().operatorToken()));
    }

    /** @param other null for none */
    public Web as(String other) {
        return new Web(client, base, other);
    }

    public HttpResponse<String> get(String path) {
        return send("GET", path, null);
    }

    public HttpResponse<String> send(String method, String path, String body) {
        var publisher = body == null ? HttpRequest.BodyPublishers.noBody() : HttpRequest.BodyPublishers.ofString(body);
        return client.sendAsync(request(path).method(method, publisher).build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    public HttpRequest.Builder request(String path) {
        var request = HttpRequest.newBuilder(base.resolve(path));
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    public static JsonNode json(HttpResponse<String> response) {
        return json(response.body());
    }

    public static JsonNode json(String text) {
        try {
            return Json.MAPPER.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(text, e);
        }
    }
}
