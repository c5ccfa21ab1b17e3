package skycube.site.log.state;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Sender;

/** Each named producer's newest batch and its receipt, which is what makes a retry save nothing new. */
final class Producers {
    /** The promised seven days, and one more because sealed time, which counts here, may lag. */
    static final long MEMORY_MILLIS = Duration.ofDays(8).toMillis();

    /** About 130,000 producers. To forget one early would break a promise, so at this bound batches are refused. */
    static final long MAX_HEAP_BYTES = 32 << 20;

    private static final int OVERHEAD_BYTES = 200;

    private record Newest(Sender sender, long sealedBefore, byte[] receipt) {
        long heapBytes() {
            return OVERHEAD_BYTES + 2L * sender.producer().length() + receipt.length;
        }
    }

    /** The longest silent first. */
    private final LinkedHashMap<String, Newest> byName = new LinkedHashMap<>();

    private long heapBytes;

    /** The answer to a batch that is not news: its receipt again, or a conflict. */
    Optional<Outcome> recall(Sender sender) {
        Newest newest = byName.get(sender.producer());
        if (newest == null || sender.sequence() > newest.sender().sequence()) {
            return Optional.empty();
        }
        return Optional.of(
                sender.equals(newest.sender())
                        ? Outcomes.decode(newest.receipt())
                        : new Conflict(newest.sender().sequence()));
    }

    /** Returns false, and changes nothing, if there is no room. */
    boolean tryRecord(Sender sender, Receipt receipt) {
        var newest = new Newest(sender, receipt.sealedBefore(), Outcomes.encode(receipt));
        Newest replaced = byName.get(sender.producer());
        long after = heapBytes + newest.heapBytes() - (replaced == null ? 0 : replaced.heapBytes());
        if (after > MAX_HEAP_BYTES) {
            return false;
        }
        byName.putLast(sender.producer(), newest);
        heapBytes = after;
        return true;
    }

    void forgetSilent(long sealedBefore) {
        while (!byName.isEmpty() && byName.firstEntry().getValue().sealedBefore() < sealedBefore - MEMORY_MILLIS) {
            heapBytes -= byName.pollFirstEntry().getValue().heapBytes();
        }
    }

    void write(ByteWriter out) {
        out.list(byName.values(), newest -> {
            write(newest.sender(), out);
            out.varint(newest.sealedBefore()).bytes(newest.receipt());
        });
    }

    void read(ByteReader in) {
        for (Newest newest : in.list(() -> new Newest(readSender(in), in.varint(), in.bytes()))) {
            byName.put(newest.sender().producer(), newest);
            heapBytes += newest.heapBytes();
        }
    }

    static void write(Sender sender, ByteWriter out) {
        out.text(sender.producer()).varint(sender.sequence()).fixed(sender.bodyHash());
    }

    static Sender readSender(ByteReader in) {
        return new Sender(in.text(), in.varint(), in.fixed());
    }
}
