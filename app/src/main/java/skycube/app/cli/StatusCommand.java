package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;

@Command(
        name = "status",
        description =
                "Show each site as a hub sees it, and what the nodes of a missing site wait for. Exits with 3 if a site or a hub is out of reach.")
public final class StatusCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() {
        FailoverClient hubs = cluster.hubs();
        JsonNode status = hubs.get("/v1/status");
        terminal.print(
                status,
                _ -> text(status, versions(hubs))
                        + AlertsCommand.notes(status)
                        + MissingSiteProbe.describe(status, cluster.siteNodes()));
        boolean whole = !status.hasNonNull("waiting_for")
                && (!status.hasNonNull("peer") || status.get("peer_reachable").asBoolean())
                && status.get("sites")
                        .valueStream()
                        .allMatch(site -> site.get("reachable").asBoolean()
                                || site.get("retired").asBoolean());
        return whole ? 0 : CommandFailure.UNAVAILABLE;
    }

    private static String versions(FailoverClient hubs) {
        try {
            return NodesCommand.summary(hubs.get(NodesCommand.PATH));
        } catch (CommandFailure e) {
            return "\n\nThe nodes' versions are unknown: " + e.getMessage();
        }
    }

    private static String text(JsonNode status, String versions) {
        String state = status.hasNonNull("waiting_for")
                ? "is CATCHING UP (" + status.get("waiting_for").asText() + ")"
                : "is serving";
        String peer = !status.hasNonNull("peer")
                ? ""
                : " Hub %s is %s."
                        .formatted(
                                status.get("peer").asText(),
                                status.get("peer_reachable").asBoolean() ? "in reach" : "OUT OF REACH");
        var rows = new ArrayList<>(List.of(List.of(
                "site", "region", "state", "via", "heard", "link/s", "sent/min", "backlog", "owed", "final in")));
        status.get("sites")
                .forEach(site -> rows.add(row(site, status.get("time").asLong())));
        return "Hub %s %s: %s queries on %s views, version %s of the fleet.%s\n\n%s%s%s"
                .formatted(
                        status.get("hub").asText(),
                        state,
                        status.get("queries"),
                        status.get("views"),
                        status.get("fleet_version"),
                        peer,
                        Terminal.table(rows),
                        versions,
                        notes(status));
    }

    static String notes(JsonNode status) {
        Stream<String> refusals = status.get("sites")
                .valueStream()
                .filter(site -> site.hasNonNull("refused"))
                .map(site -> "the site %s is refused: %s"
                        .formatted(
                                site.get("site").asText(), site.get("refused").asText()));
        Stream<String> doubts = status.get("sites")
                .valueStream()
                .filter(site -> site.hasNonNull("finals_may_differ"))
                .map(StatusCommand::doubt);
        Stream<String> holds = status.get("sites")
                .valueStream()
                .filter(site -> site.hasNonNull("finals_held_after") && !site.hasNonNull("refused"))
                .map(StatusCommand::hold);
        Stream<String> silences = status.get("sites")
                .valueStream()
                .filter(StatusCommand::hasSilentProducers)
                .map(StatusCommand::silence);
        return Stream.of(
                        status.get("warnings").valueStream().map(JsonNode::asText),
                        refusals,
                        doubts,
                        holds,
                        silences,
                        keeping(status))
                .flatMap(notes -> notes)
                .map(note -> "\n\nNote that " + note + ".")
                .collect(Collectors.joining());
    }

    /** One note for all the sites that keep the same for the same absent sites and hub. */
    private static Stream<String> keeping(JsonNode status) {
        var sitesByWhat = new TreeMap<String, List<String>>();
        for (JsonNode site : status.get("sites")) {
            if (site.hasNonNull("keeps") && !site.path("retired").asBoolean()) {
                String awaited = site.get("keeps_for")
                        .valueStream()
                        .map(JsonNode::asText)
                        .collect(Collectors.joining(" and "));
                sitesByWhat
                        .computeIfAbsent(
                                site.get("keeps").asText() + " are kept beyond their retention for " + awaited,
                                _ -> new ArrayList<>())
                        .add(site.get("site").asText());
            }
        }
        return sitesByWhat.entrySet().stream()
                .map(kept -> kept.getKey() + ", at " + String.join(", ", kept.getValue()));
    }

    private static String hold(JsonNode site) {
        return ("the site %s has rebooted or moved, and may have been put back to old disks. So its windows after %s stay open until both hubs have"
                        + " checked its log, and it may refuse records from before its start with 503. Bring the other hub back, or remove it if it is lost")
                .formatted(
                        site.get("site").asText(),
                        Instant.ofEpochMilli(site.get("finals_held_after").asLong()));
    }

    private static boolean hasSilentProducers(JsonNode site) {
        return site.path("silent_producers").asInt() > 0
                && !site.path("retired").asBoolean();
    }

    private static String silence(JsonNode site) {
        return ("%2$s of the producers at %1$s have fallen silent, so its finals wait for them, and are marked once the wait has run out."
                        + " `skycube lease list %1$s` names them")
                .formatted(site.get("site").asText(), site.get("silent_producers"));
    }

    private static String doubt(JsonNode site) {
        return ("the hubs have counted different histories of the log of %s, so their finals with that site can differ for"
                        + " windows that end between %s and %s. See \"Finals may differ\" in the runbook")
                .formatted(
                        site.get("site").asText(),
                        Instant.ofEpochMilli(site.at("/finals_may_differ/from").asLong()),
                        Instant.ofEpochMilli(site.at("/finals_may_differ/to").asLong()));
    }

    private static List<String> row(JsonNode site, long now) {
        return List.of(
                site.get("site").asText(),
                region(site),
                state(site, now),
                site.get("route").asText("-"),
                seconds(site.get("silent_ms")),
                Terminal.bytes(site.get("link_bytes_per_second").asLong()),
                Terminal.bytes(site.get("bytes_per_minute").asLong()),
                Terminal.bytes(site.get("backlog_bytes").asLong()),
                site.get("windows_owed").asText(),
                site.get("windows_owed").asInt() == 0 ? "-" : seconds(site.get("ms_to_final")));
    }

    private static String region(JsonNode site) {
        JsonNode changes = site.path("region_changes");
        return site.get("region").asText()
                + (changes.isEmpty()
                        ? ""
                        : " from "
                                + Instant.ofEpochMilli(changes.get(changes.size() - 1)
                                        .get("from")
                                        .asLong()));
    }

    private static String state(JsonNode site, long now) {
        if (site.get("retired").asBoolean()) {
            return site.get("since").asLong() > now
                    ? "not begun"
                    : site.hasNonNull("written_off_from") ? "written off" : "retired";
        }
        if (site.path("drained_until").asLong() > now && !site.hasNonNull("refused")) {
            return "drained";
        }
        if (!site.get("reachable").asBoolean()) {
            return site.hasNonNull("refused") ? "REFUSED" : "MISSING";
        }
        if (hasSilentProducers(site)) {
            return "SILENT PRODUCERS";
        }
        return site.get("degraded_by").isEmpty() ? "ok" : "degraded: " + Terminal.joined(site.get("degraded_by"));
    }

    private static String seconds(JsonNode millis) {
        return millis.isNull() ? "-" : String.format(Locale.ROOT, "%.1f s", millis.asLong() / 1e3);
    }
}
