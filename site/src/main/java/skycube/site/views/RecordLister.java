package skycube.site.views;

import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.PartialTotals;
import skycube.cube.ScalarExpression;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.PickedRecords;
import skycube.cube.aggregate.RecordPicker;
import skycube.site.CommittedRecords;

/**
 * Reads the first records of a view that lists them, from the stored records alone. All threads fill one list, and once that is full, its
 * last line narrows what they and the followers read. Safe for any thread.
 */
final class RecordLister {
    private final RecordScanner scanner;
    private final long maxBytes;
    private final ScalarExpression.Evaluator evaluator;

    private record FollowersSearch(PickedRecords picked, long maxBytes) implements StripeQueue.FollowersWork {
        @Override
        public Optional<View> viewOf(Span stripe) {
            View view = picked.view();
            return Optional.of(
                            new View(picked.narrowedFilter(), view.keys(), view.measures(), List.of(), view.listing()))
                    .filter(_ -> picked.narrowed(stripe).length() > 0);
        }

        @Override
        public void take(Span stripe, ByteReader reply) {
            picked.addAll(reply);
            requireWithin(maxBytes, picked);
        }
    }

    RecordLister(RecordScanner scanner, ScalarExpression.Evaluator evaluator, long maxBytes) {
        this.evaluator = evaluator;
        this.scanner = scanner;
        this.maxBytes = maxBytes;
    }

    /** In an order by time, it begins at the end that comes first, and most such searches end with their first slice. */
    PartialTotals list(ViewReader.Ask ask, SpanReadPlan readPlan) {
        var picked = new PickedRecords(ask.view().view());
        var scan = new RecordScanner.Scan(ask.span(), ask.snapshot().position(), ask.isAbandoned());
        boolean isNewestFirst = picked.goesByTime() && picked.leadingSort().descending();
        List<Long> slices = isNewestFirst ? readPlan.gaps().reversed() : readPlan.gaps();
        int leading = picked.goesByTime() ? Math.min(1, slices.size()) : 0;
        search(
                picked,
                scan,
                slices.subList(0, leading).stream()
                        .map(PaneLength.SLICE::around)
                        .toList()::forEach);
        List<Span> stripes = new SpanReadPlan(
                        List.of(), slices.stream().skip(leading).sorted().toList())
                .gapSpans().stream()
                        .map(picked::narrowed)
                        .flatMap(gap -> scanner.stripes(gap).stream())
                        .toList();
        List<Span> inOrder = isNewestFirst ? stripes.reversed() : stripes;
        if (picked.view().scalars().findAny().isPresent()) {
            // The processes that work out expressions also serve the standing queries.
            search(picked, scan, inOrder::forEach);
        } else {
            scanner.shareWithFollowers(
                    inOrder,
                    ask.snapshot().sealedBefore(),
                    true,
                    new FollowersSearch(picked, maxBytes),
                    share -> search(picked, scan, share));
        }
        return picked.toPartial();
    }

    /** The same on the caller's thread. */
    PickedRecords listAlone(View view, RecordScanner.Scan scan) {
        var picked = new PickedRecords(view);
        search(picked, scan, reader -> reader.accept(scan.span()));
        return picked;
    }

    private void search(PickedRecords picked, RecordScanner.Scan scan, ParallelScan.Share<Span> stripes) {
        var picker = new RecordPicker(picked, evaluator, scan.isAbandoned());
        stripes.scan(stripe -> {
            Span span = picked.narrowed(stripe);
            if (span.length() > 0) {
                scanner.batches(scan.of(span), CommittedRecords.Interest.ofLines(picked.narrowedFilter()), batch -> {
                    picker.add(batch, span);
                    requireWithin(maxBytes, picked);
                });
                picker.finish();
                requireWithin(maxBytes, picked);
            }
        });
    }

    private static void requireWithin(long maxBytes, PickedRecords picked) {
        if (picked.memoryBytes() > maxBytes) {
            throw TooCostlyException.ofLines(maxBytes);
        }
    }
}
