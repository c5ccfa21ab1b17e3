package skycube.app.hub;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.NodeOptions;
import skycube.app.NodeSetup;
import skycube.app.OverwriteDetector;
import skycube.app.Subcommand;
import skycube.app.security.Identity;
import skycube.hub.Hub;
import skycube.wire.FrameCodec;

@Command(name = "hub", description = "Run a hub.")
public final class HubCommand implements Subcommand, Callable<Integer> {
    /** An idle machine needs about half of this. On a busy one, the wait would cost a new site its {@code since}. */
    private static final Duration WARM_UP_LIMIT = Duration.ofSeconds(2);

    @Mixin
    private NodeOptions options = new NodeOptions();

    @Option(
            names = "--lost",
            paramLabel = "HUB",
            description = "Let the topology remove that hub although this one has not copied all its final answers.")
    private Optional<String> lostHub = Optional.empty();

    @Option(
            names = "--trust-entries-of",
            paramLabel = "SITE",
            description =
                    "Take that site's queries, deletions and fleet, although this hub cannot check who made them.")
    private List<String> trustedSites = new ArrayList<>();

    @Option(
            names = "--drop-entries-of",
            paramLabel = "SITE",
            description = "Have that site drop the queries, deletions and fleet that this hub lacks and cannot check.")
    private List<String> distrustedSites = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var warmUp = WarmUp.start(() -> FrameDecoderWarmUp.run(FrameCodec.STANDARD), WARM_UP_LIMIT);
        NodeSetup node = options.open(Identity.Role.HUB);
        HubProcess hub = HubProcess.start(node, warmUp, this::applyOptions);
        OverwriteDetector.watch(node.data());
        hub.http().join();
        return 0;
    }

    private void applyOptions(Hub hub) {
        if (!Collections.disjoint(trustedSites, distrustedSites)) {
            throw new CommandFailure("pass --trust-entries-of or --drop-entries-of for a site, not both");
        }
        lostHub.ifPresent(hub::declareLost);
        trustedSites.forEach(site -> hub.decideOnUnprovedEntries(site, true));
        distrustedSites.forEach(site -> hub.decideOnUnprovedEntries(site, false));
    }
}
