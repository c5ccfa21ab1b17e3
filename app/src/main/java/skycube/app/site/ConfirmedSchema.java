package skycube.app.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.Node;
import skycube.wire.SchemaFormat;

/**
 * Whether the schema in this node's topology is known to be the cluster's. A cluster's schema never changes, so a fleet with
 * another one is then forged, and no reason to stop. Safe for any thread.
 *
 * <p>It is noted as the name of an empty file, {@code schema-DIGEST}. If that is lost, the next start asks the hubs.
 */
final class ConfirmedSchema {
    private static final Logger LOG = LoggerFactory.getLogger(ConfirmedSchema.class);

    private final Path note;
    private volatile boolean isConfirmed;

    ConfirmedSchema(Node node) {
        long digest = SchemaFormat.digest(node.topology().schema(), node.site().name());
        note = node.data().path().resolve("schema-%016x".formatted(digest));
        isConfirmed = Files.exists(note);
    }

    boolean isConfirmed() {
        return isConfirmed;
    }

    /** A hub, or the fleet in the site's log, has shown the same schema. */
    void confirm() {
        if (!isConfirmed) {
            isConfirmed = true;
            try {
                Files.write(note, new byte[0]);
            } catch (IOException e) {
                LOG.warn("Cannot note that the topology's schema is the cluster's: {}", e.toString());
            }
        }
    }
}
