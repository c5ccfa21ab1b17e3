package skycube.kafka;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * How far a partition has got. It is stored as the group's offset, with the metadata {@code skycube BATCH_END SITE}.
 *
 * @param done all records before this offset are saved, or are in the topic of rejected records
 * @param batchEnd the records from {@code done} to here are a batch that the site may have saved
 * @param site where they were sent; {@link #UNREAD} if the group has only been given a place to start
 */
record Progress(long done, long batchEnd, String site) {
    static final String UNREAD = "?";

    private static final Pattern METADATA = Pattern.compile("skycube (\\d{1,18}) (.+)");

    /** Kafka's own tools set an offset without metadata. */
    static Progress of(OffsetAndMetadata stored, String presentSite) {
        Matcher words = METADATA.matcher(stored.metadata());
        return words.matches()
                ? new Progress(stored.offset(), Long.parseLong(words.group(1)), words.group(2))
                : at(stored.offset(), presentSite);
    }

    static Progress at(long offset, String site) {
        return new Progress(offset, offset, site);
    }

    OffsetAndMetadata toOffset() {
        return new OffsetAndMetadata(done, "skycube " + batchEnd + " " + site);
    }

    boolean hasBatch() {
        return batchEnd > done;
    }

    Progress withBatchTo(long end) {
        return new Progress(done, end, site);
    }

    /**
     * Where to go on. The site knows better than a group whose offsets were deleted or set back.
     *
     * @param savedTo the end of the newest batch that the site has
     */
    Progress resumedAt(String presentSite, OptionalLong savedTo) {
        long saved = savedTo.orElse(batchEnd);
        return saved != batchEnd && (saved > done || site.equals(UNREAD))
                ? at(saved, presentSite)
                : new Progress(done, batchEnd, presentSite);
    }
}
