package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ParallelScanTest {
    @Test
    void aScanEndsThoughNoHelperEverBegins() {
        var scanned = new AtomicInteger();
        var late = new ArrayList<Runnable>();

        ParallelScan.run(Collections.nCopies(9, 1), late::add, 4, share -> share.scan(scanned::addAndGet));
        assertThat(scanned).hasValue(9);
        late.forEach(Runnable::run);

        assertThat(scanned).hasValue(9);
    }

    @Test
    void aHelperThatFailsAfterTheCallerIsDoneFailsTheScan() {
        Thread caller = Thread.currentThread();
        var helperBegun = new CompletableFuture<Void>();
        var callerDone = new CompletableFuture<Void>();
        ParallelScan.Worker<Integer> worker = share -> {
            if (Thread.currentThread() != caller) {
                helperBegun.complete(null);
                callerDone.join();
                throw new IllegalStateException("damaged");
            }
            helperBegun.join();
            share.scan(_ -> {});
            callerDone.complete(null);
        };

        assertThatThrownBy(() -> ParallelScan.run(Collections.nCopies(2, 1), Thread::startVirtualThread, 2, worker))
                .hasMessage("damaged");
    }
}
