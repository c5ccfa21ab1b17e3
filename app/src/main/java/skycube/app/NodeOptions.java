package skycube.app;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skycube.app.security.Identity;
import skycube.app.topology.Topology;

/** The options of {@code site} and {@code hub}, as a picocli mixin. */
public final class NodeOptions {
    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The cluster's topology.")
    private Path topology = Path.of("");

    @Option(names = "--node", required = true, paramLabel = "NAME", description = "This node's name in the topology.")
    private String node = "";

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where this node keeps its state.")
    private Path data = Path.of("");

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "Listen here instead of on the topology's hosts: 0.0.0.0 for every interface.")
    private @Nullable String bind;

    /** Locks the data folder, and from here on stops the process when any thread dies of an exception. */
    public NodeSetup open(Identity.Role role) {
        Thread.setDefaultUncaughtExceptionHandler((_, cause) -> Halt.because(cause));
        NodeSetup opened = NodeSetup.open(Topology.load(topology), role, node, data, bind);
        opened.credentials().followFiles();
        return opened;
    }
}
