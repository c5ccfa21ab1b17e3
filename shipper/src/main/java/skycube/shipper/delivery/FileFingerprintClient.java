package skycube.shipper.delivery;

import com.github.luben.zstd.Zstd;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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

    /** The number of a request that sets a mark, and says whether it was set before. */
    private static final long ASK_AND_SET = 2;

    private static final byte[] NO_RECORDS = Zstd.compress(new byte[] {'\n'});

    private final RetryingSender sender;

    /** The site lacked these marks when it was asked. */
    private final Set<Long> unclaimed = new TreeSet<>();

    private String askedSite = Batch.NO_SITE;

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
        marks.forEach(unclaimed::remove);
        var left = new LinkedHashSet<>(marks);
        while (!left.isEmpty()) {
            if (sender.deliver(request(left.removeFirst(), 1, site)) instanceof BatchVerdict.OtherSite other) {
                return Optional.of(other);
            }
            tryTogether(left, 1, site).forEach((mark, reply) -> {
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
            tryTogether(left, 0, site).forEach((mark, reply) -> {
                if (reply.hasReceipt() || reply.status() == 409) {
                    isKnown.put(mark, !reply.hasReceipt());
                    left.remove(mark);
                }
            });
        }
        askedSite = site;
        isKnown.keySet().stream()
                .filter(mark -> !isKnown.getOrDefault(mark, true))
                .forEach(unclaimed::add);
        return isKnown;
    }

    public Set<Long> unclaimed() {
        return Collections.unmodifiableSet(unclaimed);
    }

    public boolean needsClaim(List<Long> marks) {
        return marks.stream().anyMatch(unclaimed::contains);
    }

    /**
     * Sets the marks that the site lacked when it was asked, and returns those that another shipper has set since. A repeated
     * request would meet its own mark, so each gets one try. If that fails, {@link #set} sees to the mark.
     * All shippers claim in one order and stop at a loss, so that two do not each win a part and both give up.
     */
    public List<Long> claim(List<Long> marks) throws InterruptedException {
        String site = askedSite;
        var left = new TreeSet<>(marks);
        left.retainAll(unclaimed);
        var replies = new HashMap<Long, RetryingSender.Reply>();
        while (!left.isEmpty() && replies.values().stream().noneMatch(reply -> reply.status() == 409)) {
            long first = left.removeFirst();
            RetryingSender.Reply toFirst = sender.tryPost(request(first, ASK_AND_SET, site));
            replies.put(first, toFirst);
            if (toFirst.status() != 409) {
                replies.putAll(tryTogether(left, ASK_AND_SET, site));
            }
            left.removeAll(replies.keySet());
        }
        unclaimed.removeAll(replies.keySet());
        replies.values().removeIf(reply -> reply.status() != 409);
        return replies.keySet().stream().sorted().toList();
    }

    /** Each request waits for a commit of the site's log, so thousands of them would take minutes one by one. */
    private Map<Long, RetryingSender.Reply> tryTogether(Collection<Long> marks, long sequence, String site)
            throws InterruptedException {
        List<Long> some = marks.stream().limit(together).toList();
        List<RetryingSender.Reply> replies = sender.tryTogether(
                some.stream().map(mark -> request(mark, sequence, site)).toList());
        if (replies.stream().anyMatch(RetryingSender.Reply::mayPass)) {
            together = Math.ceilDiv(together, 2);
        } else if (replies.size() == together) {
            together = Math.min(MOST_TOGETHER, 2 * together);
        }
        return IntStream.range(0, replies.size()).boxed().collect(Collectors.toMap(some::get, replies::get));
    }

    private static Batch request(long mark, long sequence, String site) {
        return new Batch(PREFIX + HexFormat.of().toHexDigits(mark), sequence, site, NO_RECORDS);
    }
}
