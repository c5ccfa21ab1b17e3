package skycube.site;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.wire.Catalog;
import skycube.wire.Fleet;

/**
 * The schema that a site node goes by: the fleet's, as far as the node has applied its log. A batch with an added field therefore
 * comes after that fleet in the log, and no node meets a field that it does not know. Safe for any thread.
 */
public final class SiteSchema implements Supplier<Schema> {
    private final Schema first;
    private final Supplier<Catalog> catalog;
    private Optional<Schema> clusters = Optional.empty();
    private Schema present;

    /** @param first the schema with which the site's log began, which holds until a fleet has come */
    public SiteSchema(Schema first, Supplier<Catalog> catalog) {
        this.first = first;
        this.catalog = catalog;
        present = first;
    }

    /** Ignores a fleet whose schema does not fit this log. Such a fleet is forged, or stops the node elsewhere. */
    @Override
    public synchronized Schema get() {
        Optional<Schema> newest = catalog.get().fleet().map(Fleet::schema);
        if (!newest.equals(clusters)) {
            present = newest.filter(schema -> SchemaGrowth.fits(first, schema))
                    .map(schema -> SchemaGrowth.arranged(schema, first))
                    .orElse(present);
        }
        clusters = newest;
        return present;
    }

    /** Whether a node that has that catalog keeps a field that the batch was parsed without. */
    public boolean hasMoreFieldsThan(SiteLog.ParseContext batch, Catalog other) {
        return other.fleet()
                .map(Fleet::schema)
                .filter(schema -> schema.fields().size() > first.fields().size() + batch.gainedFields())
                .filter(schema -> SchemaGrowth.fits(first, schema))
                .isPresent();
    }

    /** How many fields a schema of this site has beyond those that its log began with. */
    public int fieldsGainedIn(Schema schema) {
        return schema.fields().size() - first.fields().size();
    }

    /** The fields by which the site parsed bodies when it had gained that many. */
    public Schema afterGaining(int fields) {
        return fields == 0
                ? first
                : new Schema(
                        first.table(),
                        get().fields().stream()
                                .limit((long) first.fields().size() + fields)
                                .toList(),
                        List.of());
    }
}
