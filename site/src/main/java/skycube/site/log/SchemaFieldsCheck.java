package skycube.site.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import skycube.cube.Digest;
import skycube.cube.Schema;
import skycube.wire.TopologyRefusedException;

/**
 * Batches do not name their fields, so every node of a site, and every run on a folder, must have the same ones in the
 * same order. Coarser levels are computed, and are checked against the fleet instead. The file {@code fields} notes them.
 */
final class SchemaFieldsCheck {
    private SchemaFieldsCheck() {}

    static long digest(Schema schema) {
        return Digest.of(describe(schema));
    }

    /** @throws TopologyRefusedException if the folder holds a log with other fields */
    static void claim(Path folder, Schema schema) throws IOException {
        String fields = describe(schema);
        var settingFile = new FixedSettingFile(folder, "fields");
        if (!settingFile.check(fields, found -> refusal(fields, folder, found))) {
            settingFile.write(fields);
        }
    }

    /** For a node that has not joined: it is refused if a peer takes part in the site's log with other fields. */
    static void refuseIfSiteHasOthers(List<PeerNode> peers, Schema schema) {
        for (PeerNode peer : peers) {
            if (peer.hasJoinedWithOtherFields()) {
                throw new TopologyRefusedException(("the topology's schema has the fields %s, but this site's log has"
                                + " other fields, or another order of them. Give this node the schema that %s runs with")
                        .formatted(describe(schema), peer.name()));
            }
        }
    }

    private static String refusal(String fields, Path folder, String found) {
        return ("the topology's schema has the fields %s, but %s holds a log with the"
                        + " fields %s. Nothing in it was changed. Put the schema back, in that order. Only if this is a"
                        + " new site that was begun with a wrong schema, export its records under that schema, stop its"
                        + " three nodes, start them on empty folders with the right one, and send the records again")
                .formatted(fields, folder, found);
    }

    private static String describe(Schema schema) {
        return schema.fields().stream()
                .map(field -> field.name() + " " + field.type())
                .collect(Collectors.joining(", "));
    }
}
