package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import skycube.cube.Schema;
import skycube.outer.tree.UnsupportedQueryException;
import skycube.sql.Plan;
import skycube.sql.SqlException;
import skycube.wire.StoredQueryDecomposition;

/** The parts of one query, as its selections add them. Equal parts are one. */
final class SiteQueryCollector {
    private static final int MAX_PARTS = StoredQueryDecomposition.MAX_PARTS;

    private record Entry(String sql, List<OutputMergeRule> merges, Optional<SemiJoinKeyFilter> keys) {}

    private final Schema schema;
    private final boolean isSparing;
    private final List<Entry> entries = new ArrayList<>();
    private final Set<String> warnings = new LinkedHashSet<>();
    private RecordPredicate.Times times = RecordPredicate.Times.NONE;
    private boolean hasShortcuts;

    /** @param isSparing whether each read gets one part only */
    SiteQueryCollector(Schema schema, boolean isSparing) {
        this.isSparing = isSparing;
        this.schema = schema;
    }

    /** Adds a part whose rows all reach the outer SQL as they are. */
    int add(SiteQueryDraft part, List<String> outputs, JsonNode place) {
        return add(part, outputs, List.of(), Optional.empty(), place);
    }

    /**
     * Returns the part's number.
     *
     * @param merging see {@link CutQuery#merges}
     * @param place where the query reads the records
     */
    int add(
            SiteQueryDraft part,
            List<String> outputs,
            List<OutputMergeRule> merging,
            Optional<SemiJoinKeyFilter> keys,
            JsonNode place) {
        String sql = part.sql(outputs);
        hasShortcuts |= FormulaAggregate.mayBeIn(sql);
        try {
            List<String> ofPlan = CostWarnings.of(Plan.compile(schema, sql));
            warnings.addAll(
                    keys.map(list -> List.of("the sites are asked twice, the second time only for the values of "
                                    + list.column().name() + " that the first has picked, if those are few"))
                            .orElse(ofPlan));
        } catch (SqlException e) {
            if (e.isOverLimit()) {
                throw e;
            }
            throw new UnsupportedQueryException(place, "the sites cannot serve this read: " + e.problem());
        }
        times = times.or(part.where().passing());
        int number = Lists.placeOf(new Entry(sql, merging, keys), entries);
        if (number >= MAX_PARTS) {
            throw new UnsupportedQueryException(
                    place, "a query may read the records in " + MAX_PARTS + " different ways at most; split it");
        }
        return number;
    }

    void warn(String warning) {
        warnings.add(warning);
    }

    List<String> texts() {
        return entries.stream().map(Entry::sql).toList();
    }

    List<List<OutputMergeRule>> merges() {
        return entries.stream().map(Entry::merges).toList();
    }

    List<Optional<SemiJoinKeyFilter>> keyLists() {
        return entries.stream().map(Entry::keys).toList();
    }

    /** How many parts the next read may take to save bytes. The rest are kept for reads that need one. */
    int spare() {
        return isSparing ? 1 : Math.max(1, MAX_PARTS / 2 - entries.size());
    }

    void noteShortcut() {
        hasShortcuts = true;
    }

    /** Whether the cut may have tried a formula or a top row. Those take more totals or parts, so a query that is refused with them may do without. */
    boolean hasShortcuts() {
        return hasShortcuts;
    }

    boolean hasTooManyParts() {
        return entries.size() > MAX_PARTS;
    }

    List<String> warnings() {
        return List.copyOf(warnings);
    }

    /** The booked times of all records that any part lets pass. */
    RecordPredicate.Times times() {
        return times;
    }
}
