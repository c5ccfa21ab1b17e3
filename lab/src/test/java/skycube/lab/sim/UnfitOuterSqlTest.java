package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.model.QueryHistories;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.outer.hub.OuterFinalsMaker;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;
import skycube.wire.StoredQueryDecomposition;

class UnfitOuterSqlTest {
    /** In a hub's process, an exception that ends the thread stops the hub. */
    @Test
    @Slow
    void theMakerOfFinalsOutlivesAQueryWhosePartNoLongerCompiles() throws InterruptedException {
        var cut = new StoredQueryDecomposition(
                List.of("SELECT sum(no_such_column) FROM requests"), true, "{}", List.of());
        var unfit = new QueryDefinition(
                1,
                "unfit",
                "",
                new WindowSeries(5_000, 5_000, 0),
                5_000,
                false,
                "test",
                0,
                0,
                QueryDefinition.NEVER,
                Optional.empty(),
                Optional.of(cut),
                Optional.empty());
        QueryHistories catalog = QueryHistories.EMPTY
                .after(Stream.empty(), SignedEntry.unsigned(List.of(unfit)).stream())
                .after();
        DerivedResultStore finals = new FinalAnswerStore(new SimulatedHubStore()).derived();
        var batches = new Semaphore(0);
        var sql = new SimulatedSqlClient(TwoHubs.countingAll().world(), TwoHubs.EAST);
        OuterFinalsMaker.start(sql, sql.standing(), finals, () -> {
            batches.release();
            return catalog;
        });

        for (int batch = 0; batch < 2; batch++) {
            finals.announce(1, new Span(0, 5_000));
            assertThat(batches.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
        }
    }
}
