package skycube.hub.links;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import skycube.cube.Now;
import skycube.wire.VoteReply;
import skycube.wire.vote.Quorum;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** What a hub knows of the witnesses of one site's log: how far each has recorded the history that the hub follows. */
final class WitnessCommittee {
    static final long RETRY_MILLIS = 1_500;

    private static final class Witness {
        /** It lies on the followed history, and the witness has held it. */
        SealDigest held = SealDigest.NONE;
        /** What it holds instead, until the site has said whether that lies on its log. */
        SealDigestHistory unmatched = SealDigestHistory.EMPTY;

        OptionalLong partedAt = OptionalLong.empty();
        long offeredThrough = Long.MIN_VALUE;
        long offeredAt = Now.LONG_AGO;
    }

    private final Map<String, Witness> witnesses = new TreeMap<>();
    private long witnessedThrough = Long.MIN_VALUE;

    void setMembers(List<String> names) {
        witnesses.keySet().retainAll(names);
        names.forEach(name -> witnesses.computeIfAbsent(name, _ -> new Witness()));
    }

    /** The witnesses of which a quorum has recorded whatever a final rests on. There are none in a committee of two. */
    Set<String> membersBehindEveryFinal() {
        return hasQuorumForEveryFinal() ? Collections.unmodifiableSet(witnesses.keySet()) : Set.of();
    }

    /** Whether that witness is known to have recorded the followed history up to that time. */
    boolean hasRecorded(String name, long time) {
        return witnesses.get(name) instanceof Witness witness && witness.held.sealedBefore() >= time;
    }

    /** A quorum of the witnesses has recorded the followed history up to this time. */
    long witnessedThrough() {
        return witnesses.isEmpty() ? Long.MAX_VALUE : witnessedThrough;
    }

    /**
     * How far a final may rest on the followed history. A committee of two or three has no slack: if the site goes back to a snapshot,
     * one witness that had missed the lost history would complete a quorum for the new one. The other hub then stands in for
     * that slack, so without it every witness is needed. With it, one of two sites must not hold up the other's finals.
     */
    long reliableThrough(boolean isOtherHubUnheard) {
        if (isOtherHubUnheard && !Quorum.hasSlack(witnesses.size())) {
            return witnesses.values().stream()
                    .mapToLong(witness -> witness.held.sealedBefore())
                    .min()
                    .orElse(Long.MAX_VALUE);
        }
        return hasQuorumForEveryFinal() ? witnessedThrough : Long.MAX_VALUE;
    }

    private boolean hasQuorumForEveryFinal() {
        return witnesses.size() > 2;
    }

    /** Makes the offers that are due, to the witnesses that lack that time. */
    void offer(SealDigestHistory followed, long wanted, BiConsumer<String, SealDigestHistory> send, Now now) {
        witnesses.forEach((name, witness) -> {
            boolean isDue = witness.offeredThrough < wanted || now.since(witness.offeredAt) >= RETRY_MILLIS;
            if (witness.held.sealedBefore() < wanted && isDue) {
                witness.offeredThrough = followed.newest().sealedBefore();
                witness.offeredAt = now.elapsed();
                send.accept(name, since(witness.held, followed));
            }
        });
    }

    void onRecorded(String name, SealDigest sealDigest) {
        if (witnesses.get(name) instanceof Witness witness
                && sealDigest.sealedBefore() >= witness.held.sealedBefore()) {
            witness.held = sealDigest;
            witness.unmatched = SealDigestHistory.EMPTY;
            witness.partedAt = OptionalLong.empty();
            witnessedThrough = Math.max(witnessedThrough, heldByQuorum());
        }
    }

    /** The witness's trail is all of one history, so any mark that it shares with the followed one counts. */
    void onUnmatched(String name, SealDigestHistory held, SealDigestHistory followed) {
        if (!(witnesses.get(name) instanceof Witness witness)) {
            return;
        }
        if (followed.contains(held.newest())) {
            onContinued(name, witness, held.newest());
        } else {
            held.sealDigests().reversed().stream()
                    .filter(followed::contains)
                    .findFirst()
                    .ifPresent(shared -> onRecorded(name, shared));
            witness.unmatched = held;
        }
    }

    /** By witness, the trails that only the site itself can place. */
    Map<String, SealDigestHistory> unmatched() {
        var digestHistories = new TreeMap<String, SealDigestHistory>();
        witnesses.forEach((name, witness) -> digestHistories.put(name, witness.unmatched));
        digestHistories.values().removeIf(SealDigestHistory::isEmpty);
        return digestHistories;
    }

    /** Takes the site's reply to a check of that witness's trail. */
    void onRead(String name, SealDigestHistory checked, VoteReply.LogRead read) {
        if (witnesses.get(name) instanceof Witness witness) {
            witness.unmatched = SealDigestHistory.EMPTY;
            witness.partedAt = SealDigestTracker.partingOf(checked, read);
            if (witness.partedAt.isEmpty()) {
                onContinued(name, witness, checked.newest());
            }
        }
    }

    /**
     * When the followed history parted from another, if so many witnesses hold that one that no quorum is left. One alone
     * may have a stolen key, so it gets a site refused only in a committee of two, where nobody else could.
     */
    OptionalLong partedAt() {
        List<Long> times = witnesses.values().stream()
                .flatMap(witness -> witness.partedAt.stream().boxed())
                .toList();
        return witnesses.size() - times.size() < Quorum.of(witnesses.size())
                ? times.stream().mapToLong(Long::longValue).min()
                : OptionalLong.empty();
    }

    /** The mark is older than the last one if the witness has gone back to an old log. The next offer must then begin there. */
    private void onContinued(String name, Witness witness, SealDigest sealDigest) {
        if (sealDigest.sealedBefore() > witness.held.sealedBefore()) {
            witness.offeredAt = Now.LONG_AGO;
        }
        witness.held = sealDigest;
        onRecorded(name, sealDigest);
    }

    private long heldByQuorum() {
        return witnesses.values().stream()
                .map(witness -> witness.held.sealedBefore())
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(Quorum.of(witnesses.size()) - 1);
    }

    /** The other hub may have given the witness any of the newest marks meanwhile, so an offer lists them all. */
    private static SealDigestHistory since(SealDigest held, SealDigestHistory followed) {
        List<SealDigest> later = followed.sealDigests().stream()
                .filter(sealDigest -> sealDigest.sealedBefore() > held.sealedBefore())
                .toList();
        var sealDigests =
                new ArrayList<>(later.subList(Math.max(0, later.size() - SealDigestHistory.DENSE_MARKS), later.size()));
        if (!held.equals(SealDigest.NONE)) {
            sealDigests.addFirst(held);
        }
        return new SealDigestHistory(sealDigests);
    }
}
