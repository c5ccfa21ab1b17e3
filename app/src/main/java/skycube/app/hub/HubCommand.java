package skycube.app.hub;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Node;
import skycube.app.NodeOptions;
import skycube.app.OverwriteDetector;
import skycube.app.Subcommand;
import skycube.app.security.Identity;
import skycube.wire.FrameCodec;

@Command(name = "hub", description = "Run a hub.")
public final class HubCommand implements Subcommand, Callable<Integer> {
    /** An idle machine needs about half of this. On a busy one, the wait would cost a new site its {@code since}. */
    private static final Duration WARM_UP_LIMIT = Duration.ofSeconds(2);

    @Mixin
    private NodeOptions options = new NodeOptions();

    // Ends the wait for finals that will never be copied. It is off because the finals that only that hub had are given
    // up. Give it only when that hub's disk is gone for good. Nothing was measured. See journal/hubs-moved-in-turn.md.
    @Option(
            names = "--lost",
            paramLabel = "HUB",
            description = "Let the topology remove that hub although this one has not copied all its final answers.")
    private Optional<String> lostHub = Optional.empty();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var warmUp = WarmUp.start(() -> FrameRehearsal.run(FrameCodec.STANDARD), WARM_UP_LIMIT);
        Node node = options.open(Identity.Role.HUB);
        HubProcess hub = HubProcess.start(node, warmUp, lostHub);
        OverwriteDetector.watch(node.data());
        hub.http().join();
        return 0;
    }
}
