package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.View.Measure;
import skycube.cube.aggregate.Derivation;
import skycube.site.Records;

/**
 * What outlives the records: one view by all dimensions, in minutes and hours, from which any coarser view without
 * percentiles can be derived. It is made from the records a minute at a time, and the log keeps them until it is.
 *
 * <p>Its panes cannot be made again once the records are gone, so they are synced. Each node makes its own. A minute
 * without records gets a pane too, since later nothing else could tell it from one that was lost.
 */
final class StandingRollUp {
    private final BoundView view;
    private final Panes panes;

    /** One empty pane for all the time before the site's first record, if this node saw the log before any expired. */
    private final Panes prehistory;

    private final Scanner scanner;
    private final Supplier<Records> records;
    private final CubeSettings settings;
    private volatile long neededFrom;

    StandingRollUp(SiteCube.Parts parts, Scanner scanner) {
        this.view = BoundView.of(viewOf(parts.schema()), parts.place());
        this.panes = new Panes(parts, "standing", true);
        this.prehistory = new Panes(parts, "prehistory", true);
        this.scanner = scanner;
        this.records = parts.records();
        this.settings = parts.settings();
        neededFrom = settings.minutes().isZero() && settings.hours().isZero() ? Long.MAX_VALUE : 0;
    }

    /**
     * Keys multiply, so only the first text dimension goes in as it is. Each later one goes in at its first coarser
     * level, if it has one. For the default schema that makes domain, section and status.
     */
    static View viewOf(Schema schema) {
        var keys = new ArrayList<Column>();
        var measures = new ArrayList<>(List.of(Measure.RECORDS));
        for (Field field : schema.fields()) {
            if (field.isMeasure()) {
                Stream.of(Fold.SUM, Fold.MIN, Fold.MAX)
                        .forEach(fold -> measures.add(new Measure(fold, field, Filter.ALL)));
            } else {
                boolean isLaterText =
                        field.type() == Column.Type.TEXT && keys.stream().anyMatch(key -> key.type() == field.type());
                keys.add(isLaterText ? schema.coarser(field) : field);
            }
        }
        return new View(Filter.ALL, List.copyOf(keys), List.copyOf(measures), List.of());
    }

    Panes files() {
        return panes;
    }

    /** Records from this time on are not rolled up yet. */
    long neededFrom() {
        return neededFrom;
    }

    /** A time before which the site is known to have had no records. */
    long emptyBefore(Snapshot snapshot) {
        long end = prehistory.latest().orElse(0);
        return end <= snapshot.sealedBefore()
                        && prehistory.find(view, new Span(0, end)).isPresent()
                ? end
                : 0;
    }

    /** It has nothing for a view that cannot be derived. */
    Cover.Shelf shelf(BoundView wanted, Snapshot snapshot) {
        Optional<Derivation> derivation = Derivation.of(view.view(), wanted.view());
        return span -> derivation
                .filter(_ -> span.end() <= snapshot.sealedBefore())
                .flatMap(derive -> panes.find(view, span)
                        .map(source ->
                                (_, reader) -> source.read(Part.TOTALS, chunk -> reader.accept(derive.apply(chunk)))));
    }

    /**
     * Makes every pane that is due and missing, which includes those found damaged. One thread at a time may call it.
     */
    void advance(Snapshot snapshot) {
        if (neededFrom == Long.MAX_VALUE) {
            return;
        }
        long due = snapshot.sealedBefore() - settings.rollUpDelay().toMillis();
        for (Span minute = firstMinute(snapshot); minute.end() <= due; minute = Grain.MINUTE.around(minute.end())) {
            neededFrom = Math.max(neededFrom, minute.start());
            Span hour = Grain.HOUR.around(minute.start());
            if (!panes.hasFile(minute) && !(panes.hasFile(hour) && isPastRetention(minute, snapshot.sealedBefore()))) {
                writeMinute(minute, snapshot);
            }
            if (hour.end() == minute.end() && !panes.hasFile(hour) && !isPastRetention(hour, snapshot.sealedBefore())) {
                writeHour(hour, snapshot);
            }
            neededFrom = Math.max(neededFrom, minute.end());
        }
    }

    /** However short their retention, minutes stay until their hour has been made from them. */
    void expire(long sealedBefore) {
        panes.deleteIf(pane -> isPastRetention(pane.span(), sealedBefore)
                && Grain.HOUR.around(pane.span().start()).end() <= neededFrom);
    }

    private boolean isPastRetention(Span span, long sealedBefore) {
        return span.end() + (Grain.of(span) == Grain.HOUR ? settings.hours() : settings.minutes()).toMillis()
                <= sealedBefore;
    }

    /** The first whose records are all kept, but none before the hour in which this node's history begins. */
    private Span firstMinute(Snapshot snapshot) {
        long[] occupied = snapshot.occupied(new Span(0, snapshot.sealedBefore()), records.get());
        long keptFrom = records.get().keptFrom();
        long first = Math.min(panes.earliest(), occupied.length > 0 ? occupied[0] : snapshot.sealedBefore());
        long begun = prehistory.latest().orElse(Grain.HOUR.around(first).start());
        if (keptFrom == 0 && prehistory.latest().isEmpty()) {
            prehistory.write(new Span(0, begun), List.of(view), snapshot.sealedBefore(), _ -> {});
        }
        return Grain.MINUTE.around(Math.max(begun, keptFrom + Grain.MINUTE.millis - 1));
    }

    private void writeMinute(Span minute, Snapshot snapshot) {
        var scan = new Scanner.Scan(minute, snapshot.position());
        panes.write(
                minute,
                List.of(view),
                snapshot.sealedBefore(),
                writer -> scanner.chunks(scan, List.of(view), writer::add));
    }

    private void writeHour(Span hour, Snapshot snapshot) {
        Cover.whole(Cover.Extent.of(hour, snapshot, records.get()), span -> panes.find(view, span))
                .ifPresent(minutes -> panes.write(
                        hour,
                        List.of(view),
                        snapshot.sealedBefore(),
                        writer -> writer.addMerged(view, minutes, settings.scratchBytes())));
    }
}
