package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Column.Field;
import skycube.cube.Column.Type;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;
import skycube.testing.Slow;

/**
 * A hub that has heard no site goes by its file, which takes an added column for a founding one that is never null. Release 0.3 stored
 * queries in that state.
 */
class GuessedSchemaTest {
    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @Test
    @Slow
    void aQueryOnADiskWithoutAFleetIsCompiledAgainWhenTheFleetComes() {
        var fields = new ArrayList<>(Schema.CDN.fields());
        fields.add(new Field("a", Type.TEXT, fields.size(), false));
        var inFile = new Schema(Schema.CDN.table(), fields, Schema.CDN.levels());
        var _ = hubs.hub(EAST)
                .growSchema(
                        present -> SchemaGrowth.grown(present, inFile, _ -> false),
                        hubs.machine(EAST).machine().now());
        hubs.run(10);
        hubs.put(EAST, "nulls", "SELECT count(*) - count(*) FILTER (WHERE a IS NULL) AS known FROM requests");
        for (int hub : List.of(EAST, WEST)) {
            hubs.cut(hub, "s0", "s1", "s2");
            hubs.machine(hub).setFile(hubs.machine(hub).file().withSchema(inFile));
            hubs.restartOn(hub, definitionsAloneOf(hub));
        }
        hubs.awaitServing(EAST);
        assertThat(hubs.hub(EAST).fleet().isDraft()).isTrue();
        assertThat(hubs.hub(EAST).query("nulls")).isPresent();

        List.of(EAST, WEST).forEach(hubs::reconnect);
        hubs.runUntil(150);

        Answer answer = hubs.answer(EAST, "nulls", 120);
        assertThat(answer.isFinal()).isTrue();
        assertThat(answer.rows().iterator().next().values())
                .map(Row.Value::shown)
                .containsExactly(0L);
    }

    private SimulatedHubStore definitionsAloneOf(int hub) {
        var disk = new SimulatedHubStore();
        hubs.machine(hub)
                .disk()
                .scan(StoreTable.DEFINITIONS.prefix(), (key, value) -> disk.write(List.of(new Store.Put(key, value))));
        disk.sync();
        return disk;
    }
}
