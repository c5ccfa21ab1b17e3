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
import skycube.lab.client.Wait;
import skycube.testing.Ports;

/** A real Caddy behind a real HAProxy. Each logs in its usual layout, among its own messages. */
final class ProxiedCaddy implements AutoCloseable {
    private final Path home;
    private final int port = Ports.take();
    private final Program caddy;
    private final Program haproxy;

    ProxiedCaddy(Path home) throws IOException, InterruptedException {
        this.home = home;
        int caddysPort = Ports.take();
        caddy = startCaddy(Files.createDirectory(home.resolve("caddy")), caddysPort);
        haproxy = startHaproxy(Files.createDirectory(home.resolve("haproxy")), caddysPort);
        for (int each : List.of(caddysPort, port)) {
            Wait.until("port " + each + " to listen", Duration.ofMinutes(1), () -> listens(each));
        }
    }

    /** @param server {@code caddy} or {@code haproxy} */
    Path logOf(String server) {
        return home.resolve(server).resolve("output.log");
    }

    /** HAProxy sees the host {@code haproxy.example}, and Caddy {@code caddy.example}. */
    void request(String line) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            String headers = "\r\nHost: HAProxy.example:81\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write((line + headers).getBytes(UTF_8));
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    @Override
    public void close() throws IOException {
        try (caddy) {
            haproxy.close();
        }
    }

    private static Program startCaddy(Path folder, int port) throws IOException, InterruptedException {
        Path settings = Files.writeString(folder.resolve("Caddyfile"), """
                {
                  admin off
                }
                :%d {
                  bind 127.0.0.1
                  log
                  error /broken 502
                  respond /ok/* "hello"
                }
                """.formatted(port));
        String program = Program.unpack("caddy").resolve("usr/bin/caddy").toString();
        return new Program(
                folder,
                List.of(program, "run", "--config", settings.toString()),
                Map.of("XDG_CONFIG_HOME", folder.toString(), "XDG_DATA_HOME", folder.toString()));
    }

    private Program startHaproxy(Path folder, int caddysPort) throws IOException, InterruptedException {
        Path settings = Files.writeString(folder.resolve("haproxy.cfg"), """
                global
                  log stdout local0
                  maxconn 100
                  nbthread 1
                listen edge
                  mode http
                  log global
                  option httplog
                  option dontlognull
                  bind 127.0.0.1:%d
                  capture request header Host len 255
                  http-request set-header Host caddy.example
                  server caddy 127.0.0.1:%d
                """.formatted(port, caddysPort));
        return Program.unpacked(
                folder, Program.unpack("haproxy"), "usr/sbin/haproxy", "-db", "-f", settings.toString());
    }

    private static boolean listens(int port) {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
