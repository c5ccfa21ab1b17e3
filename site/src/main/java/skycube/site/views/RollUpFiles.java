package skycube.site.views;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Column.Field;
import skycube.cube.Place;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.aggregate.Derivation;
import skycube.site.Horizon;
import skycube.site.Records;
import skycube.site.RollUpSource;

/**
 * This node's files of the long-term roll-up, and the ways to get one: from another node, from the records, or from the
 * minutes of an hour. Every file is synced. A minute without records gets a file too, since later nothing else could tell
 * it from one that was lost. Safe for any thread.
 */
final class RollUpFiles {

    private final Schema first;
    private final Supplier<Schema> schema;
    private final Place place;
    private final Supplier<RollUpDimensions> kept;
    private final Panes panes;
    private final Scanner scanner;
    private final Supplier<Records> records;
    private final DurablePanes durable;
    private final long scratchBytes;

    RollUpFiles(SiteCube.Parts parts, Supplier<Schema> schema, Supplier<RollUpDimensions> kept, Scanner scanner) {
        this.first = parts.schema();
        this.schema = schema;
        this.place = parts.place();
        this.kept = kept;
        this.durable = new DurablePanes(parts, RollUpSource.Family.STANDING, file -> all().mayRead(file));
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

    /** What new files hold. An older file is used for no more than this, whatever else it holds. */
    RollUpLayout layout() {
        return all().keepingOnly(withAddedDimensions(kept.get().keptIn(first)));
    }

    /** The dimensions that are not to be erased. */
    List<Field> spared() {
        return withAddedDimensions(kept.get().sparedIn(first));
    }

    /** The site's own settings choose among the dimensions that its log began with, and the fleet's schema among the others. */
    private List<Field> withAddedDimensions(List<Field> chosen) {
        Schema present = schema.get();
        return present.fields().stream()
                .filter(field -> field.index() < first.fields().size()
                        ? chosen.contains(first.fields().get(field.index()))
                        : present.isAddedToRollUp(field))
                .toList();
    }

    private RollUpLayout all() {
        return RollUpLayout.ofAll(first, schema.get(), place);
    }

    /** The span's totals of that view, if it has a file from which they can be derived. */
    Optional<ChunkSource> find(BoundView wanted, Span span) {
        return panes.filesOf(span).stream()
                .flatMap(pane -> derive(wanted, pane).stream())
                .findFirst();
    }

    /** Returns the work that makes the file, if this node has what it is made from. */
    Optional<Runnable> maker(Span span, Snapshot snapshot) {
        if (Grain.of(span) == Grain.HOUR) {
            RollUpLayout common = commonLayoutOfMinutesIn(span);
            BoundView view = common.view();
            return Cover.whole(Cover.Extent.of(span, snapshot, records.get()), minute -> find(view, minute))
                    .map(minutes -> () -> writeMerged(span, common, minutes, snapshot.sealedBefore()));
        }
        if (span.start() < records.get().keptFrom()) {
            return Optional.empty();
        }
        RollUpLayout layout = layout();
        var scan = new Scanner.Scan(span, snapshot.position());
        Consumer<PaneWriter> filling = writer -> scanner.chunks(scan, List.of(layout.view()), writer::add);
        return Optional.of(() -> panes.write(span, layout.directoryEntries(), snapshot.sealedBefore(), filling));
    }

    /** If the file holds a dimension that is to be erased, a file without it takes its place. */
    void eraseDimensions(Panes.Pane pane, long sealedBefore) {
        // While a node replays its log, the setting may be older than a file that the horizon does not reach yet.
        if (pane.span().end() > records.get().horizon().rollUpBefore()
                || !panes.filesOf(pane.span()).contains(pane)) {
            return;
        }
        layoutOf(pane).ifPresent(held -> {
            RollUpLayout rest = held.keepingOnly(spared());
            if (!rest.equals(held) && derive(rest.view(), pane).orElse(null) instanceof ChunkSource totals) {
                writeMerged(pane.span(), rest, List.of(totals), sealedBefore);
                panes.remove(pane);
            }
        });
    }

    private RollUpLayout commonLayoutOfMinutesIn(Span hour) {
        return panes.endingIn(hour.start(), hour.end()).stream()
                .flatMap(minute -> layoutOf(minute).stream())
                .reduce(layout(), (common, minute) -> common.keepingOnly(minute.derivableFields()));
    }

    private void writeMerged(Span span, RollUpLayout layout, List<ChunkSource> sources, long sealedBefore) {
        panes.write(
                span,
                layout.directoryEntries(),
                sealedBefore,
                writer -> writer.addMerged(layout.view(), sources, scratchBytes));
    }

    private Optional<ChunkSource> derive(BoundView wanted, Panes.Pane pane) {
        return layoutOf(pane).flatMap(layout -> {
            BoundView held = layout.view();
            Optional<ChunkSource> totals = panes.find(held, pane);
            return held.id() == wanted.id()
                    ? totals
                    : Derivation.of(held.view(), wanted.view(), layout.laterFields())
                            .flatMap(derivation -> totals.map(source -> (_, reader) ->
                                    source.read(Part.TOTALS, chunk -> reader.accept(derivation.apply(chunk)))));
        });
    }

    private Optional<RollUpLayout> layoutOf(Panes.Pane pane) {
        return panes.directory(pane).flatMap(this::layoutOf);
    }

    private Optional<RollUpLayout> layoutOf(PaneFormat.Directory file) {
        return all().asIn(file);
    }

    private static Stream<Span> spans(Grain grain, long from, long end) {
        return LongStream.range(Math.ceilDiv(from, grain.millis), Math.floorDiv(end, grain.millis))
                .mapToObj(number -> grain.around(number * grain.millis));
    }
}
