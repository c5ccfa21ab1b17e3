package skycube.shipper.delivery;

import com.github.luben.zstd.Zstd;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.cube.Digest;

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

    /** A request with this number or a higher one sets a mark, and is a conflict if a request with another number has set it. */
    private static final long FIRST_CLAIMANT = 3;

    private static final byte[] NO_RECORDS = Zstd.compress(new byte[] {'\n'});

    private final RetryingSender sender;

    /** The site lacked these marks when it was asked, or was not asked for them. */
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

    /** Has those marks claimed before their lines are sent, although the site was not asked for them. */
    public void addUnclaimed(List<Long> marks) {
        unclaimed.addAll(marks);
    }

    /**
     * Sets the marks that are unclaimed, and returns those that another shipper has set. All shippers claim in one order and stop at a loss,
     * so that two do not each win a part and both give up.
     */
    public List<Long> claim(List<Long> marks, String producer) throws InterruptedException {
        long claimant = FIRST_CLAIMANT + (Digest.of(producer) >>> 12);
        var left = new TreeSet<>(marks);
        left.retainAll(unclaimed);
        var unanswered = new HashSet<Long>();
        var lost = new TreeSet<Long>();
        BiConsumer<Long, RetryingSender.Reply> onReply = (mark, reply) -> {
            if (reply.mayPass()) {
                unanswered.add(mark);
            } else if (reply.status() == 421 && reply.json().has("site")) {
                askedSite = reply.json().path("site").asText();
            } else {
                // A site that does not know who has set the mark may have taken an earlier try.
                boolean mayBeOwn = unanswered.contains(mark)
                        && reply.json().path("newest_sequence").asLong() < FIRST_CLAIMANT;
                if (reply.status() == 409 && !mayBeOwn) {
                    lost.add(mark);
                }
                left.remove(mark);
                unclaimed.remove(mark);
            }
        };
        while (!left.isEmpty() && lost.isEmpty()) {
            long first = left.first();
            RetryingSender.Answer answer = sender.postUntilAnswered(request(first, claimant, askedSite));
            if (answer.failures() > 0) {
                unanswered.add(first);
            }
            onReply.accept(first, answer.reply());
            if (lost.isEmpty() && !left.contains(first)) {
                tryTogether(left, claimant, askedSite).forEach(onReply);
            }
        }
        return List.copyOf(lost);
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
