package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
import skycube.cube.aggregate.TimeBinding;
import skycube.site.Horizon;
import skycube.site.Records;

/**
 * What outlives the records: one view by all dimensions, in minutes and hours, from which any coarser view without
 * percentiles can be derived. It is made from the records a minute at a time, and the log keeps them until two nodes have
 * that minute. This class reads it; {@link RollUpKeeper} sees that its files are there.
 */
final class StandingRollUp {
    private final BoundView view;
    private final RollUpFiles files;
    private final Supplier<Records> records;

    StandingRollUp(SiteCube.Parts parts, Scanner scanner) {
        this.view = BoundView.of(viewOf(parts.schema()), parts.place());
        this.files = new RollUpFiles(parts, view, scanner);
        this.records = parts.records();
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

    RollUpFiles files() {
        return files;
    }

    /** It has nothing for a view that cannot be derived. */
    Cover.Shelf shelf(BoundView wanted, Snapshot snapshot) {
        Optional<Derivation> derivation = Derivation.of(view.view(), wanted.view());
        return span -> derivation
                .filter(_ -> span.end() <= snapshot.sealedBefore())
                .flatMap(derive -> files.find(span)
                        .map(source ->
                                (_, reader) -> source.read(Part.TOTALS, chunk -> reader.accept(derive.apply(chunk)))));
    }

    /**
     * Copies the files that this node lacks for a question about expired records.
     *
     * @param copied the spans that were copied for this question before, to which the new ones are added
     * @return whether any came, so that the question is worth trying again
     * @throws RollUpPendingException if a node that is out of reach may have one, or if a fresh copy could not be read
     */
    boolean copyLacking(Reader.Ask ask, Set<Span> copied) {
        if (Derivation.of(view.view(), TimeBinding.withinAllLimits(ask.view().view()))
                .isEmpty()) {
            return false;
        }
        Horizon horizon = records.get().horizon();
        var sealed = new Span(
                ask.span().start(), Math.min(ask.span().end(), ask.snapshot().sealedBefore()));
        List<Span> expired = RollUpFiles.expected(horizon, sealed).stream()
                .filter(span -> span.start() < horizon.recordsFrom())
                .toList();
        return files.durable().copyLacking(expired, ask, copied);
    }
}
