package skycube.lab.light;

import skycube.cube.Now;
import skycube.wire.LinkCongestionController;
import skycube.wire.LinkControl;
import skycube.wire.Moment;

/**
 * A twin's estimate of its link, which limits its tails but never holds back a frame. The original's estimate has
 * limited the frames already. A real site that had to wait would then send one newer frame, but a twin must send every
 * frame, and would fall ever further behind.
 */
final class TwinLinkControl implements LinkControl {
    private final LinkControl own = new LinkCongestionController();
    private boolean isFrameDue;

    void setFrameDue(boolean isDue) {
        isFrameDue = isDue;
    }

    @Override
    public boolean hasRoom() {
        return isFrameDue || own.hasRoom();
    }

    @Override
    public long bytesPerSecond() {
        return own.bytesPerSecond();
    }

    @Override
    public long roundTripMillis() {
        return own.roundTripMillis();
    }

    @Override
    public Flight onSent(long bytes, Now now) {
        return own.onSent(bytes, now);
    }

    @Override
    public void onDelivered(Flight flight, Moment confirmed) {
        own.onDelivered(flight, confirmed);
    }

    @Override
    public void onWaiting(Flight flight, Now now) {
        own.onWaiting(flight, now);
    }

    @Override
    public void onAbandoned(Flight flight) {
        own.onAbandoned(flight);
    }
}
