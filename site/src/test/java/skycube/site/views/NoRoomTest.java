package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.PartialTotals;
import skycube.cube.SlabPlacement;
import skycube.cube.Span;
import skycube.cube.SpillFiles;
import skycube.cube.View;

/** One history of a cube is run over and over, and each time another table finds no room to grow. */
class NoRoomTest {
    private static final View FIRST = Draws.speedBy(Filter.all(), "domain");
    private static final View LATER = Draws.speedBy(Filter.all(), "path");
    private static final Span MINUTE = new Span(START, START + 60_000);
    /** A new table's slabs, which are too small ever to be refused. */
    private static final long EMPTY_BYTES = 64;

    private Rig rig;
    private int slabsBeforeRefusal;

    @Test
    void whicheverTableFindsNoRoomTheCubeGoesOnAndGivesOnlyExactTotals() {
        var placement = new SlabPlacement(bytes -> {
            if (bytes > EMPTY_BYTES && slabsBeforeRefusal-- == 0) {
                throw new SpillFiles.NoRoomException(bytes, new IOException("the disk is full"));
            }
            return null;
        });
        int refused = 0;
        do {
            slabsBeforeRefusal = refused++;
            placement.during(this::runHistory);
            assertAllIsExact();
        } while (slabsBeforeRefusal < 0);

        assertThat(refused).isGreaterThan(50);
    }

    private Rig runHistory() {
        var draws = new Draws(new SplittableRandom(1));
        rig = new Rig(Rig.rollingUp());
        rig.cube.keep(Set.of(FIRST));
        cut();
        rig.add(draws.flood(3, START));
        assertExactUnlessRefused(() -> rig.cube.look(FIRST, MINUTE).load());
        rig.add(draws.flood(3, START));
        cut();
        rig.add(draws.flood(3, START + 5_000));
        rig.cube.keep(Set.of(FIRST, LATER));
        rig.add(draws.flood(3, START + 5_000));
        rig.seal(START + 5_000, 0);
        cut();
        assertExactUnlessRefused(() -> rig.cube.load(FIRST, MINUTE));
        rig.add(draws.flood(3, START + 5_000));
        rig.seal(MINUTE.end(), 0);
        rig.runTasks();
        return rig;
    }

    /** As the uplink does, it stops cutting if a cut finds no room. */
    private void cut() {
        rig.runTasks();
        try {
            rig.cube.cut();
        } catch (SpillFiles.NoRoomException _) {
            rig.cube.stopCutting();
            rig.cube.cut();
        }
    }

    private void assertExactUnlessRefused(Supplier<CompletableFuture<PartialTotals>> load) {
        try {
            rig.assertTotals(rig.await(load.get()), FIRST, MINUTE, rig.position);
        } catch (CompletionException e) {
            assertThat(e).hasCauseInstanceOf(SpillFiles.NoRoomException.class);
        } catch (SpillFiles.NoRoomException _) {
            // The request fails, and the node goes on.
        }
    }

    /** It checks the totals in memory, in the panes after a restart, and in the roll-up once the records are gone. */
    private void assertAllIsExact() {
        rig.assertLoads(FIRST, MINUTE);
        rig.restart();
        rig.assertLoads(FIRST, MINUTE);
        rig.assertLoads(LATER, MINUTE);
        rig.seal(MINUTE.end() + 60_000, MINUTE.end());
        rig.assertLoads(new View(Filter.all(), FIRST.keys(), FIRST.measures(), List.of()), MINUTE);
    }
}
