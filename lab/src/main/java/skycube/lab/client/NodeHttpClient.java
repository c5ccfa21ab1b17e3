package skycube.lab.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import skycube.app.security.Tls;

/** One node's HTTP port, under one token. Any thread may use it. */
public record NodeHttpClient(String name, URI address, String token, Transport transport) {
    public static final ObjectMapper JSON = new ObjectMapper();

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The JDK's two clients, which trust the same authorities. Both keep their connections, so make few of these. */
    public record Transport(HttpClient client, SSLSocketFactory sockets) {
        static final Transport PLAIN =
                new Transport(builder().build(), HttpsURLConnection.getDefaultSSLSocketFactory());

        static Transport trusting(Path authorityCertificate) {
            SSLContext tls = Tls.forClients(authorityCertificate);
            return new Transport(builder().sslContext(tls).build(), tls.getSocketFactory());
        }

        private static HttpClient.Builder builder() {
            return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(5));
        }
    }

    public NodeHttpClient(String name, URI address, String token) {
        this(name, address, token, Transport.PLAIN);
    }

    public record Reply(int status, JsonNode body) {
        public boolean isOk() {
            return status / 100 == 2;
        }
    }

    public HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(address.resolve(path))
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + token);
    }

    public Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = transport.client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        return new Reply(response.statusCode(), JSON.readTree(response.body()));
    }

    public Reply get(String path) throws IOException, InterruptedException {
        return send(request(path));
    }

    public Reply put(String path, Object body) throws IOException, InterruptedException {
        return send(request(path)
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body))));
    }

    /** The body of a reply that must be a success. */
    public JsonNode read(String path) throws IOException, InterruptedException {
        Reply reply = get(path);
        if (!reply.isOk()) {
            throw new IOException(name + " answered " + path + " with " + reply);
        }
        return reply.body();
    }

    /** The same, for a body that is long or endless. */
    public InputStream open(String path) throws IOException, InterruptedException {
        HttpResponse<InputStream> response =
                transport.client.send(request(path).build(), HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() != 200) {
            try (InputStream body = response.body()) {
                throw new IOException("%s answered %s with %d: %s"
                        .formatted(name, path, response.statusCode(), new String(body.readNBytes(500), UTF_8)));
            }
        }
        return response.body();
    }

    /** An endless body, given up once it falls silent: a machine that has lost its power does not close its connections. */
    public InputStream follow(String path, Duration longestSilence) throws IOException {
        URLConnection connection = connect(path);
        connection.setRequestProperty("Accept", "text/event-stream");
        connection.setConnectTimeout((int) longestSilence.toMillis());
        connection.setReadTimeout((int) longestSilence.toMillis());
        return connection.getInputStream();
    }

    /** A request by the JDK's blocking client, which has not been sent yet. */
    public HttpURLConnection connect(String path) throws IOException {
        var connection = (HttpURLConnection) address.resolve(path).toURL().openConnection();
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(transport.sockets);
        }
        connection.setRequestProperty("Authorization", "Bearer " + token);
        return connection;
    }

    /** What {@code /health} says the node is, or nothing while it cannot serve. */
    public Optional<String> role() throws InterruptedException {
        try {
            Reply reply = send(request("/health").timeout(Duration.ofSeconds(2)));
            return reply.isOk() ? Optional.of(reply.body().path("role").asText()) : Optional.empty();
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }

    /** Leaves out the token. */
    @Override
    public String toString() {
        return name + " at " + address;
    }
}
