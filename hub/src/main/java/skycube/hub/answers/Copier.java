package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.links.Peer;
import skycube.wire.Fleet;
import skycube.wire.Message.FinalPart;
import skycube.wire.Message.FinalWanted;

/**
 * Copies final answers from the other hub: those that this one missed while it was away or has lost with its disk. That
 * spares the sites' thin links, and still works once the sites have let the records go.
 */
final class Copier {
    private static final int AT_ONCE = 16;
    private static final long TIMEOUT_MILLIS = 5_000;

    private record Key(long plan, Span window) {}

    private static final class Copy {
        final Question question;
        byte[] heading = {};
        int part;
        long askedAt;

        Copy(Question question) {
            this.question = question;
        }
    }

    private final Finals finals;
    private final Peer peer;
    private final Map<Key, Copy> copies = new HashMap<>();
    private final Deque<FinalWanted> wanted = new ArrayDeque<>();

    private long fleetVersion;

    Copier(Finals finals, Peer peer) {
        this.finals = finals;
        this.peer = peer;
    }

    /** What the other hub says of an earlier version is of no use, so copies under way begin again. */
    void onFleet(Fleet fleet) {
        fleetVersion = fleet.version();
        copies.clear();
    }

    /** Returns false if it is busy, or there is no other hub to ask. */
    boolean begin(Question question, Now now) {
        var key = new Key(question.topic().plan().fingerprint(), question.window());
        if (!peer.isUp() || copies.size() >= AT_ONCE || copies.containsKey(key)) {
            return false;
        }
        copies.put(key, new Copy(question));
        ask(key, now);
        return true;
    }

    boolean isCopying(Question question) {
        return !copies.isEmpty()
                && copies.containsKey(new Key(question.topic().plan().fingerprint(), question.window()));
    }

    void onWanted(FinalWanted request) {
        if (wanted.size() < 4 * AT_ONCE) {
            wanted.add(request);
        }
    }

    /** Returns the question whose final answer is now here, if that was its last part. */
    Optional<Question> onPart(FinalPart part, Now now) {
        var key = new Key(part.plan(), part.window());
        Copy copy = copies.get(key);
        if (copy == null || copy.part != part.part()) {
            return Optional.empty();
        }
        if (part.bytes().length == 0) {
            copy.question.onPeerLacksFinal();
            copies.remove(key);
            return Optional.empty();
        }
        if (copy.part == 0 && Finals.fleetVersionOf(part.bytes()) > fleetVersion) {
            // The copy times out, and is tried again when this hub has that version too.
            return Optional.empty();
        }
        if (copy.part == 0) {
            copy.heading = part.bytes();
        } else {
            finals.putPart(key.plan, key.window, copy.part, part.bytes());
        }
        if (copy.part++ < Finals.partsAfter(copy.heading)) {
            ask(key, now);
            return Optional.empty();
        }
        finals.putLastingHeading(key.plan, key.window, copy.heading);
        copies.remove(key);
        return Optional.of(copy.question);
    }

    void poll(Now now) {
        copies.values().removeIf(copy -> now.since(copy.askedAt) > TIMEOUT_MILLIS || !copy.question.isOpen());
        while (!wanted.isEmpty() && peer.hasSpareRoom()) {
            FinalWanted request = wanted.remove();
            byte[] bytes = Objects.requireNonNullElse(
                    finals.part(request.plan(), request.window(), request.part()), new byte[0]);
            peer.offer(new FinalPart(request.plan(), request.window(), request.part(), bytes), bytes.length, now);
        }
    }

    private void ask(Key key, Now now) {
        Copy copy = requireNonNull(copies.get(key));
        copy.askedAt = now.elapsed();
        peer.send(new FinalWanted(key.plan, key.window, copy.part), now);
    }
}
