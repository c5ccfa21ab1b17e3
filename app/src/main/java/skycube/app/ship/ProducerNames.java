package skycube.app.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import skycube.cube.Digest;

/** The name under which a shipper with a new state presents itself to the site. */
final class ProducerNames {
    private static final List<Path> MACHINE_NAMES =
            List.of(Path.of("/etc/machine-id"), Path.of("/proc/sys/kernel/hostname"));

    private ProducerNames() {}

    /**
     * The same for the same log on the same machine, so the site refuses a shipper that has lost its state and would
     * send the log again. Of a log and its rotated files, the log has the least name.
     */
    static String of(List<Path> logs) throws IOException {
        var machine = new StringBuilder();
        for (Path file : MACHINE_NAMES) {
            machine.append(Files.isReadable(file) ? Files.readString(file) : "");
        }
        Path first = logs.stream().map(Path::normalize).sorted().findFirst().orElseThrow();
        return machine.isEmpty() ? random() : text(Digest.of(machine + " " + first));
    }

    static String random() {
        return text(new SecureRandom().nextLong());
    }

    private static String text(long id) {
        return "ship-" + HexFormat.of().toHexDigits(id);
    }
}
