package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.intake.Program;

/** Debian's Alertmanager, with a webhook that keeps the notifications. It notifies of each alert apart, and without delay. */
final class Alertmanager implements AutoCloseable {
    private static final String TEMPLATES = "/usr/share/prometheus/alertmanager";

    private final List<JsonNode> notifications = new CopyOnWriteArrayList<>();
    private final HttpServer webhook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Program program;

    Alertmanager(Path folder, String address) throws IOException, InterruptedException {
        webhook.createContext("/", exchange -> {
            try (exchange) {
                notifications.add(NodeHttpClient.JSON.readTree(exchange.getRequestBody()));
                exchange.sendResponseHeaders(200, -1);
            }
        });
        webhook.start();
        Path config = Files.writeString(folder.resolve("alertmanager.yaml"), """
                route: {receiver: test, group_by: ["..."], group_wait: 0s, group_interval: 1s}
                receivers: [{name: test, webhook_configs: [{url: "http://127.0.0.1:%d/"}]}]
                """.formatted(
                        webhook.getAddress().getPort()));
        Path root = Program.unpack("prometheus-alertmanager");
        program = Program.unpacked(
                folder,
                root,
                "/usr/bin/env",
                "--chdir=" + root,
                relocated(root, folder).toString(),
                "--config.file=" + config,
                "--storage.path=" + folder.resolve("storage"),
                "--web.listen-address=" + address,
                "--cluster.listen-address=");
    }

    /** Those about alerts of that name. */
    List<JsonNode> notifications(String alertName) {
        return notifications.stream()
                .filter(each -> each.at("/commonLabels/alertname").asText().equals(alertName))
                .toList();
    }

    /** The program has its templates' folder built in. A copy in which that path is relative runs without being installed. */
    private static Path relocated(Path root, Path folder) throws IOException {
        String bytes = Files.readString(root.resolve("usr/bin/prometheus-alertmanager"), ISO_8859_1);
        Path copy = Files.writeString(
                folder.resolve("alertmanager"),
                bytes.replace(TEMPLATES, TEMPLATES.replace("/usr/", "usr//")),
                ISO_8859_1);
        return Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rwx------"));
    }

    @Override
    public void close() throws IOException {
        try (program) {
            webhook.stop(0);
        }
    }
}
