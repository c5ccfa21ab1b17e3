package skycube.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DiskMetricsTest {
    @Test
    void aScrapeEndsWhileTheDiskHangsAndHasItsRoomAgainAfterwards() {
        var room = new CompletableFuture<Long>();
        var folder = new File(".") {
            @Override
            public long getUsableSpace() {
                return room.join();
            }
        };
        var disk = new DiskMetrics(folder, Duration.ofMillis(50));
        assertThat(scrape(disk)).isEmpty();

        room.complete(7L);
        String text;
        do {
            text = scrape(disk);
        } while (text.isEmpty());
        assertThat(text).contains("\nskycube_disk_free_bytes 7\n");
    }

    private static String scrape(DiskMetrics disk) {
        var metrics = new Metrics();
        disk.report(metrics);
        return new String(metrics.toBytes(), UTF_8);
    }
}
