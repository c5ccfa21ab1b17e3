package skycube.app.ship;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.site.SiteLog.Sender;

/**
 * Has the site remember how each file begins whose lines it is sent. A shipper with a new state asks for those marks, so
 * it notices lines that were sent before, under whatever path and from whatever machine.
 */
final class SiteMarks {
    /** A site forgets a mark after eight days, so that of a file which is still read is set again. */
    private static final long RENEWAL_NANOS = Duration.ofHours(12).toNanos();

    private static final byte[] NO_RECORDS = Zstd.compress(new byte[] {'\n'});

    private final Courier courier;
    /** When each text was last marked. */
    private final Map<FileProgress, Long> markedAtNanos = new HashMap<>();

    SiteMarks(Courier courier) {
        this.courier = courier;
    }

    /** Every mark that a shipper may have set for this file, depending on how long the file was then. */
    static List<Long> possibleFor(LogFile file, LineFormat format) throws IOException {
        try (Content content = file.content()) {
            var text = new FileProgress(0, List.of(), 0);
            byte[] lines = UnsentLines.wholeLines(content.read(0, UnsentLines.BATCH_BYTES));
            if (lines.length > 0) {
                text.add(0, lines, format);
            }
            return text.openingHashes();
        }
    }

    /** Whether the text's mark must be set before its next lines are sent. The caller then sees to that. */
    boolean takeDue(FileProgress text, long nowNanos) {
        markedAtNanos.values().removeIf(markedAt -> nowNanos - markedAt > RENEWAL_NANOS);
        return !text.openingHashes().isEmpty() && markedAtNanos.putIfAbsent(text, nowNanos) == null;
    }

    /** Sets the marks of the batch at its site, or returns the other site that answered. */
    Optional<Courier.OtherSite> set(ShipperCheckpoint batch) throws InterruptedException {
        for (long mark : batch.marksToSet()) {
            Optional<Courier.OtherSite> other = courier.deliver(request(mark, 1, batch.site()));
            if (other.isPresent()) {
                return other;
            }
        }
        return Optional.empty();
    }

    /** Those of the marks that the site has, whichever site answers. */
    List<Long> known(List<Long> marks) throws InterruptedException {
        var known = new ArrayList<Long>();
        String site = ShipperCheckpoint.NO_SITE;
        for (long mark : marks) {
            try {
                Optional<Courier.OtherSite> other = courier.deliver(request(mark, 0, site));
                while (other.isPresent()) {
                    site = other.get().name();
                    other = courier.deliver(request(mark, 0, site));
                }
            } catch (Courier.SequenceConflict _) {
                known.add(mark);
            }
        }
        return known;
    }

    private static ShipperCheckpoint request(long mark, long sequence, String site) {
        return ShipperCheckpoint.ofOneBatch(
                Sender.MARK_PREFIX + HexFormat.of().toHexDigits(mark), sequence, site, NO_RECORDS);
    }
}
