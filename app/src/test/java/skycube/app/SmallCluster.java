package skycube.app;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import skycube.app.security.Authority;
import skycube.app.security.ClusterId;
import skycube.app.security.Credential;
import skycube.app.security.Identity;
import skycube.app.security.Provisioning;
import skycube.app.security.SecretsFolder;
import skycube.app.topology.Topology;
import skycube.testing.Ports;

/**
 * A topology of two hubs and two sites on free ports, with its secrets, whose nodes a test may open as it needs them.
 */
public record SmallCluster(Path folder, Topology topology) {
    public static SmallCluster in(Path folder, boolean https) throws IOException {
        String text = """
                https: %s
                hubs:
                  - {name: east, http: PORT, link: PORT}
                  - {name: west, http: PORT, link: PORT}
                sites:
                  - name: fra
                    region: europe
                    nodes: [{name: fra-1, http: PORT, log: PORT}, {name: fra-2, http: PORT, log: PORT}, {name: fra-3, http: PORT, log: PORT}]
                  - name: gru
                    region: americas
                    nodes: [{name: gru-1, http: PORT, log: PORT}, {name: gru-2, http: PORT, log: PORT}, {name: gru-3, http: PORT, log: PORT}]
                """.formatted(https);
        while (text.contains("PORT")) {
            text = text.replaceFirst("PORT", "'127.0.0.1:" + Ports.take() + "'");
        }
        var topology =
                Topology.load(Files.writeString(Files.createDirectories(folder).resolve("topology.yaml"), text));
        Provisioning.fill(topology, ClusterId.random());
        return new SmallCluster(folder, topology);
    }

    public Path file() {
        return folder.resolve("topology.yaml");
    }

    public SecretsFolder secrets() {
        return new SecretsFolder(topology.secrets());
    }

    public ClusterId id() {
        return secrets().cluster().orElseThrow();
    }

    public Authority authority() {
        return new Authority(Credential.read(secrets().authorityKey()));
    }

    public NodeSetup open(String name) {
        try {
            var role = name.contains("-") ? Identity.Role.SITE : Identity.Role.HUB;
            return NodeSetup.open(topology, role, name, Files.createTempDirectory(folder, name), null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
