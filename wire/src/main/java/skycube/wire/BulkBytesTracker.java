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
    private long takenAt = Now.LONG_AGO;

    public BulkBytesTracker(LinkControl budget) {
        this.budget = budget;
    }

    public void onSent(int bytes, Now now) {
        sentBytes += bytes;
        if (bytes > 0) {
            inFlight.add(new Sent(now.elapsed(), sentBytes, budget.onSent(bytes, now)));
        }
    }

    public void onTaken(Taken taken, Now now) {
        takenBytes = taken.bytes();
        takenAt = now.elapsed();
        while (!inFlight.isEmpty() && inFlight.getFirst().upToBytes <= takenBytes) {
            LinkControl.Flight flight = inFlight.removeFirst().flight.without(taken.waitedMillis());
            inFlight.replaceAll(later -> new Sent(
                    later.at, later.upToBytes, later.flight.given(flight, now.elapsed() - taken.waitedMillis())));
            budget.onDelivered(flight, now);
        }
    }

    /** Lets the budget draw its conclusions from a message that is overdue. */
    public void noteWait(Now now) {
        if (!inFlight.isEmpty()) {
            budget.onWaiting(inFlight.getFirst().flight, now);
        }
    }

    public long unconfirmedBytes() {
        return sentBytes - takenBytes;
    }

    /** How long ago the oldest message was sent that still takes room in the budget, or 0. */
    public long oldestMillis(Now now) {
        return inFlight.isEmpty() ? 0 : now.since(inFlight.getFirst().at);
    }

    /** How long the other end has confirmed nothing, although messages take room in the budget. */
    public long stalledMillis(Now now) {
        return Math.min(oldestMillis(now), now.since(takenAt));
    }

    /** Whether some messages are unconfirmed although they take no room in the budget. */
    public boolean hasAbandoned() {
        return inFlight.isEmpty() && unconfirmedBytes() > 0;
    }

    /** Gives the room of all unconfirmed messages back to the budget. */
    public void abandon() {
        inFlight.forEach(sent -> budget.onAbandoned(sent.flight));
        inFlight.clear();
    }
}
