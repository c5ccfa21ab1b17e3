package skycube.app.http;

import java.io.File;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The room on the data folder's disk. A disk that hangs costs these two metrics and one thread, and not the whole scrape. */
final class DiskMetrics {
    private record Room(long freeBytes, long sizeBytes) {}

    private final File folder;
    private final Duration patience;
    private CompletableFuture<Optional<Room>> reading = CompletableFuture.completedFuture(Optional.empty());

    DiskMetrics(File folder, Duration patience) {
        this.folder = folder;
        this.patience = patience;
    }

    void report(Metrics metrics) {
        read().copy()
                .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
                .join()
                .ifPresent(room -> {
                    metrics.gauge("skycube_disk_free_bytes", "Room left on the data folder's disk.", room.freeBytes());
                    metrics.gauge("skycube_disk_size_bytes", "The size of the data folder's disk.", room.sizeBytes());
                });
    }

    private synchronized CompletableFuture<Optional<Room>> read() {
        if (reading.isDone()) {
            reading = CompletableFuture.supplyAsync(
                    () -> Optional.of(new Room(folder.getUsableSpace(), folder.getTotalSpace())),
                    Thread.ofPlatform().daemon().name("disk-metrics")::start);
        }
        return reading;
    }
}
