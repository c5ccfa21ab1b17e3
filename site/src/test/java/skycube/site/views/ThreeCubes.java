package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.Filter;
import skycube.cube.PositionedBatch;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.site.CommittedRecords;
import skycube.site.LostRecordsException;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.site.RollUpCopySource;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.RollUpProgress;
import skycube.site.log.state.RollUpQuorum;

/** A site's three cubes over one log in memory, which expires records as the real one does. The first node leads. */
final class ThreeCubes {
    static final long MINUTE = RetentionHorizon.MINUTE_MILLIS;
    static final long HOUR = RetentionHorizon.HOUR_MILLIS;
    static final View BY_DOMAIN =
            new View(Filter.all(), List.of(Draws.column("domain")), List.of(View.Measure.RECORDS), List.of());

    final MemoryRecords records = new MemoryRecords();
    final List<Node> nodes = List.of(new Node(), new Node(), new Node());
    Retention retention = new Retention(2 * MINUTE, 2 * HOUR, 48 * HOUR);
    /** A node reads it when it starts. */
    Schema schema = Schema.CDN;

    RollUpDimensions rollUp = RollUpDimensions.ALL;

    /** What the hubs say that they need, and the queries that the nodes are given when they start. */
    long neededFrom = Long.MAX_VALUE;

    List<ViewDemand> demands = List.of();
    long sealedBefore;

    /** It runs once, when a node next scans the records. */
    Runnable duringNextScan = () -> {};

    /** The records of this time are damaged on all nodes, and have been given up. */
    long lostAt = -1;

    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Oracle oracle = new Oracle();
    private final TreeMap<Long, Long> sealPositions = new TreeMap<>();
    private final TreeMap<Long, Long> lateByTime = new TreeMap<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private long position = 1;

    private final CommittedRecords watchedRecords = (CommittedRecords) Proxy.newProxyInstance(
            CommittedRecords.class.getClassLoader(),
            new Class<?>[] {CommittedRecords.class},
            (watched, method, arguments) -> {
                if (method.getName().equals("pieces")) {
                    return InvocationHandler.invokeDefault(watched, method, arguments); // It calls scan.
                }
                if (method.getName().equals("scan")) {
                    Runnable once = duringNextScan;
                    duringNextScan = () -> {};
                    once.run();
                    if (arguments[0] instanceof Span span && span.contains(lostAt)) {
                        throw new LostRecordsException(new IOException("a wrong checksum"));
                    }
                }
                return method.invoke(records, arguments);
            });

    final class Node implements RollUpCopySource {
        MemoryPaneStore disk = new MemoryPaneStore();
        SiteCube cube;
        boolean isUp;

        void start() {
            startOn(disk);
        }

        void startOn(PaneStore store) {
            List<RollUpCopySource> peers =
                    List.copyOf(nodes.stream().filter(node -> node != this).toList());
            cube = new SiteCube(new SiteCube.Parts(
                    schema, Oracle.PLACE, () -> watchedRecords, () -> peers, store, tasks::add, Rig.rollingUp()));
            cube.follow(this == nodes.getFirst() ? Optional.empty() : Optional.of((_, _, _) -> new byte[0]));
            cube.rollUpBy(() -> rollUp);
            cube.keepFor(demands);
            cube.retainTotalsWhile(() -> this == nodes.getFirst());
            cube.onReset(position, sealedBefore);
            isUp = true;
        }

        boolean isHealthy() {
            return cube.rollUpObstacle().isEmpty();
        }

        String fileOf(Span span) {
            String prefix = "standing-" + span.start() + "-" + span.length() + "-";
            return disk.list().subMap(prefix, prefix + "~").firstKey();
        }

        byte[] read(String file) throws IOException {
            return disk.read(file, 0, disk.list().get(file).intValue());
        }

        void flipBit(String file, int offset) throws IOException {
            byte[] bytes = read(file);
            bytes[offset % bytes.length] ^= 4;
            disk.put(file, bytes);
        }

        @Override
        public byte[] readRollUp(Family family, Span span, long offset) throws IOException {
            if (!isUp) {
                throw new IOException("the node is down");
            }
            return cube.readRollUp(family, span, offset);
        }
    }

    ThreeCubes() {
        this(START);
    }

    ThreeCubes(long begunAt) {
        seal(begunAt, 0);
        nodes.forEach(Node::start);
        runTasks();
    }

    /** Saves punctual and late records in every slice that is sealed, which is three in a minute. */
    void live(long millis) {
        for (long end = sealedBefore + millis; sealedBefore < end; ) {
            save(draws.batch(3, () -> sealedBefore), 0);
            save(draws.batch(2, () -> sealedBefore - HOUR), 2);
            position++;
            seal(
                    sealedBefore + 20_000,
                    new RollUpProgress(heldBy(SiteCube::rolledUpBefore), heldBy(SiteCube::retainedBefore))
                            .keepFrom(neededFrom));
            up().forEach(node -> node.cube.onSeal(position, sealedBefore));
            runTasks();
        }
    }

    void save(Batch batch, long late) {
        var booked = new PositionedBatch(++position, sealedBefore, batch);
        records.add(booked);
        oracle.add(booked);
        lateByTime.merge(sealedBefore, late, Long::sum);
        up().forEach(node -> node.cube.onBatch(booked));
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
    }

    /** The totals, the seal's position and the late count must be what they were when the span was sealed. */
    void assertAnswers(Node node, Span span) {
        assertAnswers(node, BY_DOMAIN, span);
    }

    void assertAnswers(Node node, View view, Span span) {
        SpanSnapshotReader look = node.cube.look(view, span);
        var load = look.load();
        runTasks();
        assertThat(Oracle.tables(load.join())).isEqualTo(Oracle.tables(view, oracle.records(span, 0, position)));
        assertThat(look.through())
                .isEqualTo(sealPositions.ceilingEntry(span.end()).getValue());
        assertThat(look.late())
                .isEqualTo(lateByTime.subMap(span.start(), span.end()).values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
    }

    /** The node learns of that query, as when it is added to the catalog. */
    void demand(ViewDemand demand) {
        demands = List.of(demand);
        up().forEach(node -> node.cube.keepFor(demands));
    }

    Throwable failureOf(Node node, Span span) {
        return failureOf(node, BY_DOMAIN, span);
    }

    Throwable failureOf(Node node, View view, Span span) {
        var load = node.cube.look(view, span).load();
        runTasks();
        return load.exceptionNow();
    }

    private long heldBy(Function<SiteCube, Long> heldBefore) {
        return RollUpQuorum.heldBefore(
                up().map(node -> heldBefore.apply(node.cube)).toList());
    }

    private void seal(long before, long keepFrom) {
        sealedBefore = before;
        sealPositions.put(before, position);
        records.seal(position, before, records.horizon().afterSeal(before, keepFrom, neededFrom, retention));
    }

    private Stream<Node> up() {
        return nodes.stream().filter(node -> node.isUp);
    }
}
