package skycube.app.site;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.NodeSetup;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Schema;
import skycube.wire.SchemaFormat;

/**
 * The schema with which this site's log began, and whether that is known to fit the cluster's. A cluster's schema only grows, so a
 * fleet that it does not fit is then forged, and no reason to stop. Safe for any thread.
 *
 * <p>A confirmed one is noted in the file {@code schema-DIGEST}, which release 0.1 left empty. If that is lost, the next start asks
 * the other nodes.
 */
final class FoundingSchemaState {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingSchemaState.class);

    private static final String PREFIX = "schema-";

    private final Schema schema;
    private final Path note;
    private volatile boolean isConfirmed;

    FoundingSchemaState(NodeSetup node, Schema schema) {
        this.schema = schema;
        note = noteOf(node, schema);
        if (Files.exists(note)) {
            confirm();
        }
    }

    /** The schemas that the node's folder has a sound note of. */
    static List<Schema> notedAt(NodeSetup node) throws IOException {
        var noted = new ArrayList<Schema>();
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(node.data().path(), PREFIX + "*")) {
            for (Path file : notes) {
                read(file).filter(schema -> noteOf(node, schema).equals(file)).ifPresent(noted::add);
            }
        }
        return noted;
    }

    private static Optional<Schema> read(Path note) {
        try {
            return Optional.of(SchemaFormat.decode(Files.readAllBytes(note)));
        } catch (IOException | CorruptException _) {
            return Optional.empty();
        }
    }

    private static Path noteOf(NodeSetup node, Schema schema) {
        return node.data()
                .path()
                .resolve(PREFIX
                        + "%016x"
                                .formatted(
                                        SchemaFormat.digest(schema, node.site().name())));
    }

    Schema schema() {
        return schema;
    }

    boolean isConfirmed() {
        return isConfirmed;
    }

    /** A hub, or the fleet in the site's log, has shown a schema that it fits. */
    void confirm() {
        if (!isConfirmed) {
            isConfirmed = true;
            try {
                if (!read(note).equals(Optional.of(schema))) {
                    FileOperations.replace(note, SchemaFormat.encode(schema));
                }
            } catch (IOException e) {
                LOG.warn("Cannot note that the topology's schema is the cluster's: {}", e.toString());
            }
        }
    }
}
