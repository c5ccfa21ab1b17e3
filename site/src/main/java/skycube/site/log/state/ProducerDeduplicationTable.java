package skycube.site.log.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Sender;

/**
 * Each named producer's newest batch and its receipt, which is what makes a retry save nothing new. Every producer takes
 * about the same room, whatever its name and its bad lines: it is known by a 64-bit digest of its name, and the lists
 * of bad lines are kept apart, in {@link RecentRejections}.
 *
 * <pre>
 * count (nameDigest:8 length newest)* RecentRejections
 * newest = sequence bodyHash:8 position saved late sealedBefore rejectedCount context     see {@link OutcomeCodec}
 * </pre>
 */
final class ProducerDeduplicationTable {
    /** The promised seven days, and one more to spare. */
    static final long MEMORY_MILLIS = Duration.ofDays(8).toMillis();

    /**
     * A name takes about 100 bytes of heap and 40 in a checkpoint, so this many take 50 MB and 20 MB. Forgetting one
     * early could save a retry twice, so new names are refused at this limit.
     */
    static final int MAX_NAMES = 500_000;

    /** @param receipt without its list of bad lines */
    private record Newest(long sequence, long bodyHash, Receipt receipt, ParseContext context) {
        static Newest decode(byte[] bytes) {
            var in = new ByteReader(bytes);
            return new Newest(
                    in.varint(),
                    in.fixed(),
                    new Receipt(
                            in.varint(),
                            OutcomeCodec.number(in),
                            OutcomeCodec.number(in),
                            in.varint(),
                            List.of(),
                            OutcomeCodec.number(in)),
                    OutcomeCodec.readContext(in));
        }

        byte[] encode() {
            var out = new ByteWriter().varint(sequence).fixed(bodyHash);
            out.varint(receipt.position()).varint(receipt.saved()).varint(receipt.late());
            out.varint(receipt.sealedBefore()).varint(receipt.rejectedCount());
            OutcomeCodec.writeContext(context, out);
            return out.toArray();
        }

        /** The sealed time alone would be days too early for a batch that comes just after a long outage. */
        long savedAtMillis() {
            return Math.max(receipt.sealedBefore(), context.clockMillis());
        }
    }

    /** Ordered by when each producer last sent, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> byName = new Long2ObjectLinkedOpenHashMap<>();

    private final RecentRejections rejections = new RecentRejections();

    int count() {
        return byName.size();
    }

    /** The outcome of a batch whose number was seen before: its receipt again, or a conflict. Empty for a new batch. */
    Optional<Outcome> recall(Sender sender) {
        long name = Digest.of(sender.producer());
        return Optional.ofNullable(byName.get(name))
                .map(Newest::decode)
                .filter(newest -> sender.sequence() <= newest.sequence())
                .map(newest -> {
                    if (sender.sequence() < newest.sequence()) {
                        return new Conflict(newest.sequence());
                    }
                    return sender.bodyHash() == newest.bodyHash()
                            ? receiptAgain(name, newest)
                            : new Conflict(newest.sequence(), newest.receipt().withoutRejected(newest.context()));
                });
    }

    /** Returns false, and changes nothing, if the name is new and there is no room for it. */
    boolean tryRecord(Sender sender, Receipt receipt, ParseContext context) {
        long name = Digest.of(sender.producer());
        if (byName.size() >= MAX_NAMES && !byName.containsKey(name)) {
            return false;
        }
        var newest = new Newest(sender.sequence(), sender.bodyHash(), receipt.withRejected(List.of()), context);
        byName.putAndMoveToLast(name, newest.encode());
        rejections.put(name, receipt.rejected());
        return true;
    }

    void forgetSilent(long sealedBefore) {
        while (!byName.isEmpty()
                && Newest.decode(byName.get(byName.firstLongKey())).savedAtMillis() < sealedBefore - MEMORY_MILLIS) {
            rejections.remove(byName.firstLongKey());
            byName.removeFirst();
        }
    }

    void write(ByteWriter out) {
        out.list(
                byName.long2ObjectEntrySet(),
                entry -> out.fixed(entry.getLongKey()).bytes(entry.getValue()));
        rejections.write(out);
    }

    void read(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            long name = in.fixed();
            byte[] newest = in.bytes();
            var _ = Newest.decode(newest); // Damage must show now, and not when a later entry is applied.
            byName.put(name, newest);
        }
        rejections.read(in);
    }

    /** Reads a checkpoint of version 4 or 5, which has each name and receipt in full. */
    void readWholeReceipts(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            Sender sender = readSender(in);
            var nearest = new ParseContext(in.varint(), 0); // The sealed time stands in for the clock.
            tryRecord(sender, (Receipt) OutcomeCodec.decode(in.bytes()), nearest);
        }
    }

    static void write(Sender sender, ByteWriter out) {
        out.text(sender.producer()).varint(sender.sequence()).fixed(sender.bodyHash());
    }

    static Sender readSender(ByteReader in) {
        return new Sender(in.text(), in.varint(), in.fixed());
    }

    private Receipt receiptAgain(long name, Newest newest) {
        Receipt receipt = newest.receipt();
        return receipt.rejectedCount() == 0
                ? receipt
                : rejections
                        .get(name)
                        .filter(_ -> receipt.rejectedCount() <= SiteLog.Rejection.MAX_LISTED)
                        .map(receipt::withRejected)
                        .orElseGet(() -> receipt.withoutRejected(newest.context()));
    }
}
