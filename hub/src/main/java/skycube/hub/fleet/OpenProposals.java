package skycube.hub.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Fleet;
import skycube.wire.FleetFormat;
import skycube.wire.FleetMessage.Consent;
import skycube.wire.HubVoteMessageCodec;

/**
 * The versions that may yet succeed the present one, as either hub has proposed them. Each may have been decided unknown to this
 * hub, so they are all kept, also across a restart, until the present version has a successor.
 *
 * <pre>
 * 'E'     base:8 round state [consent] versions*
 * </pre>
 */
final class OpenProposals {
    private static final byte[] KEY = StoreTable.FLEET_PROPOSALS.prefix();

    /** How far the newest proposal has come. */
    enum State {
        /** There is none that both hubs have agreed to, or may yet. */
        NONE,
        /** It is this hub's, and the other has yet to reply. */
        ASKED,
        /** It is this hub's, and the other has agreed or has no say. Only this hub may override voters. */
        AGREED,
        /** It is the other hub's, and this one has agreed. */
        CONSENTED
    }

    private final Store store;
    private final List<Fleet> versions = new ArrayList<>();
    private long base;
    private long round;
    private State state = State.NONE;
    private Optional<Consent> consent = Optional.empty();

    OpenProposals(Store store) {
        this.store = store;
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            base = in.fixed();
            round = in.varint();
            state = State.values()[in.below(State.values().length)];
            consent = in.flag() ? Optional.of(HubVoteMessageCodec.decodeConsent(in.bytes())) : Optional.empty();
            versions.addAll(in.list(() -> FleetFormat.read(in)));
        }
    }

    /** Forgets them all if the version with that digest is not the one that they were to succeed. Returns whether it was not. */
    boolean follow(long fleetDigest) {
        if (fleetDigest == base) {
            return false;
        }
        base = fleetDigest;
        round = 0;
        state = State.NONE;
        consent = Optional.empty();
        versions.clear();
        store.write(List.of(new Store.Delete(KEY)));
        return true;
    }

    /** The oldest first. */
    List<Fleet> versions() {
        return List.copyOf(versions);
    }

    /** Those to which both hubs have agreed, so that voters may have been asked to accept them. */
    List<Fleet> agreed() {
        return List.copyOf(state == State.ASKED ? versions.subList(0, versions.size() - 1) : versions);
    }

    boolean isEmpty() {
        return versions.isEmpty();
    }

    State state() {
        return state;
    }

    /** Call it only if the state is not {@link State#NONE}. */
    Fleet newest() {
        return versions.getLast();
    }

    /** The other hub's reply to this hub's newest proposal. */
    Optional<Consent> consent() {
        return consent;
    }

    /** The highest round of this hub's own ballots. */
    long round() {
        return round;
    }

    void add(Fleet next, State reached) {
        versions.remove(next);
        versions.add(next);
        state = reached;
        consent = Optional.empty();
        save();
    }

    /** Keeps a proposal that this hub has heard of from another node. Returns whether it had forgotten that. */
    boolean recall(Fleet next) {
        if (versions.stream().anyMatch(next::hasTermsOf)) {
            return false;
        }
        versions.addFirst(next);
        save();
        return true;
    }

    void onConsent(Consent given) {
        state = State.AGREED;
        consent = Optional.of(given);
        save();
    }

    /** The other hub refuses the newest. Unless it had once agreed, no voter has been asked to accept that. */
    void withdraw() {
        if (state == State.ASKED) {
            versions.removeLast();
        }
        state = State.NONE;
        save();
    }

    /** Returns a round above that one, and above all that either hub is known to have used. */
    long nextRoundAbove(long highest) {
        round = Math.max(Math.max(round, highest), consent.map(Consent::round).orElse(0L)) + 1;
        save();
        return round;
    }

    private void save() {
        var out = new ByteWriter()
                .fixed(base)
                .varint(round)
                .varint(state.ordinal())
                .flag(consent.isPresent());
        consent.ifPresent(given -> out.bytes(HubVoteMessageCodec.encode(given)));
        out.list(versions, version -> version.write(out));
        store.write(List.of(new Store.Put(KEY, out.toArray())));
        store.sync();
    }
}
