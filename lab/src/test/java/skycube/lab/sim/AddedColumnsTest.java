package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Column.Field;
import skycube.cube.Column.Type;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;
import skycube.testing.Slow;

/** Measures are added to a simulated fleet. Each record has the value 1 in every added field that its site keeps. */
@Execution(CONCURRENT)
class AddedColumnsTest {
    private static final String DOMAIN = "added.example";
    private static final List<String> ADDED = List.of("a", "b");
    private static final int FIRST_SECOND = 20;
    private static final int FAULTS = 10;

    private record Saved(String site, long sentAt, long bookedAt, Schema schema) {}

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);
    private final List<Saved> saved = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void columnsAreAddedDuringFaultsAndBothHubsEndWithTheSameTrueFinals(long seed) {
        var random = new SplittableRandom(seed);
        hubs.runUntil(FIRST_SECOND);
        hubs.world().timeline().every(700, () -> hubs.world().sites().forEach(this::save));
        for (int fault = 0; fault < FAULTS; fault++) {
            Runnable mend = beginFault(random);
            tryToAdd(ADDED.get(random.nextInt(2)), random.nextInt(2));
            hubs.world().timeline().runFor(random.nextInt(random.nextBoolean() ? 500 : 25_000));
            mend.run();
            hubs.run(random.nextInt(10));
        }
        int lastSecond = (int) ((hubs.world().timeline().now() - at(0)) / 1_000) + 60;
        for (int round = 0; round < 4; round++) {
            hubs.run(30);
            ADDED.forEach(measure -> tryToAdd(measure, EAST));
        }

        for (int second = FIRST_SECOND; second < lastSecond; second += 5) {
            for (String measure : ADDED) {
                assertFinals(measure, second);
            }
        }
        assertThat(saved.getLast().schema().added()).containsOnlyKeys(ADDED);
    }

    @Test
    void hubsThatAreApartAddNothingAndOfTwoMeaningsOfANameOnlyOneIsTaken() {
        hubs.separate("east", "west");
        List<CompletableFuture<ChangeOutcome>> apart = List.of(add(EAST, "a", Type.INTEGER), add(WEST, "a", Type.TEXT));
        hubs.run(20);
        assertThat(apart).allMatch(outcome -> outcome.getNow(null) instanceof ChangeOutcome.Unsettled);

        hubs.join("east", "west");
        hubs.run(30);
        assertThat(hubs.hub(WEST).schema()).isEqualTo(Schema.CDN);
        List<CompletableFuture<ChangeOutcome>> together =
                List.of(add(EAST, "a", Type.INTEGER), add(WEST, "a", Type.TEXT));
        hubs.run(10);

        assertThat(together)
                .map(outcome -> outcome.resultNow().getClass().getSimpleName())
                .containsExactlyInAnyOrder("Made", "Refused");
        assertThat(hubs.hub(WEST).schema()).isEqualTo(hubs.hub(EAST).schema());
    }

    @Test
    void twoEmptiedHubsWhoseFilesListTheColumnRegainItAsAnAddedOne() {
        hubs.runUntil(FIRST_SECOND);
        hubs.world().timeline().every(700, () -> hubs.world().sites().forEach(this::save));
        tryToAdd("a", EAST);
        hubs.run(20);
        for (int hub : List.of(EAST, WEST)) {
            hubs.machine(hub).setFile(hubs.machine(hub).file().withSchema(withField(Schema.CDN, "a", Type.INTEGER)));
            hubs.restartOn(hub, new SimulatedHubStore());
        }
        hubs.run(60);
        assertFinals("a", FIRST_SECOND);
        assertFinals("a", 70);
    }

    @Test
    void aQueryIsNotTakenByTheFilesOfEmptiedHubsButByTheFleetWhenThatComes() {
        var _ = add(EAST, "a", Type.TEXT);
        hubs.run(10);
        for (int hub : List.of(EAST, WEST)) {
            hubs.cut(hub, "s0", "s1", "s2");
            hubs.machine(hub).setFile(hubs.machine(hub).file().withSchema(withField(Schema.CDN, "a", Type.TEXT)));
            hubs.restartOn(hub, new SimulatedHubStore());
        }
        hubs.awaitServing(EAST);
        String sql = "SELECT count(*) - count(*) FILTER (WHERE a IS NULL) AS known FROM requests";
        assertThat(hubs.put(EAST, "nulls", sql)).isInstanceOf(RegistrationResult.Unconfirmed.class);
        List.of(EAST, WEST).forEach(hubs::reconnect);
        hubs.run(15);
        assertThat(hubs.put(EAST, "nulls", sql)).isInstanceOf(RegistrationResult.Registered.class);
        hubs.runUntil(150);

        Answer answer = hubs.answer(EAST, "nulls", 120);
        assertThat(answer.isFinal()).isTrue();
        assertThat(answer.rows().iterator().next().values())
                .map(Row.Value::shown)
                .containsExactly(0L);
    }

    /** Returns what ends it. */
    private Runnable beginFault(SplittableRandom random) {
        SimulatedSite site = hubs.world().sites().get(random.nextInt(3));
        int hub = random.nextInt(2);
        switch (random.nextInt(5)) {
            case 0 -> {
                hubs.separate(site.layout().name(), "east", "west");
                return () -> hubs.join(site.layout().name(), "east", "west");
            }
            case 1 -> {
                site.nodes().forEach(SimulatedNode::kill);
                return () -> site.nodes().forEach(SimulatedNode::start);
            }
            case 2 -> {
                return () -> site.leader()
                        .ifPresent(leader -> leader.restartWith(hubs.world().layout()));
            }
            case 3 -> {
                return () -> hubs.restartOn(hub, new SimulatedHubStore());
            }
            default -> {
                SimulatedHubStore old = hubs.machine(hub).copyOfDisk();
                return () -> hubs.restartOn(hub, old);
            }
        }
    }

    /** If the hub adds the measure, it is given a query of that name too. */
    private void tryToAdd(String measure, int hub) {
        String sql = "SELECT count(*) AS n, count(*) FILTER (WHERE %s = 1) AS known FROM requests WHERE domain = '%s'"
                .formatted(measure, DOMAIN);
        var query =
                new QueryRequest(measure, sql, 5_000, 5_000, 5_000, false, OptionalLong.of(at(FIRST_SECOND)), "test");
        hubs.machine(hub).serving().ifPresent(_ -> {
            var _ = add(hub, measure, Type.INTEGER);
            hubs.world()
                    .timeline()
                    .after(
                            3_000,
                            () -> hubs.machine(hub)
                                    .serving()
                                    .filter(it -> it.schema().column(measure).isPresent())
                                    .ifPresent(it -> {
                                        var _ = it.register(
                                                query,
                                                hubs.machine(hub).machine().now());
                                    }));
        });
    }

    private CompletableFuture<ChangeOutcome> add(int hub, String name, Type type) {
        return hubs.hub(hub)
                .growSchema(
                        present -> SchemaGrowth.grown(present, withField(present, name, type), _ -> false),
                        hubs.machine(hub).machine().now());
    }

    private static Schema withField(Schema schema, String name, Type type) {
        var fields = new ArrayList<>(schema.fields());
        fields.removeIf(field -> field.name().equals(name));
        fields.add(new Field(name, type, fields.size(), type == Type.INTEGER));
        return new Schema(schema.table(), fields, schema.levels());
    }

    private void save(SimulatedSite site) {
        long now = hubs.world().timeline().now();
        site.leader().map(SimulatedNode::schema).ifPresent(schema -> {
            Object[] record = schema.fields().stream()
                    .map(field -> field.type() == Type.TEXT ? DOMAIN : (Object) 1)
                    .toArray();
            site.save(null, new BatchBuilder(schema).add(now, record).build())
                    .ifPresent(receipt -> saved.add(
                            new Saved(site.layout().name(), now, Math.max(now, receipt.sealedBefore()), schema)));
        });
    }

    private void assertFinals(String measure, int second) {
        Answer east = hubs.answer(EAST, measure, second);
        List<Saved> records = saved.stream()
                .filter(one -> east.window().contains(one.bookedAt))
                .toList();
        List<Saved> without = records.stream()
                .filter(one -> one.schema.column(measure).isEmpty())
                .toList();
        for (Answer answer : List.of(east, hubs.answer(WEST, measure, second))) {
            assertThat(answer.isFinal()).as("%s at %d", measure, second).isTrue();
            assertThat(answer.rows().iterator().next().values())
                    .map(Row.Value::shown)
                    .containsExactly((long) records.size(), (long) records.size() - without.size());
            assertThat(answer.sites()).isEqualTo(east.sites());
        }
        for (Answer.Coverage site : east.sites()) {
            assertThat(site.keptFrom().millisByField()).containsOnlyKeys(measure);
            assertThat(without)
                    .filteredOn(one -> one.site.equals(site.site()))
                    .allMatch(one -> site.keptFrom().isAnyAfter(one.sentAt));
        }
    }
}
