package skycube.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class MetricsTest {
    @Test
    void aValueJustBeyondALongIsNotWrittenAsTheGreatestLong() {
        var metrics = new Metrics();
        metrics.gauge("total", "A sum.", 0x1p63);

        assertThat(new String(metrics.toBytes(), UTF_8)).endsWith("\ntotal 9.223372036854776E18\n");
    }
}
