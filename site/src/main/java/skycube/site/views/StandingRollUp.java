package skycube.site.views;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.Derivation;
import skycube.cube.aggregate.TimeBinding;
import skycube.site.Horizon;
import skycube.site.Records;

/**
 * What outlives the records: one view by the {@link RollUpDimensions}, in minutes and hours, from which any coarser view without
 * percentiles can be derived. It is made from the records a minute at a time, and the log keeps them until two nodes have
 * that minute. This class reads it; {@link RollUpKeeper} sees that its files are there.
 */
final class StandingRollUp {
    private final RollUpFiles files;
    private final Supplier<Records> records;

    StandingRollUp(SiteCube.Parts parts, Supplier<Schema> schema, Supplier<RollUpDimensions> kept, Scanner scanner) {
        this.files = new RollUpFiles(parts, schema, kept, scanner);
        this.records = parts.records();
    }

    RollUpFiles files() {
        return files;
    }

    /** It has nothing for a view that cannot be derived. */
    Cover.Shelf shelf(BoundView wanted, Snapshot snapshot) {
        boolean serves = serves(wanted.view());
        return span -> serves && span.end() <= snapshot.sealedBefore() ? files.find(wanted, span) : Optional.empty();
    }

    /**
     * Copies the files that this node lacks for a question about expired records.
     *
     * @param copied the spans that were copied for this question before, to which the new ones are added
     * @return whether any came, so that the question is worth trying again
     * @throws RollUpPendingException if a node that is out of reach may have one, or if a fresh copy could not be read
     */
    boolean copyLacking(Reader.Ask ask, Set<Span> copied) {
        if (!serves(TimeBinding.withinAllLimits(ask.view().view()))) {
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

    private boolean serves(View wanted) {
        return Derivation.of(files.layout().view().view(), wanted).isPresent();
    }
}
