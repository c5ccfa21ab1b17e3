package skycube.hub.links;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Message;
import skycube.wire.Session;

/** One fact that the other hub must know. It is sent when a session begins, and whenever it changes. */
public final class PeerAnnouncement<T extends Message> {
    private final PeerHub peer;
    private @Nullable T told;
    private @Nullable Session toldOn;

    public PeerAnnouncement(PeerHub peer) {
        this.peer = peer;
    }

    /** Call it in every turn. */
    public void keepTold(T fact, Now now) {
        if (peer.session() != toldOn || !fact.equals(told)) {
            peer.send(fact, now);
            told = fact;
            toldOn = peer.session();
        }
    }
}
