package skycube.wire;

import skycube.cube.Now;
import skycube.wire.PeerMessage.Taken;

/** Counts the bytes that a {@link BulkBytesTracker} has sent on one session, and confirms them. */
public final class BulkBytesAcknowledger {
    private long receivedBytes;
    private long receivedAt;
    private long confirmedBytes;

    public void onArrived(int bytes, long arrivedAt) {
        receivedBytes += bytes;
        receivedAt = bytes > 0 ? arrivedAt : receivedAt;
    }

    public boolean hasUnconfirmed() {
        return receivedBytes > confirmedBytes;
    }

    public void confirm(Session session, Now now) {
        if (hasUnconfirmed()) {
            confirmedBytes = receivedBytes;
            session.send(new Taken(receivedBytes, now.since(receivedAt)), now);
        }
    }
}
