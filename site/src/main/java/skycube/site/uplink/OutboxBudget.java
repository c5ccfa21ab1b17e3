package skycube.site.uplink;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import skycube.cube.PartialTotals;

/**
 * Bounds what all outboxes hold, on the heap and in the spill. All of it can be loaded again, so the views that hold the
 * most give some up, in this order: old windows whose seal is held, open windows that overlap, sealed windows that wait their turn, and all open windows.
 * An open window goes on reporting its coverage, with caps in place of its groups.
 */
public final class OutboxBudget {
    public static final OutboxBudget UNLIMITED = new OutboxBudget(Long.MAX_VALUE, () -> Long.MAX_VALUE);

    /** An outbox with few groups takes less, unless their names are long or its tables were once large. */
    private static final long EMPTY_OUTBOX_BYTES = 16 << 10;

    private final long heapBytes;
    private final LongSupplier spillBytes;
    private final long poolBytes;

    /** A budget for any number of outboxes. */
    public OutboxBudget(long heapBytes, LongSupplier spillBytes) {
        this(heapBytes, spillBytes, Long.MAX_VALUE);
    }

    /**
     * @param spillBytes all the room that there is for spill, used or not
     * @param poolBytes the size of a chain's {@link WindowPool}
     */
    public OutboxBudget(long heapBytes, LongSupplier spillBytes, long poolBytes) {
        this.poolBytes = poolBytes;
        this.heapBytes = heapBytes;
        this.spillBytes = spillBytes;
    }

    WindowPool newPool() {
        return new WindowPool(poolBytes);
    }

    /** Whether the spill has so little room that tables must fit the heap, where several large windows may not. */
    boolean isDiskShort() {
        return spillBytes.getAsLong() < heapBytes / 2;
    }

    /** Whether the outboxes hold so little that another large window can be loaded beside them, however short the disk is. */
    boolean hasSpareRoom(Collection<ViewReporter> channels) {
        return channels.stream()
                        .flatMap(channel -> channel.windows().outboxes().all().stream())
                        .mapToLong(WindowOutbox::memoryBytes)
                        .sum()
                <= roomBytes() / 2;
    }

    void enforce(Collection<ViewReporter> all) {
        // Most of thousands of views pass every increment on, and so have nothing to give up.
        List<ViewReporter> channels =
                all.stream().filter(OutboxBudget::holdsAnything).toList();
        long room = roomBytes();
        long overlapRoom = Math.min(heapBytes, room / 2);
        boolean isDiskShort = isDiskShort();
        all.forEach(channel -> channel.windows().outboxes().limitLoads(isDiskShort, overlapRoom));
        shed(channels, ViewReporter::heldBytes, overlapRoom, outboxes -> outboxes.summarize(outboxes.held()));
        shed(channels, ViewReporter::overlapBytes, overlapRoom, outboxes -> outboxes.summarize(outboxes.overlapping()));
        shed(channels, channel -> channel.windows().outboxes().queuedBytes(), room / 2, ViewOutboxes::forgetQueued);
        shed(channels, ViewReporter::openBytes, room, outboxes -> outboxes.summarize(outboxes.openOrInSlides()));
    }

    /** What those outboxes take together. An increment in which several have a lot counts once. */
    static long memoryBytesOf(List<WindowOutbox> outboxes) {
        Set<PartialTotals> counted = Collections.newSetFromMap(new IdentityHashMap<>(0));
        long bytes = 0;
        for (WindowOutbox outbox : outboxes) {
            bytes += outbox.memoryBytes();
            for (PartialTotals increment :
                    outbox.withheld().lots().map(lot -> lot.table().partial()).toList()) {
                bytes -= counted.add(increment) ? 0 : increment.memoryBytes();
            }
        }
        return bytes;
    }

    static boolean holdsAnything(ViewReporter channel) {
        for (WindowOutbox outbox : channel.windows().outboxes().all()) {
            if (outbox.withheldGroups() > WindowOutbox.FEW_GROUPS || outbox.memoryBytes() > EMPTY_OUTBOX_BYTES) {
                return true;
            }
        }
        return false;
    }

    /** A table that doubles takes three times its size for a moment. */
    private long roomBytes() {
        return heapBytes / 8 + spillBytes.getAsLong() / 3;
    }

    private static void shed(
            Collection<ViewReporter> channels,
            ToLongFunction<ViewReporter> bytesOf,
            long limit,
            Consumer<ViewOutboxes> giveUp) {
        long excess = channels.stream().mapToLong(bytesOf).sum() - limit;
        if (excess <= 0) {
            return;
        }
        for (ViewReporter channel : channels.stream()
                .sorted(Comparator.comparingLong(bytesOf).reversed())
                .toList()) {
            if (excess > 0) {
                excess -= bytesOf.applyAsLong(channel);
                giveUp.accept(channel.windows().outboxes());
            }
        }
    }
}
