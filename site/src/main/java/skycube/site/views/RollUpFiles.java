package skycube.site.views;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Column.Field;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.aggregate.ViewDerivation;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;
import skycube.site.RollUpCopySource;

/**
 * This node's files of the long-term roll-up, and the ways to get one: from another node, from the records, or from the
 * minutes of an hour. Every file is synced. A minute without records gets a file too, since later nothing else could tell
 * it from one that was lost. Safe for any thread.
 */
final class RollUpFiles {

    private final Schema first;
    private final Supplier<Schema> schema;
    private final SiteLocation place;
    private final Supplier<RollUpDimensions> kept;
    private final PaneFileSet panes;
    private final RecordScanner scanner;
    private final Supplier<CommittedRecords> records;
    private final DurablePanes durable;
    private final long scratchBytes;

    RollUpFiles(SiteCube.Parts parts, Supplier<Schema> schema, Supplier<RollUpDimensions> kept, RecordScanner scanner) {
        this.first = parts.schema();
        this.schema = schema;
        this.place = parts.place();
        this.kept = kept;
        this.durable = new DurablePanes(parts, RollUpCopySource.Family.STANDING, file -> all().mayRead(file));
        this.panes = durable.panes();
        this.scanner = scanner;
        this.records = parts.records();
        this.scratchBytes = parts.settings().scratchBytes();
    }

    /** The minutes and hours within a span that every node should hold, by their end: an hour follows its minutes. */
    static List<Span> expected(RetentionHorizon horizon, Span within) {
        long from = Math.max(within.start(), horizon.rollUpFrom());
        long end = Math.min(within.end(), horizon.rollUpBefore());
        return Stream.concat(
                        spans(PaneLength.MINUTE, Math.max(from, horizon.minutesFrom()), end),
                        spans(PaneLength.HOUR, Math.max(from, horizon.hoursFrom()), end))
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
    Optional<ChunkSource> find(SiteSpecializedView wanted, Span span) {
        return panes.index().filesOf(span).stream()
                .flatMap(pane -> derive(wanted, pane).stream())
                .findFirst();
    }

    /** Returns the work that makes the file, if this node has what it is made from. */
    Optional<Runnable> maker(Span span, LiveTotalsSnapshot snapshot) {
        if (PaneLength.of(span) == PaneLength.HOUR) {
            RollUpLayout common = commonLayoutOfMinutesIn(span);
            SiteSpecializedView view = common.view();
            return SpanReadPlan.whole(
                            SpanReadPlan.Extent.of(span, snapshot, records.get()), minute -> find(view, minute))
                    .map(minutes -> () -> writeMerged(span, common, minutes, snapshot.sealedBefore()));
        }
        if (span.start() < records.get().keptFrom()) {
            return Optional.empty();
        }
        RollUpLayout layout = layout();
        var scan = new RecordScanner.Scan(span, snapshot.position());
        Consumer<PaneWriter> filling = writer -> scanner.chunks(scan, List.of(layout.view()), writer::add);
        return Optional.of(() -> panes.write(span, layout.directoryEntries(), snapshot.sealedBefore(), filling));
    }

    /** If the file holds a dimension that is to be erased, a file without it takes its place. */
    void eraseDimensions(PaneFileSet.Pane pane, long sealedBefore) {
        // While a node replays its log, the setting may be older than a file that the horizon does not reach yet.
        if (pane.span().end() > records.get().horizon().rollUpBefore()
                || !panes.index().filesOf(pane.span()).contains(pane)) {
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
        return panes.index().endingIn(hour.start(), hour.end()).stream()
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

    private Optional<ChunkSource> derive(SiteSpecializedView wanted, PaneFileSet.Pane pane) {
        return layoutOf(pane).flatMap(layout -> {
            SiteSpecializedView held = layout.view();
            Optional<ChunkSource> totals = panes.find(held, pane);
            return held.id() == wanted.id()
                    ? totals
                    : ViewDerivation.of(held.view(), wanted.view(), layout.laterFields())
                            .flatMap(derivation -> totals.map(source -> (_, reader) -> source.read(
                                    ChunkPartSelector.TOTALS, chunk -> reader.accept(derivation.apply(chunk)))));
        });
    }

    private Optional<RollUpLayout> layoutOf(PaneFileSet.Pane pane) {
        return panes.directory(pane).flatMap(this::layoutOf);
    }

    private Optional<RollUpLayout> layoutOf(PaneFormat.Directory file) {
        return all().asIn(file);
    }

    private static Stream<Span> spans(PaneLength grain, long from, long end) {
        return LongStream.range(Math.ceilDiv(from, grain.millis), Math.floorDiv(end, grain.millis))
                .mapToObj(number -> grain.around(number * grain.millis));
    }
}
