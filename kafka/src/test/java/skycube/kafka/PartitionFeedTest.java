package skycube.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.formats.LineFormat;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.RetryingSender;

/** The record at each offset has a time of as many milliseconds after {@link #FIRST_MILLIS}. */
@Timeout(60)
class PartitionFeedTest {
    private static final long FIRST_MILLIS = 1_799_000_000_000L;

    private final List<Batch> sent = new ArrayList<>();
    private RetryingSender.Reply reply = new RetryingSender.Reply(200, "{\"rejected_count\":0}", 0);

    @Test
    void aBatchIsSentOnlyOnceItsEndIsCommitted() throws InterruptedException {
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        fetch(feed, 0, 3);
        feed.cutBatch(Long.MAX_VALUE, true);

        feed.send();
        Thread.sleep(50);
        assertThat(feed.settle()).isEmpty();

        assertThat(commitAndSend(feed).sequence()).isEqualTo(3);
    }

    @Test
    void aPredecessorsBatchIsSentAgainWithNeitherFewerNorMoreRecords() throws InterruptedException {
        PartitionFeed feed = resumed(new Progress(10, 14, "fra"));
        fetch(feed, 10, 12);
        feed.send();
        assertThat(feed.wantsRecords(1)).isTrue();
        fetch(feed, 12, 20);
        feed.cutBatch(Long.MAX_VALUE, true);

        Batch batch = commitAndSend(feed);

        assertThat(batch.sequence()).isEqualTo(14);
        assertThat(new String(Zstd.decompress(batch.body()), UTF_8)).hasLineCount(4);
    }

    @Test
    void theLeaseFollowsABacklogAndReachesTheClockOnlyAtThePartitionsEnd() throws InterruptedException {
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        feed.onEnd(100, FIRST_MILLIS + 60_000);

        fetch(feed, 0, 99);
        feed.cutBatch(Long.MAX_VALUE, true);
        assertThat(commitAndSend(feed).sentThroughMillis().orElseThrow())
                .isBetween(FIRST_MILLIS + 50, FIRST_MILLIS + 99);

        fetch(feed, 99, 100);
        feed.cutBatch(Long.MAX_VALUE, true);
        assertThat(commitAndSend(feed).sentThroughMillis()).hasValue(FIRST_MILLIS + 60_000);
    }

    @Test
    void aBatchThatARetiredSiteTurnsAwayIsFreeToGoToAnother() throws InterruptedException {
        PartitionFeed feed = resumed(new Progress(0, 3, "fra"));
        fetch(feed, 0, 3);
        reply = new RetryingSender.Reply(503, "{\"out_of_service\":\"retired\"}", 0);

        commitAndSend(feed);

        assertThat(feed.progress()).isEqualTo(Progress.at(0, "fra"));
    }

    private PartitionFeed resumed(Progress committed) throws InterruptedException {
        RetryingSender.Destination site = batch -> {
            sent.add(batch);
            return reply;
        };
        var sender = new PartitionSender("edge-0", "fra", LineFormat.JSON, new RetryingSender(List.of(site), _ -> {}));
        var feed = new PartitionFeed(sender, committed, _ -> {});
        awaitOutcome(feed);
        return feed;
    }

    private Batch commitAndSend(PartitionFeed feed) throws InterruptedException {
        feed.onCommitted();
        feed.send();
        awaitOutcome(feed);
        return sent.getLast();
    }

    private static void awaitOutcome(PartitionFeed feed) throws InterruptedException {
        while (feed.settle().isEmpty()) {
            Thread.sleep(1);
        }
    }

    private static void fetch(PartitionFeed feed, long from, long to) {
        feed.onFetched(
                LongStream.range(from, to).mapToObj(PartitionFeedTest::recordAt).toList(), to);
    }

    private static ConsumerRecord<byte[], byte[]> recordAt(long offset) {
        return new ConsumerRecord<>(
                "edge", 0, offset, null, ("{\"ts\":" + (FIRST_MILLIS + offset) + "}").getBytes(UTF_8));
    }
}
