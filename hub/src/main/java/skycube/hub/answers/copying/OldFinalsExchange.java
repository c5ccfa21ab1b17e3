package skycube.hub.answers.copying;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.links.PeerHub;
import skycube.wire.CopyMessage.HeldHours;
import skycube.wire.Session;

/**
 * Has each hub tell the other in which hours it holds old finals: all of them when a session begins, and later those
 * that have gained one. A window that is past the retention, but whose query is not, gets its final only at the hub
 * where somebody reads it. Such windows may be too many to ask for one by one.
 */
final class OldFinalsExchange {
    private static final long TELL_EVERY_MILLIS = 2_000;

    private final FinalAnswerStore finals;
    private final PeerHub peer;
    private final NavigableSet<Long> heard = new TreeSet<>();
    private final NavigableSet<Long> unchecked = new TreeSet<>();
    private @Nullable Session toldOn;
    private @Nullable Session heardOn;
    private long toldAt = Now.LONG_AGO;
    private long newestEnd;

    OldFinalsExchange(FinalAnswerStore finals, PeerHub peer) {
        this.finals = finals;
        this.peer = peer;
    }

    void poll(Now now) {
        boolean isNewSession = peer.session() != toldOn;
        if (isNewSession || now.since(toldAt) >= TELL_EVERY_MILLIS) {
            List<Long> starts = finals.takeHeldHours(isNewSession);
            if (isNewSession || !starts.isEmpty()) {
                peer.send(new HeldHours(starts, finals.endOfLastHour()), now);
            }
            toldOn = peer.session();
            toldAt = now.elapsed();
        }
    }

    void onHeard(HeldHours hours) {
        if (heardOn != peer.session()) {
            heardOn = peer.session();
            heard.clear();
            unchecked.clear();
        }
        heard.addAll(hours.starts());
        unchecked.addAll(hours.starts());
        newestEnd = hours.newestEnd();
    }

    /** When the other hub last spoke of its hours, it had no final of a window that ends later. */
    long newestEnd() {
        return newestEnd;
    }

    void checkAllAgain() {
        unchecked.addAll(heard);
    }

    /** The start of the newest hour that the other hub has named since it was last taken. */
    Optional<Long> takeUnchecked() {
        return Optional.ofNullable(unchecked.pollLast());
    }

    /** Whether the other hub has named its hours in the present session. */
    boolean isHeard() {
        return peer.isUp() && heardOn == peer.session();
    }

    boolean hasUnchecked() {
        return !unchecked.isEmpty();
    }
}
