package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;

@Command(
        name = "site drain",
        description =
                "Take a site out of service for planned work, and return once it may be switched off. Nothing ends a drain early.")
public final class DrainCommand implements Subcommand, Runnable {
    /** The hub replies within 25 s, unless it is busy. */
    private static final int PATIENCE_MILLIS = 50_000;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Parameters(paramLabel = "SITE")
    private String site = "";

    @Option(
            names = "--for",
            required = true,
            paramLabel = "DURATION",
            description = "From now, such as 2h. At most 6d.")
    private String duration = "";

    @Override
    public void run() {
        terminal.print(
                askHubs(),
                drain ->
                        "%s is drained until %s, and may be switched off. Earlier windows that are not final yet wait while it is off."
                                .formatted(
                                        site,
                                        Instant.ofEpochMilli(drain.path("until").asLong())));
    }

    /** A hub that stops in the middle leaves the other to say that nothing has changed, which is true only of that other hub. */
    private JsonNode askHubs() {
        String path = "/v1/sites/" + FailoverClient.encode(site) + "/drain";
        try {
            return cluster.hubs()
                    .send("POST", path, Json.object().put("for", duration), PATIENCE_MILLIS)
                    .json();
        } catch (CommandFailure failure) {
            if (failure.exitCode() != CommandFailure.UNAVAILABLE) {
                throw failure;
            }
            throw new CommandFailure(
                    CommandFailure.UNAVAILABLE,
                    "%s. If a hub stopped during the command, %s may refuse batches all the same. Its /health tells. Keep it running, and ask again"
                            .formatted(failure.getMessage(), site));
        }
    }
}
