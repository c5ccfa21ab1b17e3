package skycube.app.ship;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.site.SiteLog.Sender;

/**
 * Has the site remember how each file begins whose lines it is sent. A shipper with a new state asks for those marks, so
 * it notices lines that were sent before, under whatever path and from whatever machine.
 */
final class SiteMarks {
    /** A site forgets a mark after eight days, so that of a file which is still read is set again. */
    private static final long RENEWAL_NANOS = Duration.ofHours(12).toNanos();

    /** Those eight days, and two by which a shipper may have been behind. */
    private static final long FORGOTTEN_MILLIS = Duration.ofDays(10).toMillis();

    /** A node counts half a megabyte for each request under way. */
    private static final int MOST_TOGETHER = 64;

    /** The caller notes the answers after this many, so that a restart does not begin anew. */
    private static final int ROUNDS_OF_ASKING = 16;

    private static final byte[] NO_RECORDS = Zstd.compress(new byte[] {'\n'});

    private final Courier courier;
    /** When each text was last marked. */
    private final Map<FileProgress, Long> markedAtNanos = new HashMap<>();

    /** It doubles while all are answered, and otherwise halves. On a thin way, too many handshakes at once would all time out. */
    private int together = 4;

    SiteMarks(Courier courier) {
        this.courier = courier;
    }

    /** Not for a rotated file that is so old that the site has forgotten its mark, and would reject its lines. */
    static boolean isWorthAskingFor(ListedFile file) {
        return file.role() != ListedFile.Role.ROTATED
                || file.listedMillis() - file.modified().toMillis() < FORGOTTEN_MILLIS;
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
        var left = new LinkedHashSet<>(batch.marksToSet());
        while (!left.isEmpty()) {
            Optional<Courier.OtherSite> other = courier.deliver(request(left.removeFirst(), 1, batch.site()));
            if (other.isPresent()) {
                return other;
            }
            tryTogether(left, 1, batch.site()).forEach((mark, reply) -> {
                if (reply.hasReceipt()) {
                    left.remove(mark);
                }
            });
        }
        return Optional.empty();
    }

    /** Says for some of the marks, and at least one, whether the site has them, whichever site answers. */
    Map<Long, Boolean> askForSome(Collection<Long> marks) throws InterruptedException {
        var isKnown = new HashMap<Long, Boolean>();
        var left = new LinkedHashSet<>(marks);
        String site = ShipperCheckpoint.NO_SITE;
        for (int round = 0; round < ROUNDS_OF_ASKING && !left.isEmpty(); round++) {
            long first = left.removeFirst();
            try {
                while (courier.deliver(request(first, 0, site)).orElse(null) instanceof Courier.OtherSite other) {
                    site = other.name();
                }
                isKnown.put(first, false);
            } catch (Courier.SequenceConflict _) {
                isKnown.put(first, true);
            }
            tryTogether(left, 0, site).forEach((mark, reply) -> {
                if (reply.hasReceipt() || reply.status() == 409) {
                    isKnown.put(mark, !reply.hasReceipt());
                    left.remove(mark);
                }
            });
        }
        return isKnown;
    }

    /** Each request waits for a commit of the site's log, so thousands of them would take minutes one by one. */
    private Map<Long, Courier.Reply> tryTogether(Collection<Long> marks, long sequence, String site)
            throws InterruptedException {
        List<Long> some = marks.stream().limit(together).toList();
        List<Courier.Reply> replies = courier.tryTogether(
                some.stream().map(mark -> request(mark, sequence, site)).toList());
        if (replies.stream().anyMatch(Courier.Reply::mayPass)) {
            together = Math.ceilDiv(together, 2);
        } else if (replies.size() == together) {
            together = Math.min(MOST_TOGETHER, 2 * together);
        }
        return IntStream.range(0, replies.size()).boxed().collect(Collectors.toMap(some::get, replies::get));
    }

    private static ShipperCheckpoint request(long mark, long sequence, String site) {
        return ShipperCheckpoint.ofOneBatch(
                Sender.MARK_PREFIX + HexFormat.of().toHexDigits(mark), sequence, site, NO_RECORDS);
    }
}
