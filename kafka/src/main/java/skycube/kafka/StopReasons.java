package skycube.kafka;

import org.apache.kafka.common.TopicPartition;

/** What a member tells its operator when it cannot know which records are saved. */
final class StopReasons {
    private static final String AFTER_LOSS =
            "Go on under a new --group, as docs/kafka.md says under \"When Kafka has lost records\"";

    private StopReasons() {}

    static String batchAtOtherSite(String site, String other) {
        return ("--to names the site %s, but the group's last batch went to %s, which may have saved it. Run once more"
                        + " with the nodes of %2$s. If that site is gone, set the group's offsets with Kafka's own tools")
                .formatted(site, other);
    }

    static String columnsUnknown(String producer, long offset) {
        return ("the records of %s from the offset %d have no #Fields record before them, but one may have been deleted or lie"
                        + " too far back. Name their columns in a file for --format, with the lines `like = cloudfront`"
                        + " and `layout = tabs NAME...`")
                .formatted(producer, offset);
    }

    static String recordsLost(TopicPartition partition, String where) {
        return "Kafka has lost records of %s %s, and gives their offsets to others. %s"
                .formatted(partition, where, AFTER_LOSS);
    }

    static String siteIsAhead(String producer, Progress committed) {
        return ("the site has more of %s than the group's offset %d says. So Kafka has lost its newest data, and may give"
                        + " the offsets of saved records to others. %s")
                .formatted(producer, committed.done(), AFTER_LOSS);
    }

    static String lastBatchUnknown(String producer, long end) {
        return ("the group has lost the offset of %s, and the site does not recognise the batch that ended at %d, so it is"
                        + " unknown which of its records were rejected. If the format has changed, run the earlier one once more."
                        + " To go on without knowing, set this partition's offset to %2$d with Kafka's own tools."
                        + " That loses nothing if its last member was stopped with SIGTERM")
                .formatted(producer, end);
    }

    static String batchDiffers(String producer, Progress committed) {
        return ("the site has saved the offsets %d to %d of %s with other contents, so it is unknown which of them it rejected."
                        + " If the format or the release has changed, run the earlier one once more, and stop it with SIGTERM."
                        + " To give those rejected records up, set this partition's offset to %2$d with Kafka's own tools."
                        + " Do that too if the topic is compacted. Otherwise, if nothing has changed, Kafka has lost records. %4$s")
                .formatted(committed.done(), committed.batchEnd(), producer, AFTER_LOSS);
    }
}
