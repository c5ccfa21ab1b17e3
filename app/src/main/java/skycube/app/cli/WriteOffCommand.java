package skycube.app.cli;

import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;

@Command(
        name = "write-off",
        description = "Give up a lost site, so that windows become final without it. This cannot be undone.")
public final class WriteOffCommand implements Subcommand, Runnable {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Parameters(paramLabel = "SITE")
    private String site = "";

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            converter = TimeArgument.class,
            description = "Windows that end after this no longer wait for it: " + TimeArgument.FORMS + ".")
    private long from;

    @Option(names = "--yes", description = "Confirm it.")
    private boolean confirmed;

    @Override
    public void run() {
        if (!confirmed) {
            throw new CommandFailure(effect(from) + ", for good, if you add --yes");
        }
        var reply = cluster.hubs()
                .send(
                        "POST",
                        "/v1/sites/" + FailoverClient.encode(site) + "/write-off",
                        Json.object().put("from", from));
        terminal.print(reply.json(), inForce -> effect(inForce.path("from").asLong()) + ".");
    }

    private String effect(long time) {
        return "Windows that end after " + Instant.ofEpochMilli(time) + " become final without " + site;
    }
}
