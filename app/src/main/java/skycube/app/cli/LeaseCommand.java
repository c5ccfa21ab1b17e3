package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;

@Command(name = "lease", description = "List the producers for which a site holds its finals, or stop waiting for one.")
public final class LeaseCommand implements Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Command(description = "List a site's leases, the one that is furthest behind first.")
    void list(@Parameters(paramLabel = "SITE") String site) {
        terminal.print(cluster.site(site).get("/v1/leases"), LeaseCommand::text);
    }

    @Command(
            description =
                    "End the leases of producers that are gone for good. One that sends again takes its lease again.")
    void end(
            @Parameters(index = "0", paramLabel = "SITE") String site,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "PRODUCER") List<String> producers) {
        FailoverClient nodes = cluster.site(site);
        for (String producer : producers) {
            JsonNode reply = nodes.send("DELETE", "/v1/leases/" + FailoverClient.encode(producer), null)
                    .json();
            terminal.print(reply, _ -> "%s no longer waits for %s.".formatted(site, producer));
        }
    }

    static String text(JsonNode listing) {
        if (listing.get("leases").isEmpty()) {
            return "No producer has a lease at " + listing.get("site").asText() + ".";
        }
        var rows = new ArrayList<>(List.of(List.of("producer", "address", "state", "sent through", "behind")));
        for (JsonNode lease : listing.get("leases")) {
            long behindMillis =
                    listing.get("clock").asLong() - lease.get("sent_through").asLong();
            rows.add(List.of(
                    lease.get("producer").asText(),
                    lease.get("address").asText(),
                    lease.get("state").asText(),
                    Terminal.time(lease.get("sent_through")),
                    Duration.ofMillis(Math.max(0, behindMillis)).toSeconds() + " s"));
        }
        return Terminal.table(rows);
    }
}
