package skycube.hub.answers.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.cube.columns.KeyFilter;
import skycube.hub.MemoryStore;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;
import skycube.sql.Row;

final class ArchivesTest {
    private static final Plan PLAN = Plan.compile(
            Schema.CDN,
            "SELECT status, domain, sum(bytes) AS total, avg(bytes) AS mean FROM requests GROUP BY status, domain");

    private static final boolean LAST_RELEASE = false;
    private static final boolean CONFIRMED = true;
    private static final long HOUR = FinalAnswerStore.HOUR_MILLIS;
    private static final WindowSeries WINDOWS = new WindowSeries(300_000, 300_000, 0);
    private static final int COUNT = 30;

    /** An archive holds some 25,000 rows. */
    private static final HubCapacity CAPACITY = HubCapacity.USUAL.within(128 << 20);

    private final MemoryStore store = new MemoryStore();
    private final Map<Span, List<List<Object>>> truth = new TreeMap<>();
    private final Deque<Runnable> work = new ArrayDeque<>();
    private final WorkerPool workers = new WorkerPool(work::add);
    private List<Plan> plans = List.of(PLAN);
    private FinalAnswerStore finals = open(store, LAST_RELEASE);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyPartReadsTheSameWhereverThePowerIsCutAmidArchiving(int seed) {
        var random = new Random(seed);
        IntStream.range(0, COUNT).forEach(number -> put(number, random));
        store.sync();
        List<String> before = allParts(finals);
        int keys = store.size();

        for (int steps = 1; !beginArchiving().isEmpty(); steps++) {
            for (int left = steps; left > 0 && !work.isEmpty(); left--) {
                work.remove().run();
                workers.collect(new Now(0, 0));
                if (random.nextBoolean()) {
                    store.sync();
                }
            }
            work.clear();
            store.losePower();
            assertThat(allParts(open(store, CONFIRMED))).isEqualTo(before);
        }

        assertThat(store.size()).isLessThan(keys);
        assertRowsThatPass(KeyFilter.ALL);
    }

    @Test
    void nothingNewIsWrittenUntilTheFleetHasConfirmedTheFormat() {
        put(0, new Random(1));
        new FinalsArchiver(store, finals, workers, CAPACITY, () -> plans).poll(9 * HOUR);

        assertThat(work).isEmpty();
        assertThat(store.get(FinalKeys.part(PLAN.fingerprint(), window(0), 0)))
                .isEqualTo(finals.part(PLAN.fingerprint(), window(0), 0));
    }

    @Test
    void aListOfSitesIsStoredOnceForAllPlans() {
        finals = open(store, CONFIRMED);
        byte[] heading = FinalStorageFormat.beginHeading(0, 1, sites(300, 0)).toArray();

        IntStream.rangeClosed(1, 1_000).forEach(plan -> finals.putLastingHeading(plan, window(0), heading));

        long[] bytes = {0};
        store.scan(new byte[0], (_, value) -> bytes[0] += value.length);
        assertThat(bytes[0]).isLessThan(heading.length + 1_000L * 16);
        assertThat(finals.part(777, window(0), 0)).isEqualTo(heading);
    }

    @Test
    void aFilterGivesItsRowsInOrderAndSkipsMostBlocksAlsoWithLateFinals() {
        var random = new Random(4);
        IntStream.range(0, COUNT).filter(number -> number % 5 != 2).forEach(number -> put(number, random));
        archiveAll();
        IntStream.range(0, COUNT).filter(number -> number % 5 == 2).forEach(number -> put(number, random));
        archiveAll();

        var one = KeyFilter.In.of(1, List.of(domain(7)));
        assertRowsThatPass(one);
        assertRowsThatPass(new KeyFilter.Between(1, domain(20), "d3\uffff"));
        assertRowsThatPass(new KeyFilter.Or(List.of(one, KeyFilter.In.of(0, List.of(404L)))));
        assertThat(rowsToRead(one)).isLessThan(rowsToRead(KeyFilter.ALL) / 2);
    }

    @Test
    void aDeletedWindowIsGoneFromItsArchiveAndItsNeighboursStay() {
        var random = new Random(5);
        IntStream.range(0, COUNT).forEach(number -> put(number, random));
        archiveAll();

        finals.deleteWhere(PLAN.fingerprint(), 0, window(3)::equals);
        finals.deleteEndingAfter(window(15).end());
        truth.keySet()
                .removeIf(window ->
                        window.equals(window(3)) || window.end() > window(15).end());

        assertThat(finals.has(PLAN.fingerprint(), window(3))).isFalse();
        assertRowsThatPass(KeyFilter.ALL);
        put(3, random);
        archiveAll();
        assertRowsThatPass(KeyFilter.ALL);
    }

    @Test
    void aFinalThatIsDeletedAmidArchivingDoesNotComeBack() {
        put(0, new Random(6));
        var task = new ArchivingTask(store, finals, PLAN, 0);
        finals.deleteEndingAfter(0);

        task.step();

        assertThat(task.isDone()).isTrue();
        assertThat(finals.has(PLAN.fingerprint(), window(0))).isFalse();
    }

    @Test
    void aPlanWhoseFinalCannotBeReadIsReportedAndHoldsUpNoOther() {
        Plan broken = PLAN.withMark(1);
        finals.putPart(broken.fingerprint(), window(0), 1, new byte[] {42});
        finals.putLastingHeading(
                broken.fingerprint(),
                window(0),
                FinalStorageFormat.beginHeading(1, 1, List.of()).toArray());
        put(0, new Random(8));
        var failures = new ArrayList<Span>();
        workers.onWindowFailure((hour, _) -> failures.add(hour));
        plans = List.of(broken, PLAN);

        archiveAll();

        assertThat(failures).hasSize(1);
        assertThat(finals.part(broken.fingerprint(), window(0), 1)).containsExactly(42);
        assertThat(finals.archives().with(PLAN.fingerprint(), window(0))).isPresent();
    }

