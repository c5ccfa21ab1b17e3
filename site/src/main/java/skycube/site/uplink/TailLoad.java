package skycube.site.uplink;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import skycube.cube.BinarySearch;
import skycube.cube.PartialTotals;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.site.Cube;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailMessage.TailSeal;
import skycube.wire.pages.GroupSorter;
import skycube.wire.pages.SortedPage;

/** Loads a tail from some key on, as far as its memory reaches. The cube's threads read and sort it a table at a time. */
public final class TailLoad implements Cube.Overflow {
    /** Larger tables would leave the processor's cache. */
    private static final long MAX_TABLE_BYTES = 8 << 20;

    private final TailRequest request;
    private final TailSeal seal;
    private final ViewShape shape;
    private final long memoryBytes;
    private final CompletableFuture<PartialTotals> reading;
    private final CompletableFuture<List<SortedPage>> pages;

    /** Only the cube touches it until the load is done. */
    private GroupSorter sorter;

    /** @param ofValues whether the tail is that of the view's {@link ExactPercentileView} */
    TailLoad(Cube cube, View view, boolean ofValues, TailRequest request, long epoch, long memoryBytes) {
        this.request = request;
        this.memoryBytes = memoryBytes;
        seal = new TailSeal(epoch, cube.sealPosition(request.window().end()));
        shape = (ofValues ? ExactPercentileView.viewOf(view) : view).shape();
        sorter = new GroupSorter(shape, request.from(), memoryBytes);
        reading = ofValues ? cube.loadValues(view, request.window()) : cube.load(view, request.window(), this);
        pages = reading.thenApply(this::finish);
    }

    @Override
    public long maxBytes() {
        return Math.min(memoryBytes, MAX_TABLE_BYTES);
    }

    @Override
    public void take(PartialTotals totals) {
        sorter.add(totals.groups());
    }

    @Override
    public void startOver() {
        sorter = new GroupSorter(shape, request.from(), memoryBytes);
    }

    TailRequest request() {
        return request;
    }

    public boolean isDone() {
        return pages.isDone();
    }

    Optional<Throwable> failure() {
        return pages.isCompletedExceptionally() ? Optional.of(pages.exceptionNow()) : Optional.empty();
    }

    void cancel() {
        reading.cancel(false);
    }

    /** Whether it has the first page that the request wants, or may have once it is done. */
    public boolean serves(TailRequest wanted) {
        return wanted.view() == request.view()
                && wanted.window().equals(request.window())
                && Arrays.compareUnsigned(request.from(), wanted.from()) <= 0
                && (loaded().isEmpty()
                        || sorter.reachesEnd()
                        || loaded().getLast().reaches(wanted.from()));
    }

    /** The next page for a request that it {@link #serves}. Empty until it has loaded. */
    Optional<TailPiece> pieceFor(TailRequest wanted) {
        List<SortedPage> rest = pagesFrom(wanted);
        return rest.stream()
                .findFirst()
                .map(page -> new TailPiece(seal, page, rest.size() == 1 && sorter.reachesEnd()));
    }

    List<SortedPage> pagesFrom(TailRequest wanted) {
        List<SortedPage> all = loaded();
        return all.subList(
                BinarySearch.firstIndex(all.size() - 1, page -> all.get(page).reaches(wanted.from())), all.size());
    }

    private List<SortedPage> loaded() {
        return pages.state() == Future.State.SUCCESS ? pages.resultNow() : List.of();
    }

    private List<SortedPage> finish(PartialTotals rest) {
        take(rest);
        List<SortedPage> run = sorter.finish();
        return run.isEmpty() ? List.of(SortedPage.EMPTY) : run;
    }
}
