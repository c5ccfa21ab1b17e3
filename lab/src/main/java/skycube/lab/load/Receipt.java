package skycube.lab.load;

import java.util.Collection;
import org.HdrHistogram.Histogram;

/**
 * A saved batch, as its producer saw it.
 *
 * @param fromMillis the records' times run from this to before {@code toMillis}
 * @param dueMillis when its first lines were ready to go, so that waiting behind a backlog counts as latency
 * @param savedMillis when the receipt came
 */
public record Receipt(
        long position,
        long fromMillis,
        long toMillis,
        long dueMillis,
        long savedMillis,
        long sealedBefore,
        long saved,
        long late) {
    public long firstBookedMillis() {
        return Math.max(fromMillis, sealedBefore);
    }

    public long lastBookedMillis() {
        return Math.max(toMillis - 1, sealedBefore);
    }

    /** In milliseconds, from when lines fell due to their receipt. */
    public static Histogram latencies(Collection<Receipt> receipts) {
        var latencies = new Histogram(3);
        receipts.forEach(receipt -> latencies.recordValue(Math.max(0, receipt.savedMillis - receipt.dueMillis)));
        return latencies;
    }
}
