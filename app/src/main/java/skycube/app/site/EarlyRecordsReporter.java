package skycube.app.site;

import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Function;
import skycube.cube.Span;

/** Tells the operator, once, of records that a new site confirmed before it heard that its {@code since} had been moved. */
final class EarlyRecordsReporter {
    private final Function<Span, long[]> slicesWithRecords;
    private final Consumer<String> report;
    private boolean hasReported;

    EarlyRecordsReporter(Function<Span, long[]> slicesWithRecords, Consumer<String> report) {
        this.slicesWithRecords = slicesWithRecords;
        this.report = report;
    }

    /** @param since the least long for a site that has none */
    void check(long since) {
        if (hasReported || since < Span.SLICE_MILLIS) {
            return;
        }
        long end = Span.sliceOf(since);
        long[] slices = slicesWithRecords.apply(new Span(0, end));
        if (slices.length > 0) {
            hasReported = true;
            report.accept(
                    ("This site has confirmed records from before its `since`, %s, and no window that ends by then counts them."
                                    + " GET /v1/records?from=%d&to=%d exports them")
                            .formatted(Instant.ofEpochMilli(since), slices[0], end));
        }
    }
}
