package skycube.lab.light;

import java.time.Duration;
import java.util.Arrays;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;

/** The settings that only light sites have, as a picocli mixin. */
public final class LightOptions {
    private static final int LEAST_ORDERS = 7;
    private static final int MOST_BATCHES_PER_SECOND = 10;

    /** An original takes a quarter of a core under 10,000 queries. The twins and the readers need the rest. */
    private static final int ORIGINALS_PER_CORE = 2;

    @Option(
            names = "--sizes",
            split = ",",
            description = "Light sites' relative sizes, taken in turn. --rate is their mean"
                    + " (default: 200,20,1000,200,1,20,200).")
    private int[] sizes = {200, 20, 1_000, 200, 1, 20, 200};

    @Option(
            names = "--originals",
            paramLabel = "N",
            description = "How many light sites make their own frames. The others are their twins."
                    + " The default is two for each core that the hubs leave.")
    private int originals;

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

    private boolean allowsTwins;

    public Duration auditTime() {
        return Duration.ofSeconds(auditSeconds);
    }

    /** Says that all sites run in this process, on that many cores. Otherwise none is a twin. */
    public void allowTwins(int cores) {
        allowsTwins = true;
        originals = originals > 0 ? originals : ORIGINALS_PER_CORE * cores;
    }

    /** Of the topology's site with that index. */
    public int size(int site) {
        return sizes[site % sizes.length];
    }

    void validate() {
        if (thinning < 1 || Arrays.stream(sizes).anyMatch(size -> size < 1 || size % batchSize(size) != 0)) {
            throw new CommandFailure(
                    "--thin-floods takes a whole number from 1, and --sizes takes those that are a digit and zeros");
        }
        if (originals > 0 && !allowsTwins) {
            throw new CommandFailure("--originals needs all sites in one process, as in `bench`");
        }
    }

    int originals() {
        return allowsTwins ? originals : Integer.MAX_VALUE;
    }

    double thinFloodPart() {
        return 1.0 / thinning;
    }

    double meanSize() {
        return Arrays.stream(sizes).average().orElseThrow();
    }

    /** The relative size of the batches that a site of that size plays. Each such size has a reel of its own. */
    static int batchSize(int size) {
        return size <= MOST_BATCHES_PER_SECOND ? 1 : 10 * batchSize(Math.ceilDiv(size, 10));
    }

    /** The order of the topology's site with that index. There are few orders, since each costs its own cuts. */
    BatchSchedule.Order order(int site) {
        int orders = sizes.length * Math.ceilDiv(LEAST_ORDERS, sizes.length);
        return new BatchSchedule.Order("order " + site % orders, size(site) / batchSize(size(site)));
    }
}
