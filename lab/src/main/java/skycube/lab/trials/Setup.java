package skycube.lab.trials;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.lab.client.Fault;
import skycube.lab.light.BatchSchedule;
import skycube.lab.light.PlaybackCube;
import skycube.lab.light.TotalledBatches;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.traffic.Query;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;

/**
 * All that decides a trial's outcome.
 *
 * @param reels sites take them in turn
 * @param read only the first so many queries are followed before the traffic ends
 * @param linkBytesPerSecond of each link, before any squeeze
 * @param seconds of traffic, a multiple of 60
 */
record Setup(
        String name,
        DesignVariant design,
        ClusterLayout layout,
        List<TotalledBatches> reels,
        List<Query> queries,
        int read,
        List<Fault> faults,
        long linkBytesPerSecond,
        int seconds,
        long seed) {
    /** When the traffic starts: where windows of five minutes do. */
    static final long START = VirtualTimeScheduler.EPOCH + 300_000;

    static ClusterLayout layout(int sites, Schema schema) {
        List<String> hubs = List.of("east", "west");
        return new ClusterLayout(
                schema,
                hubs,
                IntStream.range(0, sites)
                        .mapToObj(site -> new ClusterLayout.Site(
                                new SiteLocation("s" + site, "r" + site % 6), hubs.get(site % 2)))
                        .toList());
    }

    /** A link that has from a tenth to two fifths of its capacity, and another share every two to eight seconds. */
    static List<Fault> wobble(Fault squeeze, long seed) {
        var random = new SplittableRandom(seed);
        var steps = new ArrayList<Fault>();
        long end = squeeze.atMillis() + squeeze.forMillis();
        for (long at = squeeze.atMillis(); at < end; at += steps.getLast().forMillis()) {
            double share = squeeze.amount() * StrictMath.pow(4, random.nextDouble());
            steps.add(new Fault(
                    squeeze.targets(), squeeze.kind(), share, at, Math.min(end - at, 1_000L * random.nextInt(2, 9))));
        }
        return steps;
    }

    Span traffic() {
        return new Span(START, START + 1_000L * seconds);
    }

    /** From the first fault's start to the last one's end. Without faults, all but the first minute. */
    Span measured() {
        return new Span(
                START + faults.stream().mapToLong(Fault::atMillis).min().orElse(seconds > 60 ? 60_000 : 0),
                START
                        + faults.stream()
                                .mapToLong(fault -> fault.atMillis() + fault.forMillis())
                                .max()
                                .orElse(1_000L * seconds));
    }

    TotalledBatches reel(ClusterLayout.Site site) {
        return reels.get(layout.sites().indexOf(site) % reels.size());
    }

    /** A cube of that site, floods and holds included. All that it makes hold the same records. */
    PlaybackCube cube(ClusterLayout.Site site, Executor loader, LongSupplier clockMillis) {
        var playlist = new BatchSchedule(reel(site), site.place(), new BatchSchedule.Order(site.name(), 1));
        var cube = new PlaybackCube(playlist, loader, clockMillis);
        cube.play(traffic());
        for (Fault fault : faults) {
            if (fault.kind() == Fault.Kind.FLOOD && fault.hits(site.name(), false)) {
                cube.floodFrom((START + fault.atMillis()) / 1_000, fault.amount());
                cube.floodFrom((START + fault.atMillis() + fault.forMillis()) / 1_000, 0);
            }
            if (fault.kind() == Fault.Kind.HOLD && fault.hits(site.name(), false)) {
                cube.holdSeal(new Span(START + fault.atMillis(), START + fault.atMillis() + fault.forMillis()));
            }
        }
        return cube;
    }

    /** Totals the reels for all views in one pass each. */
    void prepare(Function<Query, Plan> plans) {
        for (TotalledBatches reel : reels) {
            reel.prepare(layout.sites().stream()
                    .filter(site -> reel(site) == reel)
                    .flatMap(site -> queries.stream()
                            .map(plans)
                            .filter(plan -> plan.covers(site.place()))
                            .map(plan -> ViewLocationSpecializer.bind(plan.view(), site.place())))
                    .toList());
        }
    }
}
