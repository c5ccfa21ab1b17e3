package skycube.lab.cost;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import skycube.app.security.SecretsFolder;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.StockLogWriter;

/** Times one shipper that has one core, from its start until it has sent a log of the last minute. */
record ShipperRun(NodeLaunchSettings launcher, List<NodeHttpClient> nodes, Path out, int core) {
    private static final long LOG_MILLIS = 60_000;

    long linesPerSecond(String format, int lines, RequestSource source) throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory(out, format);
        Path log = folder.resolve("access.log");
        write(log, new StockLogWriter(format), lines, source);
        var secrets = new SecretsFolder(out.resolve("secrets"));
        var command = new ArrayList<>(List.of("taskset", "-c", Integer.toString(core)));
        command.addAll(launcher.command());
        command.addAll(List.of(
                "ship",
                "--once",
                "--format=" + format,
                "--to=" + nodes.stream().map(node -> node.address().toString()).collect(Collectors.joining(",")),
                "--token-file=" + secrets.ingestToken(),
                "--ca=" + secrets.authorityCertificate(),
                "--state=" + folder.resolve("state"),
                log.toString()));
        Path output = folder.resolve("output");
        long began = System.nanoTime();
        int exitCode = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .waitFor();
        long nanos = System.nanoTime() - began;
        Files.delete(log);
        if (exitCode != 0) {
            throw new IOException("the shipper failed: " + Files.readString(output));
        }
        return lines * 1_000_000_000L / nanos;
    }

    private static void write(Path log, StockLogWriter writer, int lines, RequestSource source) throws IOException {
        long from = System.currentTimeMillis() - LOG_MILLIS;
        var buffer = ByteBuffer.allocate(1 << 20);
        try (OutputStream file = Files.newOutputStream(log)) {
            for (int line = 1; line <= lines; line++) {
                writer.write(source.next(from), from + LOG_MILLIS * line / lines, buffer);
                if (line == lines || buffer.remaining() < RecordPool.MAX_LINE_BYTES) {
                    file.write(buffer.array(), 0, buffer.position());
                    buffer.clear();
                }
            }
        }
    }
}
