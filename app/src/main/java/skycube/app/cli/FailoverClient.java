package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;
import skycube.app.http.Json;
import skycube.app.http.SiteHeaderCheck;
import skycube.hub.fleet.ChangeOutcome;

/** Asks nodes that can each give the same answer. It stays with one while that serves, and otherwise tries the next. */
final class FailoverClient {
    /** Longer than a hub lets a question wait, so that its own explanation arrives first. */
    static final int PATIENCE_MILLIS = 25_000;

    private static final int CONNECT_MILLIS = 5_000;

    /** A node said no, and another would say the same. */
    static final class Refusal extends CommandFailure {
        final int status;
        final transient JsonNode problem;

        Refusal(int status, JsonNode problem) {
            super(REFUSED, Terminal.safe(problem.path("detail").asText("the node replied " + status)));
            this.status = status;
            this.problem = problem;
        }
    }

    record Reply(URI node, int status, UnaryOperator<@Nullable String> headers, InputStream body) {
        JsonNode json() {
            try (body) {
                return Json.MAPPER.readTree(body);
            } catch (IOException e) {
                throw new CommandFailure(
                        CommandFailure.UNAVAILABLE, "the reply from " + node + " broke off: " + e.getMessage());
            }
        }
    }

    private final List<URI> nodes;
    private final String token;
    private final @Nullable SSLSocketFactory tls;
    private final @Nullable String site;
    private volatile int current;

    FailoverClient(List<URI> nodes, String token, @Nullable SSLSocketFactory tls) {
        this(nodes, token, tls, null);
    }

    private FailoverClient(List<URI> nodes, String token, @Nullable SSLSocketFactory tls, @Nullable String site) {
        this.site = site;
        this.nodes = nodes;
        this.token = token;
        this.tls = tls;
    }

    static String encode(String part) {
        return URLEncoder.encode(part, UTF_8).replace("+", "%20");
    }

    static String queryPath(String name) {
        return "/v1/queries/" + encode(name);
    }

    /** A path below that query's, to which more parameters can be added. It is 404 once the name stands for another query. */
    static String pathIn(JsonNode query, String below) {
        return queryPath(query.get("name").asText()) + below + "?id="
                + query.get("id").asText();
    }

    /** One client for each node, which will not turn to another. */
    List<FailoverClient> each() {
        return nodes.stream().map(this::only).toList();
    }

    FailoverClient only(URI node) {
        return new FailoverClient(List.of(node), token, tls, site);
    }

    /** Hubs and the nodes of other sites refuse its requests, so a wrong address cannot give another's answer. */
    FailoverClient meantFor(String name) {
        return new FailoverClient(nodes, token, tls, name);
    }

    JsonNode get(String path) {
        return send("GET", path, null).json();
    }

    /** Deletes by id, because the request may be repeated at a hub where the name stands for another query. */
    void deleteQuery(JsonNode query) {
        send("DELETE", pathIn(query, ""), null);
    }

    Reply send(String method, String path, @Nullable JsonNode body) {
        return send(method, path, body, PATIENCE_MILLIS);
    }

    /** @param silenceMillis how long the node may send nothing, before or during its reply */
    Reply send(String method, String path, @Nullable JsonNode body, int silenceMillis) {
        var troubles = new ArrayList<String>();
        boolean mayTakeEffect = false;
        for (int first = current, tried = 0; tried < nodes.size(); tried++) {
            int node = (first + tried) % nodes.size();
            try {
                return attempt(nodes.get(node), method, path, body, silenceMillis);
            } catch (Refusal refusal) {
                if (!mayTakeEffect || refusal.status != 409) {
                    throw refusal;
                }
                troubles.add(nodes.get(node) + " then refused it, which does not undo the earlier try: "
                        + refusal.getMessage());
                break;
            } catch (IOException e) {
                mayTakeEffect |= !method.equals("GET") && !hasChangedNothing(e);
                troubles.add(nodes.get(node) + ": " + e.getMessage());
                current = (node + 1) % nodes.size();
            }
        }
        throw new CommandFailure(CommandFailure.UNAVAILABLE, String.join("; ", troubles));
    }

    /** Whether the request never reached the node, or the node has said that it changed nothing. */
    private static boolean hasChangedNothing(IOException failure) {
        return failure instanceof ConnectException
                || failure instanceof NoRouteToHostException
                || failure instanceof UnknownHostException
                || String.valueOf(failure.getMessage()).startsWith(ChangeOutcome.Unsettled.NO_CHANGE);
    }

    private Reply attempt(URI node, String method, String path, @Nullable JsonNode body, int silenceMillis)
            throws IOException {
        HttpURLConnection connection = open(node.resolve(path), method, silenceMillis);
        if (body != null) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            connection.getOutputStream().write(Json.MAPPER.writeValueAsBytes(body));
        }
        int status = connection.getResponseCode();
        if (status < 300) {
            return new Reply(node, status, connection::getHeaderField, connection.getInputStream());
        }
        InputStream problem = Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream());
        var refusal = new Refusal(status, Json.MAPPER.readTree(problem));
        if (status == 429 || status >= 500) {
            throw new IOException(refusal.getMessage());
        }
        throw refusal;
    }

    private HttpURLConnection open(URI target, String method, int silenceMillis) throws IOException {
        var connection = (HttpURLConnection) target.toURL().openConnection(Proxy.NO_PROXY);
        if (tls != null && connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls);
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(CONNECT_MILLIS);
        connection.setReadTimeout(silenceMillis);
        connection.setRequestMethod(method);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        if (site != null) {
            connection.setRequestProperty(SiteHeaderCheck.NAME, site);
        }
        return connection;
    }
}