    @Test
    void anotherHubGetsTheSamePartsFromWholeArchives() {
        var random = new Random(7);
        IntStream.range(0, COUNT).forEach(number -> put(number, random));
        archiveAll();
        var otherStore = new MemoryStore();
        FinalAnswerStore other = open(otherStore, CONFIRMED);
        var from = new ArchiveTransfer(store, finals);
        var to = new ArchiveTransfer(otherStore, other);

        for (long hour = 0; hour < 3; hour++) {
            to.adoptSiteLists(hour, from.exportSiteLists(hour));
            for (int number = 0; number < from.count(hour, PLAN.fingerprint()); number++) {
                byte[] archive = from.export(hour, PLAN.fingerprint(), number);
                assertThat(to.adopt(hour, PLAN.fingerprint(), archive, (_, _) -> true)
                                .windows())
                        .isNotEmpty();
                assertThat(to.adopt(hour, PLAN.fingerprint(), archive, (_, _) -> true)
                                .windows())
                        .isEmpty();
            }
        }

        assertThat(allParts(other)).isEqualTo(allParts(finals));
        other.expire(9 * HOUR, HOUR, (_, _) -> 0);
        assertThat(otherStore.size()).isZero();
    }

    private static FinalAnswerStore open(Store disk, boolean isConfirmed) {
        var opened = new FinalAnswerStore(disk, CAPACITY);
        opened.setWritesArchives(isConfirmed);
        return opened;
    }

    /** Starts again, as a hub would, and returns the work that is waiting. */
    private Deque<Runnable> beginArchiving() {
        finals = open(store, CONFIRMED);
        new FinalsArchiver(store, finals, workers, CAPACITY, () -> plans).poll(9 * HOUR);
        return work;
    }

    private void archiveAll() {
        for (beginArchiving(); !work.isEmpty(); workers.collect(new Now(0, 0))) {
            work.remove().run();
        }
    }

    private static Span window(int number) {
        return WINDOWS.window(number * WINDOWS.slide());
    }

    private static String domain(int number) {
        return "d" + number + List.of("", "é", "\uffee", "😀").get(number % 4);
    }

    private static List<Coverage> sites(int count, long through) {
        return IntStream.range(0, count)
                .mapToObj(site ->
                        new Coverage("s" + site, 1 + through + site, true, 1, Set.of(), false, site == 1 ? 1 : 0))
                .toList();
    }

    /** The rows are in no order, some have nulls or huge sums, and one window has none. The sites change once. */
    private void put(int number, Random random) {
        var rows = new ArrayList<List<Object>>();
        for (int group = 0; group < 6_000 && number != 9; group++) {
            if (random.nextBoolean()) {
                rows.add(Arrays.asList(
                        group % 3 == 0 ? null : group % 3 == 1 ? (Object) 200L : (Object) 404L,
                        group < 3 ? null : domain(group / 3),
                        random.nextInt(9_000) == 0
                                ? BigInteger.TWO.pow(70)
                                : (Object) (random.nextLong() >> random.nextInt(64)),
                        random.nextInt(9) == 0 ? null : (Object) random.nextGaussian()));
            }
        }
        Collections.shuffle(rows, random);
        var cutter = new FinalStorageFormat.Cutter();
        rows.forEach(row ->
                cutter.add(new Row(row.stream().<Row.Value>map(Row.Exact::new).toList(), false)));
        var writer = new FinalStorageFormat.Writer(PLAN, window(number));
        var changes = new ArrayList<Store.Change>();
        cutter.finish().forEach(part -> changes.add(writer.next(part)));
        changes.add(writer.heading(1, sites(number < 20 ? 3 : 4, number)));
        finals.put(window(number), changes);
        truth.put(window(number), rows);
    }

    private List<String> allParts(FinalAnswerStore from) {
        return truth.keySet().stream()
                .flatMap(window -> IntStream.range(0, 4).mapToObj(part -> from.part(PLAN.fingerprint(), window, part)))
                .map(part -> part == null ? "none" : HexFormat.of().formatHex(part))
                .toList();
    }

    private List<StoredWindows> find(KeyFilter filter) {
        return new StoredHistory(finals, PLAN, 1, false, 0, _ -> {}, _ -> List.of())
                .find(WINDOWS, window(COUNT).start(), filter, _ -> {});
    }

    private long rowsToRead(KeyFilter filter) {
        return find(filter).stream().mapToLong(StoredWindows::rowsToRead).sum();
    }

    private void assertRowsThatPass(KeyFilter filter) {
        var found = new TreeMap<Span, List<List<Object>>>();
        long late = 0;
        for (StoredWindows stored : find(filter)) {
            var rows = stored.rows();
            for (Span window : stored.windows()) {
                found.put(window, new ArrayList<>());
                rows.apply(window).forEachRemaining(row -> found.get(window).add(Arrays.asList(row)));
            }
            late += stored.sum().sites().getFirst().late();
        }
        var expected = new TreeMap<>(truth);
        expected.replaceAll((_, rows) ->
                rows.stream().filter(row -> filter.passes(row::get)).toList());
        assertThat(found.equals(expected)).isTrue();
        assertThat(late).isEqualTo(truth.size());
    }
}
