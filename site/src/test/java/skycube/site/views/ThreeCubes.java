package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.Booked;
import skycube.cube.Filter;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.Horizon;
import skycube.site.Retention;
import skycube.site.RollUpSource;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.RollUpQuorum;

/** A site's three cubes over one log in memory, which expires records as the real one does. The first node leads. */
final class ThreeCubes {
    static final long MINUTE = Horizon.MINUTE_MILLIS;
    static final long HOUR = Horizon.HOUR_MILLIS;
    static final View BY_DOMAIN =
            new View(Filter.ALL, List.of(Draws.column("domain")), List.of(View.Measure.RECORDS), List.of());

    final MemoryRecords records = new MemoryRecords();
    final List<Node> nodes = List.of(new Node(), new Node(), new Node());
    Retention retention = new Retention(2 * MINUTE, 2 * HOUR, 48 * HOUR);
    /** A node reads it when it starts. */
    Schema schema = Schema.CDN;

    long sealedBefore = START;

    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Oracle oracle = new Oracle();
    private final TreeMap<Long, Long> sealPositions = new TreeMap<>();
    private final TreeMap<Long, Long> lateByTime = new TreeMap<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private long position = 1;

    final class Node implements RollUpSource {
        MemoryPaneStore disk = new MemoryPaneStore();
        SiteCube cube;
        boolean isUp;

        void start() {
            startOn(disk);
        }

        void startOn(PaneStore store) {
            List<RollUpSource> peers =
                    List.copyOf(nodes.stream().filter(node -> node != this).toList());
            cube = new SiteCube(new SiteCube.Parts(
                    schema, Oracle.PLACE, () -> records, () -> peers, store, tasks::add, Rig.rollingUp()));
            cube.follow(this == nodes.getFirst() ? Optional.empty() : Optional.of((_, _, _) -> new byte[0]));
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
        public byte[] readRollUp(Span span, long offset) throws IOException {
            if (!isUp) {
                throw new IOException("the node is down");
            }
            return cube.readRollUp(span, offset);
        }
    }

    ThreeCubes() {
        seal(START, 0);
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
                    RollUpQuorum.heldBefore(
                            up().map(node -> node.cube.rolledUpBefore()).toList()));
            up().forEach(node -> node.cube.onSeal(position, sealedBefore));
            runTasks();
        }
    }

    void save(Batch batch, long late) {
        var booked = new Booked(++position, sealedBefore, batch);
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
        Look look = node.cube.look(BY_DOMAIN, span);
        var load = look.load();
        runTasks();
        assertThat(Oracle.tables(load.join())).isEqualTo(Oracle.tables(BY_DOMAIN, oracle.records(span, 0, position)));
        assertThat(look.through())
                .isEqualTo(sealPositions.ceilingEntry(span.end()).getValue());
        assertThat(look.late())
                .isEqualTo(lateByTime.subMap(span.start(), span.end()).values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
    }

    Throwable failureOf(Node node, Span span) {
        var load = node.cube.look(BY_DOMAIN, span).load();
        runTasks();
        return load.exceptionNow();
    }

    private void seal(long before, long neededFrom) {
        sealedBefore = before;
        sealPositions.put(before, position);
        records.seal(position, before, records.horizon().afterSeal(before, neededFrom, retention));
    }

    private Stream<Node> up() {
        return nodes.stream().filter(node -> node.isUp);
    }
}
