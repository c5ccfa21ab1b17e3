package skycube.site.log.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.SiteLog.Attempt;
import skycube.site.SiteLog.EqualBodies;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Submission;

/**
 * The bodies that producers without a name have had saved lately. The log cannot know whether an equal
 * body is a retry, so it saves none until the node that took it has found that out.
 *
 * <pre>
 * count (digest:8 length copies)*
 * copies = count (attempt:8 atMillis position saved late sealedBefore)*
 * </pre>
 */
final class RecentBodyDigests {
    /** At about 90 bytes of heap and 40 of checkpoint each. Beyond this many, the oldest is forgotten early. */
    static final int MAX_DIGESTS = 200_000;

    /** Only this many copies with one digest are remembered, the newest. */
    static final int MAX_COPIES = 16;

    /** @param attempt the request that is to hand over its receipt */
    private record Copy(long attempt, long atMillis, long position, int saved, int late, long sealedBefore) {
        static Copy read(ByteReader in) {
            return new Copy(
                    in.fixed(),
                    in.varint(),
                    in.varint(),
                    OutcomeCodec.number(in),
                    OutcomeCodec.number(in),
                    in.varint());
        }

        void write(ByteWriter out) {
            out.fixed(attempt).varint(atMillis).varint(position);
            out.varint(saved).varint(late).varint(sealedBefore);
        }
    }

    /** The longest unchanged first. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> byDigest = new Long2ObjectLinkedOpenHashMap<>();

    private final LongSupplier memoryMillis;

    RecentBodyDigests(LongSupplier memoryMillis) {
        this.memoryMillis = memoryMillis;
    }

    /**
     * The answer to a body that is not to be saved now: the receipt of the copy that it repeats, or the copies that its node
     * has yet to ask about. A copy's receipt passes to the retry, so that no second request can claim it too.
     */
    Optional<Outcome> recall(Attempt attempt, Submission submission) {
        List<Copy> copies = copiesOf(attempt.digest(), submission.context().clockMillis());
        for (Copy copy : copies) {
            if (copy.attempt == attempt.repeats() || copy.attempt == attempt.id()) {
                var receipt = new Receipt(
                        copy.position,
                        copy.saved,
                        copy.late,
                        copy.sealedBefore,
                        submission.rejected(),
                        submission.rejectedCount());
                record(attempt, receipt, submission.context().clockMillis());
                return Optional.of(receipt);
            }
        }
        List<Copy> unchecked = copies.stream()
                .filter(copy -> copy.position > attempt.differsThrough())
                .toList();
        return unchecked.isEmpty()
                ? Optional.empty()
                : Optional.of(new EqualBodies(
                        unchecked.stream().map(Copy::attempt).toList(),
                        unchecked.stream().mapToLong(Copy::position).max().orElseThrow()));
    }

    void record(Attempt attempt, Receipt receipt, long clockMillis) {
        var copies = new ArrayList<>(copiesOf(attempt.digest(), clockMillis));
        copies.removeIf(copy -> copy.position == receipt.position());
        copies.add(new Copy(
                attempt.id(),
                clockMillis,
                receipt.position(),
                receipt.saved(),
                receipt.late(),
                receipt.sealedBefore()));
        var out = new ByteWriter();
        out.list(copies.subList(Math.max(0, copies.size() - MAX_COPIES), copies.size()), copy -> copy.write(out));
        byDigest.putAndMoveToLast(attempt.digest(), out.toArray());
        forgetOld(clockMillis);
    }

    void forgetOld(long clockMillis) {
        while (byDigest.size() > MAX_DIGESTS
                || (!byDigest.isEmpty()
                        && copiesOf(byDigest.firstLongKey(), clockMillis).isEmpty())) {
            byDigest.removeFirst();
        }
    }

    void write(ByteWriter out) {
        out.list(
                byDigest.long2ObjectEntrySet(),
                entry -> out.fixed(entry.getLongKey()).bytes(entry.getValue()));
    }

    void read(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            long digest = in.fixed();
            byDigest.put(digest, in.bytes());
            var _ = copiesOf(digest, 0); // Damage must show now, and not when a later entry is applied.
        }
    }

    private List<Copy> copiesOf(long digest, long clockMillis) {
        if (!(byDigest.get(digest) instanceof byte[] bytes)) {
            return List.of();
        }
        var in = new ByteReader(bytes);
        return in.list(() -> Copy.read(in)).stream()
                .filter(copy -> clockMillis - copy.atMillis <= memoryMillis.getAsLong())
                .toList();
    }
}
