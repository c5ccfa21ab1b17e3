package skycube.lab.distinct;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;

@Command(
        name = "distinct",
        showDefaultValues = true,
        description = "Compare ways to count each minute's distinct clients across sites.")
public final class DistinctCommand implements Subcommand, Runnable {
    private static final int REFRESHES_PER_MINUTE = 12;

    /** @param widest the greatest width of the live bounds, as a share of the true count */
    record Minute(long bytes, long count, double widest) {}

    @Option(names = "--sites", description = "How many sites there are.")
    private int sites = 3;

    @Option(names = "--minutes", description = "How many windows to play.")
    private int minutes = 3;

    @Option(names = "--clients", description = "How many live near each site. About a third come in any minute.")
    private int clients = 600_000;

    @Option(names = "--per-network", description = "How many clients share a network of 256 addresses.")
    private int perNetwork = 40;

    @Option(names = "--strays", description = "The share of visits that go to any site, and not to the near one.")
    private double strayShare = 0.03;

    @Override
    public void run() {
        if (sites < 1 || clients < 20 || perNetwork < 1 || perNetwork > 256) {
            throw new CommandFailure("--sites must be 1 or more, --clients 20 or more, and --per-network 1 to 256");
        }
        System.out.println("design                minute    clients  kB a site  live width");
        print("every value, live", new SendAllAddressesDesign(sites, true));
        print("every value, at seal", new SendAllAddressesDesign(sites, false));
        print("only strays", new HomeSiteCountDesign(sites));
    }

    private void print(String name, DistinctCountDesign design) {
        var visitors = new VisitorGenerator(sites, clients, perNetwork, strayShare, new SplittableRandom(1));
        for (int number = 1; number <= minutes; number++) {
            Minute minute = play(design, visitors);
            String width = minute.widest > sites ? "no limit" : "%.1f%%".formatted(100 * minute.widest);
            System.out.printf(
                    "%-22s %5d %10d %10.1f %11s%n", name, number, minute.count, minute.bytes / 1e3 / sites, width);
        }
    }

    /** @throws IllegalStateException if a bound does not hold, or the final count is wrong */
    static Minute play(DistinctCountDesign design, VisitorGenerator visitors) {
        long bytesBefore = design.bytes();
        var truth = new IntOpenHashSet();
        double widest = 0;
        for (int refresh = 0; refresh < REFRESHES_PER_MINUTE; refresh++) {
            List<Int2IntMap> hits = visitors.next();
            hits.forEach(atSite -> truth.addAll(atSite.keySet()));
            DistinctCountDesign.Bounds bounds = design.refresh(hits);
            requireWithin(bounds, truth.size());
            widest = Math.max(widest, (double) (bounds.high() - bounds.low()) / truth.size());
        }
        long count = design.seal();
        requireWithin(new DistinctCountDesign.Bounds(count, count), truth.size());
        return new Minute(design.bytes() - bytesBefore, count, widest);
    }

    private static void requireWithin(DistinctCountDesign.Bounds bounds, long truth) {
        if (truth < bounds.low() || truth > bounds.high()) {
            throw new IllegalStateException("there are " + truth + " clients, but the hub says " + bounds);
        }
    }
}
