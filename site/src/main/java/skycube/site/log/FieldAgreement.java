package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Digest;
import skycube.cube.Disk;
import skycube.cube.Schema;
import skycube.wire.TopologyRefusedException;

/**
 * Batches do not name their fields, so every node of a site, and every run on a folder, must have the same ones in the
 * same order. Coarser levels are computed, and are checked against the fleet instead.
 *
 * <p>The file {@code fields} is one line: {@code 1 DIGEST FIELDS}. It is written anew if it is damaged, or if the
 * folder holds no log yet.
 */
final class FieldAgreement {
    private FieldAgreement() {}

    static long digest(Schema schema) {
        return Digest.of(describe(schema));
    }

    /** @throws TopologyRefusedException if the folder holds a log with other fields */
    static void claim(Path folder, Schema schema) throws IOException {
        Path file = folder.resolve("fields");
        String found = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        String fields = found.strip().replaceFirst("1 \\S+ ", "");
        if (found.equals(line(describe(schema)))) {
            return;
        }
        if (found.equals(line(fields)) && holdsLog(folder)) {
            throw new TopologyRefusedException(("the topology's schema has the fields %s, but %s holds a log with the"
                            + " fields %s. Nothing in it was changed. Put the schema back, in that order. Only if this is a"
                            + " new site that was begun with a wrong schema, export its records under that schema, stop its"
                            + " three nodes, start them on empty folders with the right one, and send the records again")
                    .formatted(describe(schema), folder, fields));
        }
        Disk.replace(file, line(describe(schema)).getBytes(UTF_8));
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

    /** A node that never took part has written only Ratis's note of its term, and small files of its own. */
    static boolean holdsLog(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            return files.map(file -> file.toFile().getName())
                    .anyMatch(name -> name.equals("checkpoint")
                            || name.endsWith(".records")
                            || name.matches("log_(inprogress_)?[0-9-]+"));
        }
    }

    private static String describe(Schema schema) {
        return schema.fields().stream()
                .map(field -> field.name() + " " + field.type())
                .collect(Collectors.joining(", "));
    }

    private static String line(String fields) {
        return "1 %016x %s\n".formatted(Digest.of(fields), fields);
    }
}
