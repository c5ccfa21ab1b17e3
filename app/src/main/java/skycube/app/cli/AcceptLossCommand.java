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
        name = "accept-loss",
        description = "Let a site count again whose log was restored or begun anew. This cannot be undone.")
public final class AcceptLossCommand implements Subcommand, Runnable {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Parameters(paramLabel = "SITE")
    private String site = "";

    // Lets a site go on without the disks that it waits for. It is off because records with receipts may be lost for
    // good. Give it only when those disks cannot come back. See journal/decisions/data-loss.md.
    @Option(names = "--yes", description = "Confirm it.")
    private boolean confirmed;

    @Override
    public void run() {
        if (!confirmed) {
            throw new CommandFailure("Windows that are not final lose the records that " + site
                    + " no longer has, for good, if you add --yes");
        }
        JsonNode reply = cluster.hubs()
                .send("POST", "/v1/sites/" + FailoverClient.encode(site) + "/accept-loss", Json.object())
                .json();
        JsonNode losses = reply.get("data_losses");
        if (losses.isEmpty()) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    "no hub in reach has seen a loss at " + site
                            + ". Start the site's nodes, and ask a hub whose status calls it REFUSED");
        }
        JsonNode loss = losses.get(losses.size() - 1);
        terminal.print(
                reply,
                _ -> "The latest accepted loss of %s is in the windows from %s to %s."
                        .formatted(
                                site,
                                Instant.ofEpochMilli(loss.get("from").asLong()),
                                Instant.ofEpochMilli(loss.get("to").asLong())));
    }
}
