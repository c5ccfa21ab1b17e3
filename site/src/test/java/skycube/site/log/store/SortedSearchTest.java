package skycube.site.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.RecordListingSpec;
import skycube.cube.RecordListingSpec.ByColumn;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.ScanPeer;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;
import skycube.testing.Slow;

/** Two nodes have the same log, one in sorted files and one in plain ones, and each scans for the other. Most lines tie in most orders. */
class SortedSearchTest extends SegmentFixture {
    private static final String SITE = "fra";

    private record Line(
            long booked,
            long own,
            long position,
            int line,
            String domain,
            String path,
            @Nullable Long bytes) {
        GroupKey key() {
            return new GroupKey(new GroupKeyBuilder()
                    .integer(booked)
                    .text(SITE)
                    .integer(position)
                    .integer(line)
                    .integer(own)
                    .text(path)
                    .toArray());
        }
    }

    private record Where(Filter filter, Predicate<Line> test) {}

    private record Order(ByColumn sort, Comparator<Line> comparator) {}

    private static final List<Where> FILTERS = List.of(
            new Where(Filter.all(), _ -> true),
            new Where(new Filter.In(column("domain"), List.of("d3")), line -> line.domain.equals("d3")),
            new Where(new Filter.Like(column("path"), "%é1_%"), line -> line.path.matches(".*é1..*")),
            new Where(
                    new Filter.And(List.of(
                            new Filter.Between(column("bytes"), 2, 9),
                            new Filter.Between(Column.Time.EVENT, START + 900_001, START + 3_000_002))),
                    line -> line.bytes != null
                            && line.bytes >= 2
                            && line.own >= START + 900_001
                            && line.own <= START + 3_000_002));

    private static final List<Order> ORDERS = Stream.of(
                    both(Column.Time.BOOKED, Line::booked),
                    both(Column.Time.EVENT, Line::own),
                    both(column("bytes"), Line::bytes),
                    both(column("domain"), Line::domain),
                    both(column("path"), Line::path))
            .flatMap(Function.identity())
            .toList();

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Line> lines = new ArrayList<>();

    @Test
    @Slow
    void bothFormsGiveTheSameFirstLinesAsASortOfAllRecords() throws Exception {
        IntStream.range(0, 150).forEach(this::addBatch);
        Node sorted = new Node("a").catchUp().checkpoint();
        sortAll(sorted);
        try (var threads = Executors.newCachedThreadPool()) {
            List<SiteCube> cubes = List.of(cubeOf(sorted, threads), cubeOf(new Node("b").catchUp(), threads));
            for (int node = 0; node < 2; node++) {
                List<ScanPeer> other = List.of(cubes.get(1 - node).scanServer());
                cubes.get(node).shareScansWith(() -> other);
            }
            for (int search = 0; search < 120; search++) {
                assertSameLines(
                        cubes,
                        FILTERS.get(search % FILTERS.size()),
                        ORDERS.get(search / FILTERS.size() % ORDERS.size()));
            }
        }
    }

    private void assertSameLines(List<SiteCube> cubes, Where where, Order order) {
        int limit = List.of(0, 1, 7, 300, 10_000).get(random.nextInt(5));
        var span = new Span(START + 5_000L * random.nextInt(200), sealed + 5_000L * random.nextInt(-200, 50));
        var view = new View(
                where.filter,
                Stream.concat(RecordListingSpec.TIES.stream(), Stream.of(Column.Time.EVENT, column("path")))
                        .toList(),
                List.of(View.Measure.RECORDS),
                List.of(),
                new RecordListingSpec(limit, List.of(), List.of(order.sort)));
        var expected = lines.stream()
                .filter(where.test.and(line -> span.contains(line.booked)))
                .sorted(order.comparator.thenComparing(Line::booked))
                .limit(limit)
                .map(Line::key)
                .toList();
        for (SiteCube cube : cubes) {
            var found = cube.look(view, span).load().join().groups().keys();
            assertThat(IntStream.range(0, found.size())
                            .mapToObj(row -> new GroupKey(found.get(row)))
                            .collect(Collectors.toSet()))
                    .as("%s over %s", view.canonical(), span)
                    .isEqualTo(Set.copyOf(expected));
        }
    }

    /** Some records are late and some far ahead, so a slice lies in several files. One long latency makes a plain file larger than a sorted one. */
    private void addBatch(int number) {
        if (number % 5 == 0) {
            history.add(new Command.Seal(sealed += 5_000L * random.nextInt(40, 60), 0));
        }
        var builder = new BatchBuilder(Schema.CDN);
        for (int line = 0, size = random.nextInt(1, 900); line < size; line++) {
            long time =
                    sealed + 1_000L * (random.nextInt(1_000) == 0 ? random.nextInt(-900, 900) : random.nextInt(-2, 12));
            Long bytes = random.nextInt(4) == 0 ? null : Long.valueOf(random.nextInt(5));
            lines.add(new Line(
                    Math.max(time, sealed),
                    time,
                    history.size() + 1,
                    line,
                    "d" + random.nextInt(6),
                    "/é" + random.nextInt(30),
                    bytes));
            builder.add(
                    time, lines.getLast().domain, lines.getLast().path, 200, bytes, line == 0 ? Column.MAX_INTEGER : 1);
        }
        Batch batch = builder.build();
        history.add(new Command.Save(new SiteLog.Submission(null, batch, List.of(), 0), BatchCodec.encode(batch)));
    }

    private void sortAll(Node node) throws IOException, InterruptedException {
        if (node.segments.suspectCount() > 0) {
            node.menderFrom().turn();
        }
        var sorter = new SegmentSorter(node.store, node.segments, List::of, Schema.CDN, 64 << 20);
        while (sorter.step(sealed, true) != SegmentSorter.Step.NONE_DUE) {}
        int sorted = 0;
        for (int file = 0; file < node.store.contents().size(); file++) {
            sorted += SegmentFile.isSorted(node.file(file)) ? 1 : 0;
        }
        assertThat(sorted).isGreaterThan(6);
    }

    private SiteCube cubeOf(Node node, ExecutorService threads) {
        var cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN,
                new SiteLocation(SITE, "europe"),
                () -> node.store,
                List::of,
                new MemoryPaneStore(),
                threads,
                CubeSettings.defaults().withLimits(1 << 28, 2).withoutRollUp()));
        cube.onReset(history.size(), sealed);
        return cube;
    }

    private static <T extends Comparable<T>> Stream<Order> both(Column column, Function<Line, @Nullable T> value) {
        return Stream.of(
                new Order(
                        new ByColumn(column, false),
                        Comparator.comparing(value, Comparator.nullsLast(Comparator.naturalOrder()))),
                new Order(
                        new ByColumn(column, true),
                        Comparator.comparing(value, Comparator.nullsLast(Comparator.reverseOrder()))));
    }

    private static Column column(String name) {
        return Schema.CDN.column(name).orElseThrow();
    }
}
