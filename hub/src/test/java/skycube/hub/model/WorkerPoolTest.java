package skycube.hub.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.SlabPlacement;
import skycube.cube.SpillFiles;

class WorkerPoolTest {
    private final List<RuntimeException> reported = new ArrayList<>();

    @Test
    void aStepThatFindsNoRoomToSpillCostsOnlyItsJob() {
        var noRoom = new SpillFiles.NoRoomException(1, new IOException("the disk is full"));

        runStepThatThrows(noRoom);

        assertThat(reported).containsExactly(noRoom);
    }

    @Test
    void aStepOnAFailingDiskStopsTheHub() {
        var broken = new UncheckedIOException(new IOException("input/output error"));

        assertThatThrownBy(() -> runStepThatThrows(broken)).isSameAs(broken);
    }

    @Test
    void workersPlaceTheirTablesAsTheCallerDoes() {
        var placement = new SlabPlacement(_ -> null);
        var pool = new WorkerPool(task ->
                CompletableFuture.runAsync(task, Thread::startVirtualThread).join());
        var used = new ArrayList<SlabPlacement>();

        placement.run(() -> {
            used.addAll(pool.map(List.of(1, 2), _ -> SlabPlacement.current()));
            pool.later(SlabPlacement::current, (result, _) -> used.add(result));
        });
        pool.collect(new Now(0, 0));

        assertThat(used).containsExactly(placement, placement, placement);
    }

    private void runStepThatThrows(RuntimeException failure) {
        var pool = new WorkerPool(Runnable::run);
        pool.inSteps(
                () -> {
                    throw failure;
                },
                () -> false,
                _ -> {},
                (cause, _) -> reported.add(cause));
        pool.collect(new Now(0, 0));
    }
}
