package skycube.shipper.delivery;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.Zstd;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Has the site remember a fingerprint of the start of each file whose lines it is sent. A shipper with a new state asks
 * for those, and so notices lines that were sent before, under any path and from any machine.
 */
public final class FileFingerprintClient {
    /** A site takes a producer whose name begins like this for a mark. */
    public static final String PREFIX = "skycube-mark:";

    /** A node counts half a megabyte for each request under way. */
    private static final int MOST_TOGETHER = 64;

    /** The caller notes the answers after this many, so that a restart does not begin anew. */
    private static final int ROUNDS_OF_ASKING = 16;

    private static final byte[] NO_RECORDS = Zstd.compress(new byte[] {'\n'});

    private final RetryingSender sender;

    /** The site lacked these marks when it was asked. */
    private final Set<Long> unclaimed = new HashSet<>();

    /** Blank lines in a pattern of this process's own. The site refuses a second body under one name and number. */
    private final byte[] claimBody = Zstd.compress((Long.toBinaryString(new SecureRandom().nextLong()) + "1")
            .replace('0', ' ')
            .replace('1', '\n')
            .getBytes(US_ASCII));

    /**
     * It doubles while all are answered, and otherwise halves. On a thin way, too many handshakes at once would all
     * time out.
     */
    private int together = 4;

    public FileFingerprintClient(RetryingSender sender) {
        this.sender = sender;
    }

    /** Sets the marks at that site, or returns the other site that answered. */
    public Optional<BatchVerdict> set(List<Long> marks, String site) throws InterruptedException {
        var left = new LinkedHashSet<>(marks);
        while (!left.isEmpty()) {
            if (sender.deliver(request(left.removeFirst(), 1, site)) instanceof BatchVerdict.OtherSite other) {
                return Optional.of(other);
            }
            tryTogether(left, mark -> request(mark, 1, site)).forEach((mark, reply) -> {
                if (reply.hasReceipt()) {
                    left.remove(mark);
                }
            });
        }
        return Optional.empty();
    }

    /** As {@link #set}, at whichever site answers. */
    public Optional<BatchVerdict> setAtAnySite(List<Long> marks) throws InterruptedException {
        return set(marks, sender.siteName());
    }

    /** Says for some of the marks, and at least one, whether the site has them, whichever site answers. */
    public Map<Long, Boolean> askForSome(Collection<Long> marks) throws InterruptedException {
        var isKnown = new HashMap<Long, Boolean>();
        var left = new LinkedHashSet<>(marks);
        String site = Batch.NO_SITE;
        for (int round = 0; round < ROUNDS_OF_ASKING && !left.isEmpty(); round++) {
            long first = left.removeFirst();
            try {
                while (sender.deliver(request(first, 0, site)) instanceof BatchVerdict.OtherSite other) {
                    site = other.name();
                }
                isKnown.put(first, false);
            } catch (RetryingSender.SequenceConflict _) {
                isKnown.put(first, true);
            }
            String asked = site;
            tryTogether(left, mark -> request(mark, 0, asked)).forEach((mark, reply) -> {
                if (reply.hasReceipt() || reply.status() == 409) {
                    isKnown.put(mark, !reply.hasReceipt());
                    left.remove(mark);
                }
            });
        }
        isKnown.keySet().stream()
                .filter(mark -> !isKnown.getOrDefault(mark, true))
                .forEach(unclaimed::add);
        return isKnown;
    }

    public boolean needsClaim(List<Long> marks) {
        return marks.stream().anyMatch(unclaimed::contains);
    }

    /** Returns those of the marks that another shipper has claimed since the site was asked. The site then has them. */
    public List<Long> claim(List<Long> marks) throws InterruptedException {
        String site = sender.siteName();
        LongFunction<Batch> claim = mark -> new Batch(nameOf(~mark), 1, site, claimBody);
        var left = new LinkedHashSet<>(marks);
        left.retainAll(unclaimed);
        var lost = new ArrayList<Long>();
        while (!left.isEmpty()) {
            long first = left.removeFirst();
            try {
                sender.deliver(claim.apply(first));
            } catch (RetryingSender.SequenceConflict _) {
                lost.add(first);
            }
            tryTogether(left, claim).forEach((mark, reply) -> {
                if (reply.hasReceipt()) {
                    left.remove(mark);
                }
            });
        }
        var _ = set(lost, site);
        marks.forEach(unclaimed::remove);
        return lost;
    }

    /** Each request waits for a commit of the site's log, so thousands of them would take minutes one by one. */
    private Map<Long, RetryingSender.Reply> tryTogether(Collection<Long> marks, LongFunction<Batch> requests)
            throws InterruptedException {
        List<Long> some = marks.stream().limit(together).toList();
        List<RetryingSender.Reply> replies =
                sender.tryTogether(some.stream().map(requests::apply).toList());
        if (replies.stream().anyMatch(RetryingSender.Reply::mayPass)) {
            together = Math.ceilDiv(together, 2);
        } else if (replies.size() == together) {
            together = Math.min(MOST_TOGETHER, 2 * together);
        }
        return IntStream.range(0, replies.size()).boxed().collect(Collectors.toMap(some::get, replies::get));
    }

    private static Batch request(long mark, long sequence, String site) {
        return new Batch(nameOf(mark), sequence, site, NO_RECORDS);
    }

    private static String nameOf(long mark) {
        return PREFIX + HexFormat.of().toHexDigits(mark);
    }
}
