package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Now;
import skycube.wire.PeerMessage.Taken;

/**
 * Keeps a link's budget informed of the large messages on one session that are not frames. The other end counts their bytes
 * in a {@link BulkBytesAcknowledger}.
 */
public final class BulkBytesTracker {
    private record Sent(long at, long upToBytes, LinkControl.Flight flight) {}

    private final LinkControl budget;
    private final List<Sent> inFlight = new ArrayList<>();
    private long sentBytes;
    private long takenBytes;

    public BulkBytesTracker(LinkControl budget) {
        this.budget = budget;
    }

    public void onSent(int bytes, Now now) {
        sentBytes += bytes;
        if (bytes > 0) {
            inFlight.add(new Sent(now.elapsed(), sentBytes, budget.onSent(bytes, now)));
        }
    }

    public void onTaken(Taken taken, Moment arrival) {
        takenBytes = taken.bytes();
        while (!inFlight.isEmpty() && inFlight.getFirst().upToBytes <= takenBytes) {
            Sent sent = inFlight.removeFirst();
            if (sent.upToBytes == takenBytes) {
                budget.onDelivered(sent.flight, arrival.minus(taken.waitedMillis(), 0));
            } else {
                budget.onAbandoned(
                        sent.flight); // Only the last one's wait is told, and its sample has the others' bytes.
            }
        }
    }

    public long sentBytes() {
        return sentBytes;
    }

    public long unconfirmedBytes() {
        return sentBytes - takenBytes;
    }

    /** How long ago the oldest message was sent that still takes room in the budget, or 0. */
    public long oldestMillis(Now now) {
        return inFlight.isEmpty() ? 0 : now.since(inFlight.getFirst().at);
    }

    /** Gives the room of all unconfirmed messages back to the budget. */
    public void abandon() {
        inFlight.forEach(sent -> budget.onAbandoned(sent.flight));
        inFlight.clear();
    }
}
