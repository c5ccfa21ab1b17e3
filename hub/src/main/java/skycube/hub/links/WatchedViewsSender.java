package skycube.hub.links;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import skycube.cube.Now;
import skycube.wire.FlowMessage.Watched;
import skycube.wire.MessageCodec;
import skycube.wire.Session;

/** Keeps the other ends of some sessions informed of one set of tags. A new session gets the whole set, and then only its changes. */
final class WatchedViewsSender {
    private IntSet told = IntSet.of();
    private Set<Session> informed = Set.of();

    /** @param tags nobody changes that set afterwards */
    @SuppressWarnings("ReferenceEquality")
    void tell(IntSet tags, List<Session> sessions, Now now) {
        if (tags != told && !tags.equals(told)) {
            send(
                    Watched.between(told, tags),
                    sessions.stream().filter(informed::contains).toList(),
                    now);
        }
        told = tags;
        List<Session> uninformed =
                sessions.stream().filter(one -> !informed.contains(one)).toList();
        if (!uninformed.isEmpty()) {
            send(Watched.between(IntSet.of(), tags), uninformed, now);
        }
        if (!uninformed.isEmpty() || sessions.size() < informed.size()) {
            informed = new HashSet<>(sessions);
        }
    }

    private static void send(Watched change, List<Session> sessions, Now now) {
        byte[] message = MessageCodec.encode(change);
        sessions.forEach(session -> session.sendEncoded(message, now));
    }
}
