package skycube.hub.links;

import java.util.List;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.ControlMessageCodec;
import skycube.wire.VoteReply;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/**
 * Keeps the seal digests of the one history of a site's log that this hub's totals come from. A new chain may come from
 * another history, so its digests count only once the site has shown that its log has the earlier ones too. The tracker
 * lasts until a loss of the site's data is accepted.
 *
 * <pre>
 * lossEpoch:8 hasParted [partedAt] trail
 * </pre>
 */
final class SealDigestTracker {
    private final long lossEpoch;
    private SealDigestHistory digestHistory = SealDigestHistory.EMPTY;
    /** The digests of a chain that is not yet known to continue the followed history. */
    private SealDigestHistory unchecked = SealDigestHistory.EMPTY;

    private boolean isChainChecked = true;
    private OptionalLong partedAt = OptionalLong.empty();

    SealDigestTracker(long lossEpoch) {
        this.lossEpoch = lossEpoch;
    }

    long lossEpoch() {
        return lossEpoch;
    }

    SealDigestHistory digestHistory() {
        return digestHistory;
    }

    /** The newest mark of the chain that is followed, checked or not. */
    SealDigest chainsMark() {
        return isChainChecked ? digestHistory.newest() : unchecked.newest();
    }

    boolean chainHas(SealDigest sealDigest) {
        return (isChainChecked ? digestHistory : unchecked).contains(sealDigest);
    }

    boolean isChainChecked() {
        return isChainChecked;
    }

    /** The two histories have the same records before this time, if the site has turned out to have a second one. */
    OptionalLong partedAt() {
        return partedAt;
    }

    /** The hub's totals of the windows that end by this time all come from the trail's history. */
    long soundThrough() {
        return isChainChecked && partedAt.isEmpty() ? digestHistory.newest().sealedBefore() : Long.MIN_VALUE;
    }

    /** Returns whether what is stored has changed. */
    boolean onFrame(boolean beginsChain, SealDigest sealDigest) {
        if (beginsChain) {
            isChainChecked = digestHistory.isEmpty() || sealDigest.equals(digestHistory.newest());
            unchecked = SealDigestHistory.EMPTY;
        }
        if (sealDigest.sealedBefore() <= chainsMark().sealedBefore()) {
            return false;
        }
        if (isChainChecked) {
            digestHistory = digestHistory.with(List.of(sealDigest));
        } else {
            unchecked = unchecked.with(List.of(sealDigest));
        }
        return isChainChecked;
    }

    /** Takes the site's reply to a check of its new chain against the trail. */
    void onChainRead(VoteReply.LogRead read) {
        partedAt = partingOf(digestHistory, read);
        if (partedAt.isEmpty()) {
            digestHistory = digestHistory.with(unchecked.sealDigests());
            isChainChecked = true;
        }
    }

    void onParted(long time) {
        partedAt = OptionalLong.of(time);
    }

    /** It is empty if the log that was read passes through that trail, or has expired beyond it. */
    static OptionalLong partingOf(SealDigestHistory other, VoteReply.LogRead read) {
        if (read.found().contains(other.newest()) || other.newest().sealedBefore() < read.knownFrom()) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(other.sealDigests().stream()
                .filter(read.found()::contains)
                .mapToLong(SealDigest::sealedBefore)
                .max()
                .orElse(0));
    }

    byte[] encode() {
        var out = new ByteWriter().fixed(lossEpoch).flag(partedAt.isPresent());
        partedAt.ifPresent(out::signed);
        return out.bytes(ControlMessageCodec.encode(digestHistory)).toArray();
    }

    static SealDigestTracker decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        var log = new SealDigestTracker(in.fixed());
        log.partedAt = in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty();
        log.digestHistory = ControlMessageCodec.decodeTrail(in.bytes());
        return log;
    }
}
