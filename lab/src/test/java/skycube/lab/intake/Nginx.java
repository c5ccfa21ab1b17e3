package skycube.lab.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.lab.client.Wait;
import skycube.testing.Ports;

/** A real nginx and its clients. Besides the access log, which is rotated, it writes a plain one as the truth. */
final class Nginx implements AutoCloseable {
    private static final int HOSTS = 4;
    private static final List<String> PATHS = List.of("/", "/missing?q=%22", "/large/\"é");
    /** Each host answers with two statuses. */
    static final int GROUPS = 2 * HOSTS;

    private static final int REQUESTS_PER_CONNECTION = 60;
    private static final long PAUSE_MILLIS = 5;

    record Total(long requests, long bytes) {
        Total plus(Total other) {
            return new Total(requests + other.requests, bytes + other.bytes);
        }
    }

    private final Path home;
    private final int port = Ports.take();
    private final Program program;
    private final RandomGenerator random = new SplittableRandom(1);
    private int rotations;
    private long served;

    Nginx(Path home) throws IOException, InterruptedException {
        this.home = home;
        Files.writeString(home.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; error_log stderr;
                events {}
                http {
                  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
                  log_format skycube '$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent '
                                     '"$http_referer" "$http_user_agent" $host $request_time';
                  log_format truth '$msec $host $status $body_bytes_sent';
                  access_log access.log skycube;
                  access_log truth.log truth;
                  server {
                    listen 127.0.0.1:%d;
                    location / { return 200 "$request_id"; }
                    location /large { return 200 "$request_id $request $http_user_agent"; }
                    location /missing { return 404; }
                  }
                }
                """.formatted(port));
        program = Program.unpacked(
                home,
                Program.unpack("nginx"),
                "usr/sbin/nginx",
                "-e",
                "stderr",
                "-p",
                home.toString(),
                "-c",
                "nginx.conf");
        Wait.until("nginx to listen", Duration.ofMinutes(1), () -> Files.exists(home.resolve("nginx.pid")));
    }

    Path accessLog() {
        return home.resolve("access.log");
    }

    /** Sends requests for that long, about ten thousand a second. They are all logged when it returns. */
    void serve(Duration duration) throws IOException, InterruptedException {
        for (long end = System.nanoTime() + duration.toNanos(); System.nanoTime() < end; Thread.sleep(PAUSE_MILLIS)) {
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.getOutputStream().write(requests().getBytes(UTF_8));
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
            served += REQUESTS_PER_CONNECTION;
        }
        // nginx may end a connection before it logs the last request.
        Wait.until("nginx to log them", Duration.ofMinutes(1), () -> {
            try (Stream<String> lines = Files.lines(home.resolve("truth.log"))) {
                return lines.count() == served;
            }
        });
    }

    /** Rotates as logrotate does by default, while requests keep coming. */
    void serveAcrossRename(Duration duration) throws Exception {
        var clients = new FutureTask<>(() -> {
            serve(duration);
            return null;
        });
        Thread.ofVirtual().start(clients);
        Thread.sleep(duration.dividedBy(3));
        Files.move(accessLog(), nextRotated());
        Thread.sleep(duration.dividedBy(3));
        program.signal("USR1");
        clients.get();
        Wait.until("nginx to reopen its log", Duration.ofMinutes(1), () -> Files.exists(accessLog()));
    }

    /** Between requests only, since lines written between the two steps are lost before anyone could read them. */
    void copyAndTruncate() throws IOException {
        Files.copy(accessLog(), nextRotated());
        Files.write(accessLog(), new byte[0]);
    }

    /** What nginx served in the span, by host and status. */
    Map<String, Total> totals(Span span) throws IOException {
        try (Stream<String> lines = Files.lines(home.resolve("truth.log"))) {
            return lines.map(line -> line.split(" "))
                    .filter(words -> span.contains(Long.parseLong(words[0].replace(".", ""))))
                    .collect(Collectors.toMap(
                            words -> words[1] + " " + words[2],
                            words -> new Total(1, Long.parseLong(words[3])),
                            Total::plus));
        }
    }

    @Override
    public void close() throws IOException {
        program.close();
    }

    private Path nextRotated() {
        return home.resolve("access.log-" + ++rotations);
    }

    private String requests() {
        var requests = new StringBuilder();
        for (int left = REQUESTS_PER_CONNECTION; left > 0; left--) {
            requests.append(
                    "GET %s HTTP/1.1\r\nHost: h%d.nginx.example\r\nUser-Agent: \" evil.example 1.000\r\nConnection: %s\r\n\r\n"
                            .formatted(
                                    PATHS.get(random.nextInt(PATHS.size())),
                                    random.nextInt(HOSTS),
                                    left > 1 ? "keep-alive" : "close"));
        }
        return requests.toString();
    }
}
