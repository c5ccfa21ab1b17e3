package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import skycube.app.CommandFailure;

class DrainCommandTest {
    private final List<HttpServer> hubs = new ArrayList<>();

    @Test
    void ifAHubHangsUpTheOthersWordThatNothingHasChangedIsNotTheLast(@TempDir Path folder) throws IOException {
        String first = hub(HttpExchange::close);
        var command = drainAt(first, hubSaying(503, "nothing has changed"), folder);

        assertThatThrownBy(command::run).hasMessageContainingAll("nothing has changed", "fra may refuse batches");
    }

    @Test
    void oneHubsRefusalDoesNotHideThatTheOtherMayHaveDrainedTheSite(@TempDir Path folder) throws IOException {
        String refusing = hubSaying(409, "fra is out of reach");

        assertThatThrownBy(drainAt(hubSaying(503, "fra may have stopped taking batches"), refusing, folder)::run)
                .hasMessageContaining("may have stopped")
                .matches(failure -> ((CommandFailure) failure).exitCode() == CommandFailure.UNAVAILABLE);
        assertThatThrownBy(drainAt(hubSaying(503, "nothing has changed, because it starts"), refusing, folder)::run)
                .matches(failure -> ((CommandFailure) failure).exitCode() == CommandFailure.REFUSED);
    }

    @AfterEach
    void stopHubs() {
        hubs.forEach(hub -> hub.stop(0));
    }

    private static DrainCommand drainAt(String first, String second, Path folder) throws IOException {
        String token = Files.writeString(folder.resolve("token"), "token").toString();
        return CommandLine.populateCommand(
                new DrainCommand(), "fra", "--for", "1h", "--url", first + "," + second, "--token-file", token);
    }

    private String hubSaying(int status, String detail) throws IOException {
        return hub(exchange -> {
            byte[] problem = ("{\"detail\": \"" + detail + "\"}").getBytes(UTF_8);
            exchange.sendResponseHeaders(status, problem.length);
            exchange.getResponseBody().write(problem);
            exchange.close();
        });
    }

    private String hub(HttpHandler handler) throws IOException {
        HttpServer hub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
        hubs.add(hub);
        hub.start();
        return "http://127.0.0.1:" + hub.getAddress().getPort();
    }
}
