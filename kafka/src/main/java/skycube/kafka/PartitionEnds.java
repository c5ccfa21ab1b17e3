package skycube.kafka;

import java.util.ArrayDeque;
import skycube.shipper.delivery.LeaseTime;

/** Remembers where a partition ended at various times, until reading has got there. */
final class PartitionEnds {
    /** Beyond this many, every second one is forgotten. The lease then moves in larger steps. */
    private static final int MAX_ENDS = 256;

    private record End(long offset, long millis) {}

    private final ArrayDeque<End> unreached = new ArrayDeque<>();
    private long caughtUpMillis = LeaseTime.UNKNOWN;
    private long newestMillis;

    /** A clock that has been set back was ahead when the earlier ends were noted, so their times prove nothing. */
    void checkClock(long nowMillis) {
        if (nowMillis < newestMillis) {
            unreached.clear();
            caughtUpMillis = LeaseTime.UNKNOWN;
        }
    }

    void add(long offset, long millis) {
        checkClock(millis);
        newestMillis = millis;
        if (unreached.size() == MAX_ENDS) {
            for (int pairs = MAX_ENDS / 2; pairs > 0; pairs--) {
                unreached.addLast(unreached.removeFirst());
                unreached.removeFirst();
            }
        }
        unreached.addLast(new End(offset, millis));
    }

    /** The latest time at which the partition is known to have had no record from that offset on. */
    long caughtUpAt(long offset) {
        while (!unreached.isEmpty() && unreached.getFirst().offset <= offset) {
            caughtUpMillis = unreached.removeFirst().millis;
        }
        return caughtUpMillis;
    }
}
