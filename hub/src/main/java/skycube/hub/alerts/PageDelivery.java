package skycube.hub.alerts;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;

/**
 * What a hub stores of one page at one Alertmanager, so that after a restart it can still tell that the other hub has ended the page. Both
 * are elapsed times, or {@link Now#LONG_AGO} for never. Each is stored as the cluster's time, signed, or as 0.
 *
 * @param deliveredAt when the Alertmanager last took the page from this hub
 * @param foundEndedAt when it was first found that the other hub has ended it
 */
record PageDelivery(long deliveredAt, long foundEndedAt) {
    static final PageDelivery NONE = new PageDelivery(Now.LONG_AGO, Now.LONG_AGO);

    /** @param timeOffset the cluster's time less the elapsed time */
    void write(ByteWriter out, long timeOffset) {
        out.signed(deliveredAt == Now.LONG_AGO ? 0 : deliveredAt + timeOffset);
        out.signed(foundEndedAt == Now.LONG_AGO ? 0 : foundEndedAt + timeOffset);
    }

    static PageDelivery read(ByteReader in, Now now) {
        return new PageDelivery(elapsedAt(in.signed(), now), elapsedAt(in.signed(), now));
    }

    /** A time in the future shows that a clock was wrong, and so proves nothing. */
    private static long elapsedAt(long time, Now now) {
        return time == 0 || time > now.wall() ? Now.LONG_AGO : now.elapsed() - (now.wall() - time);
    }
}
