package skycube.kafka;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far a partition has got. It is stored as the group's offset, with the metadata {@code skycube BATCH_END SITE}. The
 * topic's id, the epoch and each header follow that, each after a tab. Release 0.2.0 stored none of those three. A
 * batch's number of records follows the epoch, after a space.
 *
 * @param done all records before this offset are saved, or are in the topic of rejected records
 * @param batchEnd the records from {@code done} to here are a batch that the site may have saved
 * @param site where they were sent, or {@link #UNREAD} or {@link #SET_BY_HAND}
 * @param epoch the leader epoch of the record before {@code done}, by which a broker tells whether it has lost that record
 * @param headers what {@link PartitionHeaders} knows of the lines before {@code done}
 * @param batchRecords how many records the batch had when it was cut, or 0 if that is not known
 * @param batchFormat a hash of the format that it was read in, if its number of records is known
 */
record Progress(
        long done, long batchEnd, String site, int epoch, List<String> headers, int batchRecords, int batchFormat) {
    /** The group has only been given a place to start. */
    static final String UNREAD = "?";

    /** One of Kafka's own tools has set the offset. */
    static final String SET_BY_HAND = "";

    static final int NO_EPOCH = -1;

    /** A broker takes 4,096 characters of metadata by default. Longer headers are left out, and so searched for at the next start. */
    private static final int MAX_HEADER_CHARS = 3_900;

    private static final Pattern METADATA = Pattern.compile(
            "skycube (\\d{1,18}) ([^\t]+)(?:\t([^\t]+)\t(-?\\d{1,9})(?: (\\d{1,9}) (\\p{XDigit}{1,8}))?(?:\t(.+))?)?",
            Pattern.DOTALL);

    Progress(long done, long batchEnd, String site, int epoch, List<String> headers) {
        this(done, batchEnd, site, epoch, headers, 0, 0);
    }

    /** An offset into an earlier topic of the same name counts as none. */
    static Progress of(@Nullable OffsetAndMetadata stored, String topicId) {
        if (stored == null) {
            return at(0, UNREAD);
        }
        Matcher words = METADATA.matcher(stored.metadata());
        if (!words.matches()) {
            return at(stored.offset(), SET_BY_HAND);
        }
        if (words.group(3) instanceof String id && !id.equals(topicId)) {
            return at(0, UNREAD);
        }
        return new Progress(
                stored.offset(),
                Long.parseLong(words.group(1)),
                words.group(2),
                words.group(4) instanceof String epoch ? Integer.parseInt(epoch) : NO_EPOCH,
                words.group(7) instanceof String headers ? List.of(headers.split("\t", -1)) : List.of(),
                words.group(5) instanceof String count ? Integer.parseInt(count) : 0,
                words.group(6) instanceof String hash ? Integer.parseUnsignedInt(hash, 16) : 0);
    }

    static Progress at(long offset, String site) {
        return new Progress(offset, offset, site, NO_EPOCH, List.of());
    }

    OffsetAndMetadata toOffset(String topicId) {
        var metadata = new StringBuilder("skycube " + batchEnd + " " + site);
        if (isFromMember()) {
            metadata.append('\t')
                    .append(topicId)
                    .append('\t')
                    .append(epoch)
                    .append(batchRecords > 0 ? " " + batchRecords + " " + Integer.toHexString(batchFormat) : "");
            String all = String.join("\t", headers);
            if (!all.isEmpty() && all.length() <= MAX_HEADER_CHARS) {
                metadata.append('\t').append(all);
            }
        }
        return new OffsetAndMetadata(done, metadata.toString());
    }

    /** Where to fetch from. */
    OffsetAndMetadata position() {
        return new OffsetAndMetadata(done, Optional.of(epoch).filter(known -> known != NO_EPOCH), "");
    }

    boolean isFromMember() {
        return !site.equals(UNREAD) && !site.equals(SET_BY_HAND);
    }

    boolean hasBatch() {
        return batchEnd > done;
    }

    Progress withBatchTo(long end) {
        return withBatchTo(end, 0, 0);
    }

    Progress withBatchTo(long end, int records, int format) {
        return new Progress(done, end, site, epoch, headers, records, format);
    }

    Progress withSite(String other) {
        return new Progress(done, batchEnd, other, epoch, headers, batchRecords, batchFormat);
    }

    Progress withHeaders(List<String> others) {
        return new Progress(done, batchEnd, site, epoch, others, batchRecords, batchFormat);
    }
}
