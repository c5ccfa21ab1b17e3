package skycube.hub.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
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
