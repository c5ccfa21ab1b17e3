package skycube.site.views;

import java.util.List;
import skycube.cube.Column;
import skycube.cube.FirstRecords;
import skycube.cube.Partial;
import skycube.cube.Scalar;
import skycube.cube.Span;
import skycube.cube.aggregate.RecordPicker;

/** Reads the first records of a view that lists them, from the stored records alone. Safe for any thread. */
final class RecordLister {
    private final Scanner scanner;
    private final long maxBytes;
    private final Scalar.Evaluator evaluator;

    RecordLister(Scanner scanner, Scalar.Evaluator evaluator, long maxBytes) {
        this.evaluator = evaluator;
        this.scanner = scanner;
        this.maxBytes = maxBytes;
    }

    /** In an order by time, it begins at the end that comes first, and reads no slice beyond the one that fills the list. */
    Partial list(Reader.Ask ask, Cover cover) {
        var picker = new RecordPicker(ask.view().view(), evaluator, ask.isAbandoned());
        if (picker.leadingSort() instanceof FirstRecords.ByColumn(var column, boolean newestFirst)
                && column.equals(Column.Time.BOOKED)) {
            List<Long> slices = newestFirst ? cover.gaps().reversed() : cover.gaps();
            for (int i = 0; i < slices.size() && !picker.isFull(); i++) {
                read(ask, Grain.SLICE.around(slices.get(i)), picker);
            }
        } else {
            cover.gapSpans().forEach(span -> read(ask, span, picker));
        }
        return picker.toPartial();
    }

    private void read(Reader.Ask ask, Span span, RecordPicker picker) {
        scanner.batches(new Scanner.Scan(span, ask.snapshot().position(), ask.isAbandoned()), batch -> {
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
