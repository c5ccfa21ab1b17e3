package skycube.lab.power;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The library {@code sync-recorder.c}, which notes what programs sync under one folder.
 *
 * @param data holds a folder for each node
 * @param records holds each node's record of its syncs
 */
record SyncRecorder(Path library, Path data, Path records) {
    /** Compiles the library with {@code gcc}, and keeps everything in that folder. */
    static SyncRecorder in(Path folder) throws IOException, InterruptedException {
        Path real = folder.toRealPath();
        Path library = real.resolve("sync-recorder.so");
        Process compiler = new ProcessBuilder(
                        "gcc", "-O2", "-shared", "-fPIC", "-o", library.toString(), "-xc", "-", "-ldl")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (InputStream source = requireNonNull(SyncRecorder.class.getResourceAsStream("sync-recorder.c"));
                OutputStream input = compiler.getOutputStream()) {
            source.transferTo(input);
        }
        if (compiler.waitFor() != 0) {
            throw new IOException("gcc could not compile sync-recorder.c");
        }
        return new SyncRecorder(library, Files.createDirectories(real.resolve("data")), real.resolve("synced"));
    }

    /** That command with the library preloaded. */
    List<String> preloadedInto(List<String> command) {
        return Stream.concat(
                        Stream.of("env", "LD_PRELOAD=" + library, "POWER_DATA=" + data, "POWER_RECORD=" + records),
                        command.stream())
                .toList();
    }

    VolatileDisk newDisk(String node) throws IOException {
        return new VolatileDisk(data.resolve(node), records.resolve(node));
    }
}
