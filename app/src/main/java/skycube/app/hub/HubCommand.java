package skycube.app.hub;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skycube.app.Node;
import skycube.app.NodeOptions;
import skycube.app.Subcommand;
import skycube.app.security.Identity;
import skycube.cube.Slab;

@Command(name = "hub", description = "Run a hub.")
public final class HubCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions options = new NodeOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Node node = options.open(Identity.Role.HUB);
        System.setProperty(
                Slab.SPILL_FOLDER,
                Files.createDirectories(node.data().path().resolve("spill")).toString());
        HubProcess.start(node).http().join();
        return 0;
    }
}
