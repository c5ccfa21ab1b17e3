package skycube.lab.light;

import java.time.Duration;
import java.util.Arrays;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;

/** The settings that only light sites have, as a picocli mixin. */
public final class LightOptions {
    private static final int LEAST_ORDERS = 7;

    @Option(
            names = "--sizes",
            split = ",",
            description = "Light sites' relative sizes, taken in turn, such as 1,1,2,8. --rate is their mean.")
    private int[] sizes = {1};

    // A hub hears only a cap on those views' flood keys, and holding them all would take 1 GB for each site.
    @Option(
            names = "--thin-floods",
            paramLabel = "N",
            description = "At light sites, a view that no query lists in full gets one Nth of a flood"
                    + " (default: ${DEFAULT-VALUE}).")
    private int thinning = 64;

    @Option(
            names = "--audit-seconds",
            paramLabel = "SECONDS",
            description = "How long to check light sites' answers, or 0 not to (default: ${DEFAULT-VALUE}).")
    private int auditSeconds = 20;

    public Duration auditTime() {
        return Duration.ofSeconds(auditSeconds);
    }

    void validate() {
        if (thinning < 1 || Arrays.stream(sizes).anyMatch(size -> size < 1)) {
            throw new CommandFailure("--sizes and --thin-floods take whole numbers from 1");
        }
    }

    double thinFloodPart() {
        return 1.0 / thinning;
    }

    double meanSize() {
        return Arrays.stream(sizes).average().orElseThrow();
    }

    /** The order of the topology's site with that index. There are few orders, since each costs its own cuts. */
    BatchSchedule.Order order(int site) {
        int orders = sizes.length * Math.ceilDiv(LEAST_ORDERS, sizes.length);
        return new BatchSchedule.Order("order " + site % orders, sizes[site % sizes.length]);
    }
}
