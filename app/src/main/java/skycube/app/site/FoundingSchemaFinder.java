package skycube.app.site;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import skycube.app.CommandFailure;
import skycube.app.NodeSetup;
import skycube.app.http.Problem;
import skycube.app.http.Routes;
import skycube.app.link.LinkLoop;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.site.log.ReplicatedLog;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;
import skycube.wire.SchemaFormat;

/**
 * Finds the schema with which a site's log began, since the topology file may list columns that were added later. The node's
 * folder tells, or else the site's other nodes, or else a hub, which also confirms it: a fleet in the log may be forged.
 * A site must also start while it is cut off, so the node goes on if no hub has a fleet to show in time.
 */
final class FoundingSchemaFinder implements Endpoint {
    private static final long LIMIT_MILLIS = 5_000;

    /** @param atHub the cluster's schema if a hub has just shown it */
    record Finding(FoundingSchemaState founding, Optional<Schema> atHub) {}

    private final Connection.Dialer dialer;
    private final List<String> hubs;
    private final Set<Connection> awaited = new HashSet<>();
    private final CompletableFuture<Optional<Schema>> clustersSchema = new CompletableFuture<>();
    private boolean hasAsked;

    private FoundingSchemaFinder(Connection.Dialer dialer, List<String> hubs) {
        this.dialer = dialer;
        this.hubs = hubs;
    }

    /** @throws CommandFailure if the node has no log yet, and its dimensions or measures do not fit the cluster's */
    static Finding run(NodeSetup node) throws IOException, InterruptedException {
        Schema file = node.topology().schema();
        var noted = new FoundingSchemaState(node, firstWithin(file, FoundingSchemaState.notedAt(node).stream()));
        if (noted.isConfirmed()) {
            return new Finding(noted, Optional.empty());
        }
        Optional<Schema> clusters = askHubs(node);
        boolean hasLog = ReplicatedLog.existsIn(SiteNode.logFolder(node));
        boolean couldGuessWrong = clusters.isEmpty() && !hasLog && !file.equals(Schema.CDN);
        List<Schema> peers =
                couldGuessWrong ? awaitPeers(node) : SiteNode.peerSchemas(node).ask();
        var found = new FoundingSchemaState(
                node, firstWithin(file, Stream.concat(peers.stream(), clusters.map(Schema::founding).stream())));
        if (clusters.orElse(null) instanceof Schema schema) {
            if (SchemaGrowth.fits(found.schema(), schema)) {
                found.confirm();
            } else if (!SchemaGrowth.fieldsFit(found.schema(), schema) && !hasLog) {
                throw new CommandFailure(
                        ("the topology has the schema %s, but the cluster has %s. This node has saved nothing."
                                        + " Give it the cluster's schema, and start it again")
                                .formatted(SchemaFormat.describe(file), SchemaFormat.describe(schema)));
            }
        }
        return new Finding(found, clusters.filter(_ -> found.isConfirmed()));
    }

    /** This costs no time, since a node without a log cannot serve before it has heard the others. */
    private static List<Schema> awaitPeers(NodeSetup node) throws IOException, InterruptedException {
        var unheard = new AtomicReference<>(List.of("the site's other nodes"));
        Routes.Handler refusal = _ -> {
            throw new Problem(503, "waiting to hear from " + String.join(" and ", unheard.get()));
        };
        var routes = new Routes();
        for (String anyPath : List.of("/{name}", "/v1/{kind}", "/v1/{kind}/{name}")) {
            Stream.of("GET", "POST", "PUT", "DELETE")
                    .forEach(method -> routes.add(method, anyPath, Routes.Access.PUBLIC, refusal));
        }
        try (var _ = node.serve(routes)) {
            return SiteNode.peerSchemas(node).await(unheard::set);
        }
    }

    /** If the file contradicts them all, its own schema is taken, which the log or the fleet then refuses with the reason. */
    private static Schema firstWithin(Schema file, Stream<Schema> candidates) {
        return candidates
                .filter(schema -> SchemaGrowth.contains(file, schema))
                .findFirst()
                .orElse(file);
    }

    private static Optional<Schema> askHubs(NodeSetup node) {
        try (var loop = new LinkLoop()) {
            var check = new FoundingSchemaFinder(
                    node.dialer(loop), node.topology().layout().hubs());
            loop.start(check);
            return check.clustersSchema
                    .completeOnTimeout(Optional.empty(), LIMIT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    @Override
    public void poll(Now now) {
        if (!hasAsked) {
            hasAsked = true;
            hubs.forEach(hub -> awaited.add(dialer.dial(hub)));
            awaited.forEach(hub -> hub.send(MessageCodec.encode(new FleetMessage.FleetWanted())));
        } else if (awaited.isEmpty()) {
            clustersSchema.complete(Optional.empty());
        }
    }

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {
        try {
            if (MessageCodec.decode(message) instanceof CatalogMessage.Definitions(var entries, var _)) {
                if (!entries.isEmpty() && entries.getFirst().entry() instanceof Fleet fleet) {
                    clustersSchema.complete(Optional.of(fleet.schema()));
                }
                awaited.remove(from);
            }
        } catch (CorruptException _) {
            // That hub speaks another version of the protocol, which the uplink will report.
            awaited.remove(from);
            from.close();
        }
    }

    @Override
    public void onClose(Connection connection, Now now) {
        awaited.remove(connection);
    }
}
