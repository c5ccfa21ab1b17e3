package skycube.app.cli;

import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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
        var reply = cluster.hubs()
                .send(
                        "POST",
                        "/v1/sites/" + FailoverClient.encode(site) + "/drain",
                        Json.object().put("for", duration),
                        PATIENCE_MILLIS);
        terminal.print(
                reply.json(),
                drain ->
                        "%s is drained until %s, and may be switched off. Windows that have already begun wait while it is off."
                                .formatted(
                                        site,
                                        Instant.ofEpochMilli(drain.path("until").asLong())));
    }
}
