package skycube.app.site;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.cube.Schema;

/**
 * Keeps a new node from taking records until its log has the fields that a hub showed it at its start. If the topology file lacks
 * those, the first batches would otherwise be saved without them. Safe for any thread.
 */
final class AddedFieldsWait {
    /** A site that is cut off just after its start must still save records. */
    static final long LIMIT_MILLIS = 15_000;

    private final int fieldsAtHub;
    private final Supplier<Schema> inLog;
    private final LongSupplier elapsedMillis;
    private OptionalLong askedFirstAt = OptionalLong.empty();

    AddedFieldsWait(Schema atHub, Supplier<Schema> inLog, LongSupplier elapsedMillis) {
        fieldsAtHub = atHub.fields().size();
        this.inLog = inLog;
        this.elapsedMillis = elapsedMillis;
    }

    /** Ask only while the log serves, since the limit counts from the first call. */
    synchronized boolean isOver() {
        long now = elapsedMillis.getAsLong();
        askedFirstAt = OptionalLong.of(askedFirstAt.orElse(now));
        return now - askedFirstAt.getAsLong() >= LIMIT_MILLIS
                || inLog.get().fields().size() >= fieldsAtHub;
    }
}
