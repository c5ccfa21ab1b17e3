package skycube.lab.cluster;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import skycube.app.Main;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;

/** Makes clients that send other tokens than the operator's. */
final class TokenClients {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private TokenClients() {}

    static NodeHttpClient addToken(Path topology, NodeHttpClient hub, String words) throws Exception {
        String[] arguments = Stream.concat(
                        Stream.of("token", "add", "--topology=" + topology), Stream.of(words.split(" ")))
                .toArray(String[]::new);
        var printed = new StringWriter();
        Main.commandLine(arguments).setOut(new PrintWriter(printed, true)).execute(arguments);
        NodeHttpClient bearer = as(printed.toString().strip(), hub);
        Wait.until(
                "the hub knows the token",
                PATIENCE,
                () -> bearer.get("/v1/queries").isOk());
        return bearer;
    }

    static NodeHttpClient as(String token, NodeHttpClient node) {
        return new NodeHttpClient(node.name(), node.address(), token, node.transport());
    }
}
