package skycube.app.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;

@Command(
        name = "confirm-release",
        description = "Let the fleet use the formats of the release that every node now runs. This cannot be undone.")
public final class ConfirmReleaseCommand implements Subcommand, Runnable {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Option(names = "--yes", description = "Confirm it.")
    private boolean confirmed;

    @Override
    public void run() {
        if (!confirmed) {
            throw new CommandFailure("No node can go back to a release with an older format, if you add --yes");
        }
        var reply = cluster.hubs().send("POST", "/v1/confirm-release", Json.object());
        terminal.print(reply.json(), inForce -> "The fleet uses format " + inForce.get("format") + ".");
    }
}
