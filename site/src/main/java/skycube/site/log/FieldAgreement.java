package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import skycube.cube.Digest;
import skycube.cube.Disk;
import skycube.cube.Schema;

/**
 * Batches do not name their fields, so every node of a site, and every run on a folder, must have the same ones in the
 * same order. Coarser levels are computed, and are checked against the fleet instead.
 *
 * <p>The file {@code fields} is one line: {@code 1 DIGEST FIELDS}. If it is damaged, it is written anew.
 */
final class FieldAgreement {
    private FieldAgreement() {}

    static long digest(Schema schema) {
        return Digest.of(describe(schema));
    }

    static void claim(Path folder, Schema schema) throws IOException {
        Path file = folder.resolve("fields");
        String found = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        String fields = found.strip().replaceFirst("1 \\S+ ", "");
        if (!found.equals(line(fields))) {
            Disk.replace(file, line(describe(schema)).getBytes(UTF_8));
        } else if (!fields.equals(describe(schema))) {
            throw new IllegalArgumentException(
                    "%s holds records with the fields %s, but the schema has %s; restore the schema, or begin a new site"
                            .formatted(folder, fields, describe(schema)));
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
