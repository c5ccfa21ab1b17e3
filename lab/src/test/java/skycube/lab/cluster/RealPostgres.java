package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skycube.testing.Ports;

/** A server of Debian's package {@code postgresql}, in a folder of the test's. It takes the user {@code any} with any password. */
final class RealPostgres implements AutoCloseable {
    final int port = Ports.take();

    private final Path folder;
    private final Path programs;

    RealPostgres(Path folder) throws IOException, InterruptedException {
        this.folder = Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
        try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
            programs = versions.findFirst().orElseThrow().resolve("bin");
        }
        run("initdb", "--username=any", "--auth=trust", "--no-locale", "--encoding=UTF8", "--no-sync");
        run("pg_ctl", "start", "--log=server.log", "--options=-p " + port + " -h 127.0.0.1 -k '' -c timezone=UTC");
    }

    @Override
    public void close() throws IOException, InterruptedException {
        run("pg_ctl", "stop", "--mode=immediate");
    }

    private void run(String program, String... arguments) throws IOException, InterruptedException {
        var command = new ArrayList<String>();
        if (System.getProperty("user.name").equals("root")) {
            // PostgreSQL wants an account without privileges.
            command.addAll(List.of("runuser", "-u", "postgres", "--"));
        }
        command.addAll(List.of(programs.resolve(program).toString(), "--pgdata=data"));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
