package skycube.site.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.aggregate.EncodedTotals;
import skycube.wire.Report.Withheld;

/** Loads the open windows of a sliding series into their {@link SharedSlides}. Each slide is read once, and all windows finish together. */
final class SlideLoads {
    private final SharedSlides slides;
    private final SortedMap<Span, WindowLoad> bySlide = new TreeMap<>();
    private final Function<Span, WindowOutbox> blank;
    private final List<OfWindow> waiting = new ArrayList<>();

    /** It is empty until every slide has bounds. */
    private final SortedMap<Span, List<EncodedTotals.Bounds>> boundsBySlide = new TreeMap<>();

    private long polledAt = Now.LONG_AGO;

    /** @param spans the slides that may have records */
    SlideLoads(
            SharedSlides slides,
            List<Span> spans,
            Function<Span, WindowLoad> loader,
            Function<Span, WindowOutbox> blank) {
        this.slides = slides;
        this.blank = blank;
        spans.forEach(span -> bySlide.put(span, loader.apply(span)));
    }

    OutboxLoad of(WindowOutbox outbox) {
        waiting.add(new OfWindow(outbox));
        return waiting.getLast();
    }

    /** Returns whether it has ended. The windows' results must then be taken before any report. */
    boolean poll() {
        if (!waiting.isEmpty() && bySlide.values().stream().allMatch(SlideLoads::isDone)) {
            waiting.forEach(OfWindow::finish);
            waiting.clear();
            bySlide.forEach((span, load) -> {
                if (!load.result().isCompletedExceptionally()) {
                    load.result()
                            .resultNow()
                            .withheld()
                            .tables()
                            .forEach(lot -> slides.addInBulk(span.start(), lot.table(), lot.rows()));
                }
            });
        }
        return waiting.isEmpty();
    }

    private static boolean isDone(WindowLoad load) {
        return load.result().isDone();
    }

    private static List<EncodedTotals.Bounds> boundsOf(WindowOutbox loaded) {
        return loaded.withheld().quickBounds() instanceof Withheld all
                ? List.of(new EncodedTotals.Bounds(all.caps(), all.totals()))
                : List.of();
    }

    /** Each load is polled, since its patience runs from the first poll. */
    private void gatherBounds(Now now) {
        long lacking = bySlide.values().stream()
                .filter(load -> isDone(load)
                        ? load.result().isCompletedExceptionally()
                        : load.pollBounds(now).isEmpty())
                .count();
        if (lacking == 0) {
            bySlide.forEach((span, load) -> boundsBySlide.put(
                    span,
                    load.pollBounds(now).orElseGet(() -> boundsOf(load.result().resultNow()))));
        }
    }

    private final class OfWindow implements OutboxLoad {
        private final WindowOutbox outbox;
        private final CompletableFuture<WindowOutbox> result = new CompletableFuture<>();

        OfWindow(WindowOutbox outbox) {
            this.outbox = outbox;
        }

        @Override
        public CompletableFuture<WindowOutbox> result() {
            return result;
        }

        @Override
        public Optional<List<EncodedTotals.Bounds>> pollBounds(Now now) {
            if (boundsBySlide.isEmpty() && now.elapsed() != polledAt) {
                polledAt = now.elapsed();
                gatherBounds(now);
            }
            return boundsBySlide.isEmpty()
                    ? Optional.empty()
                    : Optional.of(ofWindow(boundsBySlide).flatMap(List::stream).toList());
        }

        @Override
        public void cancel() {
            if (waiting.remove(this) && waiting.isEmpty()) {
                bySlide.values().forEach(WindowLoad::cancel);
            }
        }

        @Override
        public boolean isWhole() {
            return false;
        }

        @Override
        public boolean wasLarge() {
            return ofWindow(bySlide).anyMatch(WindowLoad::wasLarge);
        }

        /** A slide of which only bounds were kept leaves the whole window with bounds. */
        void finish() {
            List<CompletableFuture<WindowOutbox>> parts =
                    ofWindow(bySlide).map(WindowLoad::result).toList();
            for (CompletableFuture<WindowOutbox> part : parts) {
                if (part.isCompletedExceptionally()) {
                    result.completeExceptionally(part.exceptionNow());
                    return;
                }
            }
            WindowOutbox loaded = blank.apply(outbox.window());
            if (outbox.isSummarized()
                    || parts.stream().anyMatch(part -> part.resultNow().isSummarized())) {
                outbox.summarize();
                loaded.summarize();
            }
            parts.forEach(part -> loaded.countLoadedSlide(part.resultNow()));
            result.complete(loaded);
        }

        private <T> Stream<T> ofWindow(SortedMap<Span, T> all) {
            Span window = outbox.window();
            return all.entrySet().stream()
                    .filter(slide -> slide.getKey().start() >= window.start()
                            && slide.getKey().end() <= window.end())
                    .map(slide -> slide.getValue());
        }
    }
}
