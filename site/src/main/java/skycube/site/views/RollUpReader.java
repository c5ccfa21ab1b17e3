package skycube.site.views;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ViewDerivation;
import skycube.cube.aggregate.ViewTimeSpecializer;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;

/**
 * Reads the roll-up, which outlives the records. That is one view by the {@link RollUpDimensions}, in minutes and
 * hours, from which any coarser view without percentiles can be derived. It is made from the records a minute at a
 * time, and the log keeps them until two nodes have that minute. {@link RollUpKeeper} makes sure that its files exist.
 */
final class RollUpReader {
    private final RollUpFiles files;
    private final Supplier<CommittedRecords> records;

    RollUpReader(
            SiteCube.Parts parts, Supplier<Schema> schema, Supplier<RollUpDimensions> kept, RecordScanner scanner) {
        this.files = new RollUpFiles(parts, schema, kept, scanner);
        this.records = parts.records();
    }

    RollUpFiles files() {
        return files;
    }

    /** It has nothing for a view that cannot be derived. */
    SpanReadPlan.Shelf shelf(SiteSpecializedView wanted, LiveTotalsSnapshot snapshot) {
        return span -> span.end() <= snapshot.sealedBefore()
                        && files.durable().panes().index().hasFile(span)
                        && serves(wanted.view())
                ? files.find(wanted, span)
                : Optional.empty();
    }

    /**
     * Copies the files that this node lacks for a question about expired records.
     *
     * @param copied the spans that were copied for this question before, to which the new ones are added
     * @return whether any came, so that the question is worth trying again
     * @throws RollUpPendingException if a node that is out of reach may have one, or if a fresh copy could not be read
     */
    boolean copyLacking(ViewReader.Ask ask, Set<Span> copied) {
        if (!serves(ViewTimeSpecializer.withinAllLimits(ask.view().view()))) {
            return false;
        }
        RetentionHorizon horizon = records.get().horizon();
        var sealed = new Span(
                ask.span().start(), Math.min(ask.span().end(), ask.snapshot().sealedBefore()));
        List<Span> expired = RollUpFiles.expected(horizon, sealed).stream()
                .filter(span -> span.start() < horizon.recordsFrom())
                .toList();
        return files.durable().copyLacking(expired, ask, copied);
    }

    private boolean serves(View wanted) {
        return ViewDerivation.of(files.layout().view().view(), wanted).isPresent();
    }
}
