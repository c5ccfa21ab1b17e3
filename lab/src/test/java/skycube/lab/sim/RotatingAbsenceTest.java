package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WindowCounts;
import skycube.lab.sim.work.CountsSteps;
import skycube.lab.sim.work.WorkMeter;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/**
 * A tenth of the sites is always away, in turn, so no window ever has all its sites in reach. For a longer run, set {@code
 * skycube.absence.sites}, {@code .rounds} and {@code .seconds}, which is how long each tenth is away.
 */
@Slow
class RotatingAbsenceTest {
    private static final int SITES = Integer.getInteger("skycube.absence.sites", 10);
    private static final int ROUNDS = Integer.getInteger("skycube.absence.rounds", 4);
    private static final int AWAY_SECONDS = Integer.getInteger("skycube.absence.seconds", 60);
    private static final int TENTHS = 10;

    /** The next tenth has left this long before the last returns. */
    private static final int OVERLAP_SECONDS = 5;

    /** One round, in which each tenth is away once. */
    private record Sample(long steps, long mostOpen, long parked, long heapBytes, long totalsBytes) {}

    @Test
    @CountsSteps
    void workAndHeapStayLevelAndEveryWindowBecomesFinalAndRight() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, SITES, new TrafficSettings(2, 100, 0.8, false, 45));
        hubs.world().hubs().forEach(hub -> hub.machine().pollAtFixedRate());
        var queries = new JudgedQueries(hubs);
        queries.put("listing", JudgedQueries.LISTING, 10, 10);
        queries.put("top", JudgedQueries.TOP, 10, 10);
        queries.put("percentiles", JudgedQueries.PERCENTILES, 10, 10);

        var samples = new ArrayList<Sample>();
        for (int round = 0; round < ROUNDS; round++) {
            samples.add(runRound(hubs));
            System.out.println(samples.getLast());
        }

        Sample settled = samples.get(1);
        for (ToLongFunction<Sample> figure :
                List.<ToLongFunction<Sample>>of(Sample::steps, Sample::mostOpen, Sample::heapBytes)) {
            assertThat(figure.applyAsLong(samples.getLast())).as("%s", samples).isLessThan((long)
                    (1.15 * figure.applyAsLong(settled)));
        }
        assertThat(hubs.hub(EAST).windowCounts().timesParked()).isGreaterThan(100);
        queries.assertFinalAndRightUpTo((ROUNDS - 1) * TENTHS * AWAY_SECONDS);
    }

    /** {@code skycube simulate --rotation-hours 24} is the same with 100 sites and rounds of an hour. */
    @Test
    void workAndHeapStayLevelWithARuleASlidingQueryAndRecordsThatExpire() {
        assertThat(new RotatingAbsenceRun(10, Duration.ofMinutes(20)).run(6, System.out::println))
                .isEmpty();
    }

    private static Sample runRound(TwoHubs hubs) {
        var counts = new ArrayList<WindowCounts>();
        long steps = WorkMeter.measure(hubs.machine(EAST).machine(), () -> {
                    for (int tenth = 0; tenth < TENTHS; tenth++) {
                        namesOf(tenth).forEach(site -> hubs.separate(site, "east", "west"));
                        hubs.run(OVERLAP_SECONDS);
                        namesOf(tenth + TENTHS - 1).forEach(site -> hubs.join(site, "east", "west"));
                        for (int second = OVERLAP_SECONDS; second < AWAY_SECONDS; second++) {
                            hubs.run(1);
                            counts.add(hubs.hub(EAST).windowCounts());
                        }
                    }
                })
                .steps();
        var totalsBytes = new LongAdder();
        hubs.machine(EAST)
                .disk()
                .scan(StoreTable.WINDOW_ENTRIES.prefix(), (key, value) -> totalsBytes.add(key.length + value.length));
        return new Sample(
                steps,
                counts.stream().mapToLong(WindowCounts::open).max().orElseThrow(),
                counts.getLast().parked(),
                hubs.machine(EAST).heap().bytes(),
                totalsBytes.sum());
    }

    private static List<String> namesOf(int tenth) {
        return IntStream.range(0, SITES)
                .filter(site -> site * TENTHS / SITES == tenth % TENTHS)
                .mapToObj(site -> "s" + site)
                .toList();
    }
}
