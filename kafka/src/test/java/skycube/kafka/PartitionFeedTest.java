package skycube.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.FormatResolver;
import skycube.formats.LineFormat;
import skycube.formats.StockFormats;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.LeaseTime;
import skycube.shipper.delivery.RetryingSender;
import skycube.testing.KnownBug;

/** The record at each offset has a time of as many milliseconds after {@link #FIRST_MILLIS}. */
@Timeout(60)
class PartitionFeedTest {
    private static final long FIRST_MILLIS = 1_699_000_000_000L;
    private static final RetryingSender.Reply RECEIPT = new RetryingSender.Reply(200, "{\"rejected_count\":0}", 0);
    private static final RetryingSender.Reply REJECTION =
            new RetryingSender.Reply(400, "{\"rejected_count\":1,\"rejected_lines\":[[1,1]]}", 0);

    private static final String USUAL_CLOUDFRONT_LINE =
            "2023-11-04\t17:00:00\t-\t9\t-\tGET\t-\t/x\t200" + "\t-".repeat(24);

    private final List<Batch> sent = new ArrayList<>();
    private final List<ConsumerRecord<byte[], byte[]>> earlierRecords = new ArrayList<>();
    private RetryingSender.Reply reply = RECEIPT;
    private final Map<String, Long> leases = new HashMap<>();
    private boolean rejectsAll;
    private LineFormat format = LineFormat.json();
    private @Nullable LineFormat formatOfLastRelease;
    /** The site refuses any other body under its number. */
    private @Nullable Batch savedBatch;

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
        PartitionFeed feed = resumed(Progress.at(10, "fra").withBatchTo(14));
        fetch(feed, 10, 12);
        feed.send();
        assertThat(feed.awaitsRestOfBatch()).isTrue();
        fetch(feed, 12, 20);
        feed.cutBatch(Long.MAX_VALUE, true);

        Batch batch = commitAndSend(feed);

