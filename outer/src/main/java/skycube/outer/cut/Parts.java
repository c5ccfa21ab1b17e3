package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import skycube.cube.Schema;
import skycube.outer.tree.Refusal;
import skycube.sql.Plan;
import skycube.sql.SqlException;
import skycube.wire.StoredCut;

/** The parts of one query, as its selections add them. Equal parts are one. */
final class Parts {
    private static final int MAX_PARTS = StoredCut.MAX_PARTS;

    private record Entry(String sql, List<Merge> merges, Optional<KeyList> keys) {}

    private final Schema schema;
    private final List<Entry> entries = new ArrayList<>();
    private final Set<String> warnings = new LinkedHashSet<>();
    private RecordTest.Times times = RecordTest.Times.NONE;

    Parts(Schema schema) {
        this.schema = schema;
    }

    /** Adds a part whose rows all reach the outer SQL as they are. */
    int add(Part part, List<String> outputs, JsonNode place) {
        return add(part, outputs, List.of(), Optional.empty(), place);
    }

    /**
     * Returns the part's number.
     *
     * @param merging see {@link Cut#merges}
     * @param place where the query reads the records
     */
    int add(Part part, List<String> outputs, List<Merge> merging, Optional<KeyList> keys, JsonNode place) {
        String sql = part.sql(outputs);
        try {
            List<String> ofPlan = Warnings.of(Plan.compile(schema, sql));
            warnings.addAll(
                    keys.map(list -> List.of("the sites are asked twice, the second time only for the values of "
                                    + list.column().name() + " that the first has picked, if those are few"))
                            .orElse(ofPlan));
        } catch (SqlException e) {
            if (e.isOverLimit()) {
                throw e;
            }
            throw new Refusal(place, "the sites cannot serve this read: " + e.problem());
        }
        times = times.or(part.where().passing());
        int number = Lists.placeOf(new Entry(sql, merging, keys), entries);
        if (number >= MAX_PARTS) {
            throw new Refusal(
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

    List<List<Merge>> merges() {
        return entries.stream().map(Entry::merges).toList();
    }

    List<Optional<KeyList>> keyLists() {
        return entries.stream().map(Entry::keys).toList();
    }

    /** How many parts the next read may take to save bytes. The rest are kept for reads that need one. */
    int spare() {
        return Math.max(1, MAX_PARTS / 2 - entries.size());
    }

    List<String> warnings() {
        return List.copyOf(warnings);
    }

    /** The booked times of all records that any part lets pass. */
    RecordTest.Times times() {
        return times;
    }
}
