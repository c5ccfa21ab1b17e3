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

class DrainCommandTest {
    private final List<HttpServer> hubs = new ArrayList<>();

    @Test
    void ifAHubHangsUpTheOthersWordThatNothingHasChangedIsNotTheLast(@TempDir Path folder) throws IOException {
        String first = hub(HttpExchange::close);
        String second = hub(exchange -> {
            byte[] problem = "{\"detail\": \"nothing has changed\"}".getBytes(UTF_8);
            exchange.sendResponseHeaders(503, problem.length);
            exchange.getResponseBody().write(problem);
            exchange.close();
        });
        String token = Files.writeString(folder.resolve("token"), "token").toString();
        var command = CommandLine.populateCommand(
                new DrainCommand(), "fra", "--for", "1h", "--url", first + "," + second, "--token-file", token);

        assertThatThrownBy(command::run).hasMessageContainingAll("nothing has changed", "fra may refuse batches");
    }

    @AfterEach
    void stopHubs() {
        hubs.forEach(hub -> hub.stop(0));
    }

    private String hub(HttpHandler handler) throws IOException {
        HttpServer hub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
        hubs.add(hub);
        hub.start();
        return "http://127.0.0.1:" + hub.getAddress().getPort();
    }
}
