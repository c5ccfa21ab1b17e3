package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import skycube.app.CommandFailure;

/** Asks the nodes of missing sites for their {@code /health}. A site without a leader has no link, so no hub knows why it is missing. */
final class MissingSiteProbe {
    /** All nodes are asked at once, so this is the most that they delay the command. */
    private static final int PATIENCE_MILLIS = 3_000;

    private record Inquiry(String site, List<CompletableFuture<String>> replies) {
        String text() {
            return replies.isEmpty()
                    ? "\n\nThe site %s is missing. Its nodes' /health says why; this command asks them if it goes by a topology that lists them."
                            .formatted(site)
                    : replies.stream()
                            .map(reply -> "\n  " + reply.join())
                            .collect(Collectors.joining(
                                    "", "\n\nThe site %s is missing. Asked from here:".formatted(site), ""));
        }
    }

    private MissingSiteProbe() {}

    /** Returns a paragraph for each site that the hub's status shows as missing. */
    static String describe(JsonNode status, Map<String, SortedMap<String, FailoverClient>> nodesBySite) {
        List<Inquiry> inquiries = status.get("sites")
                .valueStream()
                .filter(MissingSiteProbe::isMissing)
                .map(site -> site.get("site").asText())
                .map(site -> inquire(site, nodesBySite.getOrDefault(site, Collections.emptySortedMap())))
                .toList();
        return inquiries.stream().map(Inquiry::text).collect(Collectors.joining());
    }

    private static boolean isMissing(JsonNode site) {
        return !site.get("reachable").asBoolean() && !site.get("retired").asBoolean() && !site.hasNonNull("refused");
    }

    private static Inquiry inquire(String site, SortedMap<String, FailoverClient> nodes) {
        return new Inquiry(
                site,
                nodes.entrySet().stream()
                        .map(node -> CompletableFuture.supplyAsync(
                                        () -> health(node.getKey(), node.getValue()), Thread::startVirtualThread)
                                .completeOnTimeout(
                                        node.getKey() + " did not answer in time",
                                        PATIENCE_MILLIS,
                                        TimeUnit.MILLISECONDS))
                        .toList());
    }

    private static String health(String name, FailoverClient node) {
        try {
            return name + " serves as "
                    + Terminal.safe(node.get("/health").path("role").asText());
        } catch (CommandFailure trouble) {
            return name + " at " + Terminal.safe(String.valueOf(trouble.getMessage()));
        }
    }
}
