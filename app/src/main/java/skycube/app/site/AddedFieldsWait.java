package skycube.app.site;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.cube.Schema;

/**
 * Keeps a new node from taking records until its log has the fleet that a hub showed it at its start. The first batches would otherwise
 * be saved without the fields that the topology file lacks, or at a site that the fleet does not list. Safe for any thread.
 */
final class AddedFieldsWait {
    /** A site that is cut off just after its start must still save records. */
    static final long LIMIT_MILLIS = 15_000;

    private final int fieldsAtHub;
    private final Supplier<Optional<Schema>> inLog;
    private final LongSupplier elapsedMillis;
    private OptionalLong askedFirstAt = OptionalLong.empty();

    /** Both schemas are a fleet's, and empty if there is none. */
    AddedFieldsWait(Optional<Schema> atHub, Supplier<Optional<Schema>> inLog, LongSupplier elapsedMillis) {
        fieldsAtHub = fieldsOf(atHub);
        this.inLog = inLog;
        this.elapsedMillis = elapsedMillis;
    }

    /** Ask only while the log serves, since the limit counts from the first call. */
    synchronized boolean isOver() {
        long now = elapsedMillis.getAsLong();
        askedFirstAt = OptionalLong.of(askedFirstAt.orElse(now));
        return now - askedFirstAt.getAsLong() >= LIMIT_MILLIS || fieldsOf(inLog.get()) >= fieldsAtHub;
    }

    private static int fieldsOf(Optional<Schema> schema) {
        return schema.map(known -> known.fields().size()).orElse(0);
    }
}
