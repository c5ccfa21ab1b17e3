package skycube.site.views;

import java.util.List;
import skycube.cube.Column;
import skycube.cube.PartialTotals;
import skycube.cube.RecordListingSpec;
import skycube.cube.ScalarExpression;
import skycube.cube.Span;
import skycube.cube.aggregate.RecordPicker;

/** Reads the first records of a view that lists them, from the stored records alone. Safe for any thread. */
final class RecordLister {
    private final RecordScanner scanner;
    private final long maxBytes;
    private final ScalarExpression.Evaluator evaluator;

    RecordLister(RecordScanner scanner, ScalarExpression.Evaluator evaluator, long maxBytes) {
        this.evaluator = evaluator;
        this.scanner = scanner;
        this.maxBytes = maxBytes;
    }

    /** In an order by time, it begins at the end that comes first, and reads no slice beyond the one that fills the list. */
    PartialTotals list(ViewReader.Ask ask, SpanReadPlan readPlan) {
        var picker = new RecordPicker(ask.view().view(), evaluator, ask.isAbandoned());
        if (picker.leadingSort() instanceof RecordListingSpec.ByColumn(var column, boolean newestFirst)
                && column.equals(Column.Time.BOOKED)) {
            List<Long> slices = newestFirst ? readPlan.gaps().reversed() : readPlan.gaps();
            for (int i = 0; i < slices.size() && !picker.isFull(); i++) {
                read(ask, PaneLength.SLICE.around(slices.get(i)), picker);
            }
        } else {
            readPlan.gapSpans().forEach(span -> read(ask, span, picker));
        }
        return picker.toPartial();
    }

    private void read(ViewReader.Ask ask, Span span, RecordPicker picker) {
        scanner.batches(new RecordScanner.Scan(span, ask.snapshot().position(), ask.isAbandoned()), batch -> {
            if (picker.gather(batch)) {
                pick(span, picker);
            }
        });
        pick(span, picker);
    }

    private void pick(Span span, RecordPicker picker) {
        picker.pick(span);
        if (picker.memoryBytes() > maxBytes) {
            throw TooCostlyException.ofLines(maxBytes);
        }
    }
}