        assertThat(batch.sequence()).isEqualTo(14);
        assertThat(new String(Zstd.decompress(batch.body()), UTF_8)).hasLineCount(4);
    }

    @Test
    void aSecondLeaseFollowsALongBacklogWhileTheFirstWaitsForThePartitionsEnd() throws InterruptedException {
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        feed.onEnd(100, FIRST_MILLIS + 60_000);

        fetch(feed, 0, 99);
        feed.cutBatch(Long.MAX_VALUE, true);
        assertThat(commitAndSend(feed).sentThroughMillis()).hasValue(LeaseTime.UNKNOWN);
        assertThat(leases).containsEntry("edge-0-backlog", FIRST_MILLIS);

        fetch(feed, 99, 100);
        feed.cutBatch(Long.MAX_VALUE, true);
        assertThat(commitAndSend(feed).sentThroughMillis()).hasValue(FIRST_MILLIS + 60_000);
    }

    @Test
    void aBatchThatARetiredSiteTurnsAwayIsFreeToGoToAnother() throws InterruptedException {
        PartitionFeed feed = resumed(Progress.at(0, "fra").withBatchTo(3));
        fetch(feed, 0, 3);
        reply = new RetryingSender.Reply(503, "{\"out_of_service\":\"retired\"}", 0);

        commitAndSend(feed);

        assertThat(feed.progress()).isEqualTo(Progress.at(0, "fra"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1_000, 3_600_000})
    void aServerWhoseClockIsAheadDoesNotMoveTheLeaseOverTheBacklogOfOthers(long aheadOfNowMillis)
            throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        feed.onEnd(100, nowMillis);

        Batch batch = sendNext(feed, "{\"ts\":" + (nowMillis + aheadOfNowMillis) + "}");

        assertThat(batch.sentThroughMillis().orElseThrow()).isLessThan(nowMillis - 300_000);
    }

    @Test
    void aServerWhoseClockIsAheadDoesNotMoveTheLeaseInABacklogThatIsNearlyOverdue() throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        long oldestUnreadMillis = nowMillis - 12 * 60_000;
        PartitionFeed feed = resumed(Progress.at(0, "fra"));

        Batch batch = sendNext(feed, "{\"ts\":" + (oldestUnreadMillis + 60_000) + "}");

        assertThat(batch.sentThroughMillis().orElseThrow()).as("the lease").isLessThanOrEqualTo(oldestUnreadMillis);
    }

    @Test
    void aSuccessorGivesTheSecondLeaseBackOnceItHasCaughtUp() throws InterruptedException {
        PartitionFeed first = resumed(Progress.at(0, "fra"));
        sendNext(first, "{\"ts\":" + FIRST_MILLIS + "}");
        PartitionFeed second = resumed(first.progress());
        assertThat(leases).containsKey("edge-0-backlog");
        second.onEnd(2, System.currentTimeMillis());

        sendNext(second, "{\"ts\":" + FIRST_MILLIS + "}");

        assertThat(leases).containsOnlyKeys("edge-0");
    }

    @Test
    void anEndThatWasNotedBeforeTheClockWasSetBackMovesNoLease() throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        feed.onEnd(1, nowMillis + 60_000);
        feed.onEnd(2, nowMillis);

        Batch batch = sendNext(feed, "{\"ts\":" + FIRST_MILLIS + "}");

        assertThat(batch.sentThroughMillis()).hasValue(LeaseTime.UNKNOWN);
        assertThat(leases).containsEntry("edge-0-backlog", FIRST_MILLIS);
    }

    @Test
    void aBatchThatWasSavedInAnotherFormatStopsThePartitionsOwnerAndIsNotPassed() throws InterruptedException {
        Progress open = Progress.at(0, "fra").withBatchTo(3);
        PartitionFeed feed = resumed(open);
        fetch(feed, 0, 3);
        reply = new RetryingSender.Reply(409, "{\"newest_sequence\":3}", 0);

        commitAndSend(feed);
        assertThat(feed.obstacle()).as("before Kafka has confirmed the owner").isEmpty();
        assertThat(feed.needsCommit()).isTrue();
        feed.onCommitted();

        assertThat(feed.obstacle()).isPresent();
        assertThat(feed.progress()).isEqualTo(open);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorNamesTheColumnsByAHeaderThatItsPredecessorRead(boolean isSetByHand) throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        PartitionFeed first = resumed(Progress.at(0, "fra"));
        sendNext(first, "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem");
        OffsetAndMetadata stored =
                isSetByHand ? new OffsetAndMetadata(1) : first.progress().toOffset("id");

        Batch batch = sendNext(resumed(Progress.of(stored, "id")), "2023-11-04\t17:00:00\t200\t512\ta.b\t/x");

        assertThat(new String(Zstd.decompress(batch.body()), UTF_8)).contains("\"bytes\":512");
    }

    @Test
    void recordsThatFollowDeletedOnesAreNotReadByAnEarlierHeader() throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        String line = "2023-11-04\t17:00:00\t404\t200\ta.b\t/x";
        PartitionFeed first = resumed(Progress.at(0, "fra"));
        sendNext(first, "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem");
        first.onDeletedBefore(5);
        first.onFetched(
                List.of(new ConsumerRecord<>("edge", 0, 5, null, line.getBytes(UTF_8))), new OffsetAndMetadata(6));
        first.cutBatch(Long.MAX_VALUE, true);
        assertThat(new String(Zstd.decompress(commitAndSend(first).body()), UTF_8))
                .doesNotContain("\"status\":404");

        PartitionFeed second = resumed(Progress.of(first.progress().toOffset("id"), "id"));
        rejectsAll = true;
        assertThat(new String(Zstd.decompress(sendNext(second, line).body()), UTF_8))
                .contains("skycube_unfit");
        assertThat(second.rejected().getFirst().fields()).isEmpty();

        rejectsAll = false;
        sendNext(second, "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem");
        assertThat(new String(Zstd.decompress(sendNext(second, line).body()), UTF_8))
                .contains("\"status\":200");
    }

    @Test
    void aKilledMembersBatchIsReadByTheRightHeaderAlthoughKafkaHasDeletedIt() throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        String line = "2023-11-04\t17:00:00\t404\t200\ta.b\t/x";
        PartitionFeed first = resumed(Progress.at(0, "fra"));
        sendNext(first, "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem");
        fetchLines(first, 1, line, "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem", line, line, line);
        first.cutBatch(Long.MAX_VALUE, true);
        while (first.progress().batchEnd() < 6) {
            commitAndSend(first);
            first.cutBatch(Long.MAX_VALUE, true);
        }

        PartitionFeed second = resumed(Progress.of(first.progress().toOffset("id"), "id"));
        second.onDeletedBefore(5);
        fetchLines(second, 5, line);

        assertThat(textOf(commitAndSend(second))).contains("\"status\":200,\"bytes\":404");
    }

    @Test
    void aHeaderThatChangesNothingEndsNoBatch() throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        sendNext(feed, "#Fields: date time");
        fetchLines(feed, 1, "#Version: 1.0", "#Fields: date time", "2023-11-04\t17:00:00");

        feed.cutBatch(Long.MAX_VALUE, true);

        assertThat(feed.progress().batchEnd()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7})
    void aNewGroupThatFindsNoHeaderInATrimmedPartitionStopsUntilTheColumnsAreNamed(long start, @TempDir Path folder)
            throws Exception {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        PartitionFeed first = resumed(Progress.at(start, Progress.UNREAD));
        if (start == 0) {
            first.onDeletedBefore(7);
            first.cutBatch(Long.MAX_VALUE, true);
            commitAndSend(first);
        }
        sendNext(first, "#Version: 1.0");
        sendNext(first, USUAL_CLOUDFRONT_LINE);
        first.onCommitted();
        PartitionFeed second = resumed(Progress.of(first.progress().toOffset("id"), "id"));
        sendNext(second, USUAL_CLOUDFRONT_LINE);
        second.onCommitted();

        assertThat(first.obstacle().orElseThrow()).hasMessageContaining("layout = tabs");
        assertThat(second.obstacle()).isPresent();
        assertThat(sent).noneMatch(batch -> textOf(batch).contains("/x"));

        String names = "date time edge sc-bytes ip method host cs-uri-stem sc-status" + " other".repeat(24);
        Path file = Files.writeString(folder.resolve("named"), "like = cloudfront\nlayout = tabs " + names);
        format = FormatResolver.of(file.toString(), Optional.empty(), Map.of());
        assertThat(textOf(sendNext(resumed(second.progress()), USUAL_CLOUDFRONT_LINE)))
                .contains("/x");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#Fields: date time",
                "{\"timestamp\":1699000000,\"sc-status\":200,\"sc-bytes\":9,\"cs-uri-stem\":\"/\"}"
            })
    void aTrimmedPartitionWhoseRecordsNameTheirColumnsIsRead(String line) throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        PartitionFeed feed = resumed(Progress.at(7, Progress.UNREAD));

        sendNext(feed, line);

        assertThat(feed.progress().done()).isEqualTo(8);
    }

    @Test
    void aWholePartitionWithoutHeadersIsReadByTheUsualColumns() throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        assertThat(textOf(sendNext(resumed(Progress.at(0, Progress.UNREAD)), USUAL_CLOUDFRONT_LINE)))
                .contains("/x");

        assertThat(textOf(sendNext(resumed(Progress.at(1, Progress.UNREAD)), USUAL_CLOUDFRONT_LINE)))
                .contains("/x");
    }

    @Test
    void aBatchThatTheLastReleaseHasSavedIsRepeatedInItsFormatAndTheNextIsNot() throws InterruptedException {
        String shield = """
                {"timestamp":1699000000,"host":"a.b","url":"/shield","response_status":200,"fastly_is_edge":false}""";
        format = FormatResolver.of("fastly", Optional.empty(), Map.of(), StockFormats.LAST_RELEASE);
        PartitionFeed old = resumed(Progress.at(0, "fra"));
        fetchLines(old, 0, shield, shield.replace("false", "true"));
        old.cutBatch(Long.MAX_VALUE, true);
        Progress atKill = old.progress();
        savedBatch = commitAndSend(old);

        formatOfLastRelease = format;
        format = FormatResolver.of("fastly", Optional.empty(), Map.of());
        PartitionFeed upgraded = resumed(atKill);
        fetchLines(upgraded, 0, shield, shield.replace("false", "true"));
        commitAndSend(upgraded);

        assertThat(upgraded.progress().done()).isEqualTo(2);
        assertThat(textOf(sendNext(upgraded, shield))).isBlank();
    }

    @Test
    @KnownBug(value = "a misspelt value in only_if passes over every record", failsWith = "saved or rejected")
    void theRecordsThatASlipInTheConditionPassesOverAreKept() throws InterruptedException {
        format = FormatResolver.forRequest("like = fastly", "only_if = fastly_is_edge ture");
        String visitor = """
                {"timestamp":1699000000,"host":"a.b","url":"/x","response_status":200,"fastly_is_edge":true}""";

        Batch batch = sendNext(resumed(Progress.at(0, "fra")), visitor);

        assertThat(textOf(batch)).as("what is saved or rejected").isNotBlank();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cloudfront", "json"})
    void aRejectedRecordIsLaterReadByItsOwnHeader(String firstFormat) throws InterruptedException {
        format = FormatResolver.of(firstFormat, Optional.empty(), Map.of());
        PartitionFeed first = resumed(Progress.at(0, "fra"));
        var kept = new ArrayList<RejectedRecord>();
        rejectsAll = true;
        for (String line : List.of(
                "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem",
                "2023-11-04\t17:00:00\t200\t512\ta.b\t/x")) {
            sendNext(first, line);
            kept.addAll(first.rejected());
        }
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        PartitionFeed second = resumed(Progress.at(0, "fra"));
        for (int offset = 0; offset < kept.size(); offset++) {
            var copy = kept.get(offset).copyFor("rejected");
            var fetched = new ConsumerRecord<>(copy.topic(), 0, offset, copy.key(), copy.value());
            copy.headers().forEach(fetched.headers()::add);
            second.onFetched(List.of(fetched), new OffsetAndMetadata(offset + 1));
        }
        second.cutBatch(Long.MAX_VALUE, true);

        assertThat(new String(Zstd.decompress(commitAndSend(second).body()), UTF_8))
                .contains("\"bytes\":512");
    }

    @Test
    void aRecordWhoseHeaderWasNotUnderstoodIsLeftToThoseInTheRejectedTopic() throws InterruptedException {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        PartitionFeed feed = resumed(Progress.at(0, "fra"));
        rejectsAll = true;

        sendNext(feed, "{\"log\":\"#Fields: date time sc-status\"}");

        assertThat(feed.rejected().getFirst().fields()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"varnish", "cloudfront", "json"})
    void aRecordOfSeveralLinesIsRejectedInsteadOfCountingAsOneOrNone(String name) throws InterruptedException {
        format = FormatResolver.of(name, Optional.empty(), Map.of());
        String line = "1.2.3.4 - - [04/Jan/2027:17:00:00 +0000] \"GET http://a.b/ HTTP/1.1\" 200 55 \"-\" \"ua\"\n";

        Batch batch =
                sendNext(resumed(Progress.at(0, "fra")), (name.equals("varnish") ? line : "#Version: 1.0\n") + line);

        assertThat(new String(Zstd.decompress(batch.body()), UTF_8)).contains("skycube_unfit", "several lines");
    }

    @ParameterizedTest
    @CsvSource({"junk, false", "junk, true", "'{\"ts\":4102444800000}', false", "'{\"ts\":4102444800000}', true"})
    void aSavedBatchOfWhichKafkaHasRemovedARecordIsPassedAndItsBadRecordsAreKept(String bad, boolean isByRetention)
            throws InterruptedException {
        PartitionFeed first = resumed(Progress.at(0, "fra"));
        fetch(first, 0, 3);
        first.cutBatch(Long.MAX_VALUE, true);
        PartitionFeed second = resumed(Progress.of(first.progress().toOffset("id"), "id"));
        if (isByRetention) {
            second.onDeletedBefore(1);
        }
        second.onFetched(
                List.of(recordAt(1), new ConsumerRecord<>("edge", 0, 2, null, bad.getBytes(UTF_8))),
                new OffsetAndMetadata(3));
        reply = new RetryingSender.Reply(409, """
                {"newest_sequence": 3, "rejected_count": 1, "rejected": [{"line": 2, "error": "bad"}]}""", 0);

        commitAndSend(second);

        assertThat(second.progress().done()).isEqualTo(3);
        assertThat(second.rejected()).map(RejectedRecord::origin).as("kept").containsExactly("edge-0@2");
    }

    @Test
    void notSoIfItWasSavedInAnotherFormat() throws InterruptedException {
        PartitionFeed feed =
                resumed(Progress.of(Progress.at(0, "fra").withBatchTo(3, 3, -7).toOffset("id"), "id"));
        feed.onDeletedBefore(1);
        feed.onFetched(List.of(recordAt(1), recordAt(2)), new OffsetAndMetadata(3));
        reply = new RetryingSender.Reply(409, "{\"newest_sequence\": 3, \"rejected_count\": 0}", 0);

        commitAndSend(feed);

        assertThat(feed.progress().done()).isLessThan(3);
    }

    private PartitionFeed resumed(Progress committed) throws InterruptedException {
        var site = new RetryingSender.Destination() {
            @Override
            public RetryingSender.Reply post(Batch batch) {
                sent.add(batch);
                if (batch.sequence() == 0) {
                    return RECEIPT;
                }
                if (savedBatch != null
                        && batch.sequence() == savedBatch.sequence()
                        && !Arrays.equals(batch.body(), savedBatch.body())) {
                    return new RetryingSender.Reply(409, "{\"newest_sequence\":" + batch.sequence() + "}", 0);
                }
                return rejectsAll && !new String(Zstd.decompress(batch.body()), UTF_8).isBlank() ? REJECTION : reply;
            }

            @Override
            public RetryingSender.Reply changeLease(LeaseChange change) {
                change.sentThroughMillis()
                        .ifPresentOrElse(
                                millis -> leases.put(change.producer(), millis),
                                () -> leases.remove(change.producer()));
                return new RetryingSender.Reply(200, "{}", 0);
            }
        };
        var history = new PartitionSender.History() {
            @Override
            public long rejectedTo() {
                return 0;
            }

            @Override
            public boolean isKept(RejectedRecord record) {
                return false;
            }

            @Override
            public boolean mayBeCompacted() {
                return true;
            }

            @Override
            public void scan(long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> reader) {
                earlierRecords.stream()
                        .filter(record -> record.offset() >= from && record.offset() < to)
                        .forEach(reader);
            }
        };
        var sender = new PartitionSender(
                "edge-0",
                "fra",
                format.fresh(),
                formatOfLastRelease == null ? format : formatOfLastRelease,
                new RetryingSender(List.of(site), _ -> {}),
                history);
        var feed = new PartitionFeed(sender, committed, _ -> {});
        awaitOutcome(feed);
        return feed;
    }

    private Batch sendNext(PartitionFeed feed, String line) throws InterruptedException {
        long offset = feed.progress().done();
        earlierRecords.add(new ConsumerRecord<>("edge", 0, offset, null, line.getBytes(UTF_8)));
        feed.onFetched(List.of(earlierRecords.getLast()), new OffsetAndMetadata(offset + 1));
        feed.cutBatch(Long.MAX_VALUE, true);
        return commitAndSend(feed);
    }

    private Batch commitAndSend(PartitionFeed feed) throws InterruptedException {
        feed.onCommitted();
        feed.send();
        awaitOutcome(feed);
        return sent.getLast();
    }

    private static void fetchLines(PartitionFeed feed, long from, String... lines) {
        for (int index = 0; index < lines.length; index++) {
            long offset = from + index;
            feed.onFetched(
                    List.of(new ConsumerRecord<>("edge", 0, offset, null, lines[index].getBytes(UTF_8))),
                    new OffsetAndMetadata(offset + 1));
        }
    }

    private static String textOf(Batch batch) {
        return batch.body().length == 0 ? "" : new String(Zstd.decompress(batch.body()), UTF_8);
    }

    private static void awaitOutcome(PartitionFeed feed) throws InterruptedException {
        while (feed.settle().isEmpty()) {
            Thread.sleep(1);
        }
    }

    private static void fetch(PartitionFeed feed, long from, long to) {
        feed.onFetched(
                LongStream.range(from, to).mapToObj(PartitionFeedTest::recordAt).toList(), new OffsetAndMetadata(to));
    }

    private static ConsumerRecord<byte[], byte[]> recordAt(long offset) {
        return new ConsumerRecord<>(
                "edge", 0, offset, null, ("{\"ts\":" + (FIRST_MILLIS + offset) + "}").getBytes(UTF_8));
    }
}
