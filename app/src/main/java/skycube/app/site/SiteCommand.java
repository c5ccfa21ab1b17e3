package skycube.app.site;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skycube.app.NodeOptions;
import skycube.app.NodeSetup;
import skycube.app.OverwriteDetector;
import skycube.app.Subcommand;
import skycube.app.http.HttpServer;
import skycube.app.security.Identity;

@Command(name = "site", description = "Run one of a site's three nodes.")
public final class SiteCommand implements Subcommand, Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(SiteCommand.class);

    @Mixin
    private NodeOptions options = new NodeOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeSetup node = options.open(Identity.Role.SITE);
        var site = new SiteNode(node, FoundingSchemaFinder.run(node));
        IngestWarmUp.run(node.topology().schema()); // while the log looks for its peers
        HttpServer server = node.serve(site.routes());
        Runtime.getRuntime().addShutdownHook(new Thread(site::drain, "drain"));
        OverwriteDetector.watch(node.data());
        LOG.info(
                "{} serves {}", node.name(), node.topology().url(node.topology().httpOf(node.name())));
        server.join();
        return 0;
    }
}
