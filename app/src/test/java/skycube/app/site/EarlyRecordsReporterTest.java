package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EarlyRecordsReporterTest {
    @Test
    void recordsFromBeforeASinceThatHasMovedAreReportedOnce() {
        var reports = new ArrayList<String>();
        var reporter = new EarlyRecordsReporter(
                span -> LongStream.of(60_000, 65_000).filter(span::contains).toArray(), reports::add);

        LongStream.of(Long.MIN_VALUE, 62_000).forEach(reporter::check);
        assertThat(reports).isEmpty();

        LongStream.of(91_000, 91_000).forEach(reporter::check);
        assertThat(reports).singleElement().asString().contains("from=60000&to=90000");
    }
}
