package skycube.site.views;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.site.Horizon;
import skycube.site.Records;
import skycube.site.RollUpSource;

/**
 * This node's files of the long-term roll-up, and the ways to get one: from another node, from the records, or from the
 * minutes of an hour. Every file is synced. A minute without records gets a file too, since later nothing else could tell
 * it from one that was lost. Safe for any thread.
 */
final class RollUpFiles {

    private final BoundView view;
    private final Panes panes;
    private final Scanner scanner;
    private final Supplier<Records> records;
    private final DurablePanes durable;
    private final long scratchBytes;

    RollUpFiles(SiteCube.Parts parts, BoundView view, Scanner scanner) {
        this.view = view;
        this.durable = new DurablePanes(parts, RollUpSource.Family.STANDING, List.of(view));
        this.panes = durable.panes();
        this.scanner = scanner;
        this.records = parts.records();
        this.scratchBytes = parts.settings().scratchBytes();
    }

    /** The minutes and hours within a span that every node should hold, by their end: an hour follows its minutes. */
    static List<Span> expected(Horizon horizon, Span within) {
        long from = Math.max(within.start(), horizon.rollUpFrom());
        long end = Math.min(within.end(), horizon.rollUpBefore());
        return Stream.concat(
                        spans(Grain.MINUTE, Math.max(from, horizon.minutesFrom()), end),
                        spans(Grain.HOUR, Math.max(from, horizon.hoursFrom()), end))
                .sorted(Comparator.comparingLong(Span::end))
                .toList();
    }

    DurablePanes durable() {
        return durable;
    }

    Optional<ChunkSource> find(Span span) {
        return panes.find(view, span);
    }

    /** Returns the work that makes the file, if this node has what it is made from. */
    Optional<Runnable> maker(Span span, Snapshot snapshot) {
        return filling(span, snapshot)
                .map(filling -> () -> panes.write(span, List.of(view), snapshot.sealedBefore(), filling));
    }

    private Optional<Consumer<PaneWriter>> filling(Span span, Snapshot snapshot) {
        if (Grain.of(span) == Grain.HOUR) {
            return Cover.whole(Cover.Extent.of(span, snapshot, records.get()), this::find)
                    .map(minutes -> writer -> writer.addMerged(view, minutes, scratchBytes));
        }
        var scan = new Scanner.Scan(span, snapshot.position());
        return span.start() < records.get().keptFrom()
                ? Optional.empty()
                : Optional.of(writer -> scanner.chunks(scan, List.of(view), writer::add));
    }

    private static Stream<Span> spans(Grain grain, long from, long end) {
        return LongStream.range(Math.ceilDiv(from, grain.millis), Math.floorDiv(end, grain.millis))
                .mapToObj(number -> grain.around(number * grain.millis));
    }
}
