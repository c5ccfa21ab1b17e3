package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Rejection;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.testing.Slow;
import skycube.wire.LogHistory;

class LogStateTest {
    private static final long START = 1_800_000_000_000L;
    private static final List<Rejection> REJECTED = List.of(new Rejection(7, "status: expected an integer"));

    private final MemoryRecords records = new MemoryRecords();
    private LogState state = new LogState(records);

    @BeforeEach
    void begin() {
        apply(new Command.Seal(START, 0));
    }

    @Test
    void aRetryGetsTheSameReceiptAfterASealAndACheckpoint() {
        var sender = new Sender("p", 5, 99);
        Outcome first = save(sender, START - 1, START);
        apply(new Command.Seal(START + 5_000, 0));
        var out = new ByteWriter();
        state.write(out);
        state = LogState.read(new ByteReader(out.toArray()), records);

        assertThat(first).isEqualTo(new Receipt(2, 2, 1, START, REJECTED, 3));
        assertThat(save(sender, START - 1, START)).isEqualTo(first);
        assertThat(save(sender)).as("a retry whose lines have all gone stale").isEqualTo(first);
        assertThat(state.position()).isEqualTo(3);
    }

    @Test
    void anOlderNumberOrAnotherBodyIsAConflict() {
        save(new Sender("p", 5, 99), START);
        assertThat(save(new Sender("p", 4, 99), START)).isEqualTo(new Conflict(5));
        assertThat(save(new Sender("p", 5, 98), START))
                .isInstanceOfSatisfying(
                        Conflict.class,
                        conflict -> assertThat(conflict.newestSequence()).isEqualTo(5));
        assertThat(save(new Sender("p", 9, 99), START)).isInstanceOf(Receipt.class);
    }

    @Test
    void anEmptyBatchTakesNeitherAPositionNorItsNumber() {
        save(new Sender("p", 5, 1));
        assertThat(save(new Sender("p", 5, 2), START)).isEqualTo(new Receipt(2, 1, 0, START, REJECTED, 3));
    }

    @Test
    void aMarkSurvivesACheckpointButNeitherNineDaysNorTooManyOthers() {
        assertThat(mark("a", 0)).isInstanceOf(Receipt.class);
        assertThat(mark("a", 0)).as("asking sets nothing").isInstanceOf(Receipt.class);
        mark("a", 1);
        var out = new ByteWriter();
        state.write(out);
        state = LogState.read(new ByteReader(out.toArray()), records);
        assertThat(mark("a", 0)).isEqualTo(new Conflict(1));
        assertThat(state.position()).isEqualTo(1);

        for (int other = 0; other < ClientFingerprintTable.MAX_MARKS; other++) {
            mark("other" + other, 1);
        }
        assertThat(mark("a", 0)).isInstanceOf(Receipt.class);
        assertThat(mark("other0", 0)).isInstanceOf(Conflict.class);

        apply(new Command.Seal(START + Duration.ofDays(9).toMillis(), 0));
        assertThat(mark("other0", 0)).isInstanceOf(Receipt.class);
    }

    @Test
    void onlyTheFirstWhoClaimsAMarkGetsIt() {
        assertThat(mark("a", 2)).isInstanceOf(Receipt.class);
        assertThat(mark("a", 2)).isInstanceOf(Conflict.class);
        assertThat(mark("a", 1)).isInstanceOf(Receipt.class);
    }

    @Test
    void aClaimThatIsRepeatedIsToldFromAnothers() {
        assertThat(mark("a", 77)).isInstanceOf(Receipt.class);
        assertThat(mark("a", 78)).isEqualTo(new Conflict(77));
        assertThat(mark("a", 77)).isInstanceOf(Receipt.class);
    }

    @Test
    void aProducerIsRememberedForSevenDaysAndNotForEver() {
        save(new Sender("p", 5, 99), START);
        apply(new Command.Seal(START + Duration.ofDays(7).toMillis() + 5_000, 0));
        assertThat(save(new Sender("p", 1, 99), START)).isEqualTo(new Conflict(5));
        apply(new Command.Seal(START + Duration.ofDays(9).toMillis(), 0));
        assertThat(save(new Sender("p", 1, 99), START)).isInstanceOf(Receipt.class);
    }

    @Test
    void aProducerIsRememberedForSevenDaysFromItsBatchThoughTheSealWasDaysBehind() {
        long afterOutage = START + Duration.ofDays(3).toMillis();
        saveUnchecked("p", 5, REJECTED, new ParseContext(afterOutage, 0));

        apply(new Command.Seal(afterOutage + Duration.ofDays(7).toMillis(), 0));

        assertThat(save(new Sender("p", 1, 99), START)).isEqualTo(new Conflict(5));
    }

    @Test
    @Slow
    void atTheBoundOnlyNewProducersAreRefusedAndNoneIsForgotten() {
        var context = new ParseContext(START, 0);
        for (int name = 0; name < ProducerDeduplicationTable.MAX_NAMES; name++) {
            assertThat(saveUnchecked("%0128d".formatted(name), 1, REJECTED, context))
                    .isInstanceOf(Receipt.class);
        }
        var out = new ByteWriter();
        state.write(out);
        state = LogState.read(new ByteReader(out.toArray()), records);

        assertThat(out.size()).isLessThan(25 << 20);
        assertThat(saveUnchecked("new", 1, List.of(), context)).isInstanceOf(Refusal.class);
        assertThat(save(new Sender("%0128d".formatted(0), 0, 0), START)).isEqualTo(new Conflict(1));
        var grown = Collections.nCopies(100, new Rejection(7, "x".repeat(200)));
        assertThat(saveUnchecked("%0128d".formatted(0), 2, grown, context)).isInstanceOf(Receipt.class);

        apply(new Command.Seal(START + Duration.ofDays(9).toMillis(), 0));
        assertThat(saveUnchecked("new", 1, List.of(), context)).isInstanceOf(Receipt.class);
        assertThat(state.producerCount()).isEqualTo(1);
    }

    @Test
    void aSealThatIsNoNewsTakesNoPosition() {
        apply(new Command.Seal(START, 0));
        apply(new Command.Seal(START + 20_000, 0));
        apply(new Command.Seal(START + 10_000, 0));

        assertThat(state.position()).isEqualTo(2);
        assertThat(records.sealPosition(START)).isEqualTo(1);
        assertThat(records.sealPosition(START + 10_000)).isEqualTo(2);
    }

    @Test
    void onlyTheFirstEpochAfterAnAcceptedLossSaysSoEvenAcrossACheckpoint() {
        apply(new Command.BeginEpoch(4, 7, START));
        apply(new Command.BeginEpoch(RaftTermEncoding.afterAcceptedLoss(4) + 2, 8, START));
        var out = new ByteWriter();
        state.write(out);
        state = LogState.read(new ByteReader(out.toArray()), records);
        apply(new Command.BeginEpoch(RaftTermEncoding.afterAcceptedLoss(4) + 3, 9, START));

        assertThat(state.history().logId()).isEqualTo(7);
        assertThat(state.history().epochs()).map(LogHistory.Epoch::lossAccepted).containsExactly(false, true, false);
    }

    @Test
    void expiryWithoutASealKeepsOpenRecordsAndMovesNoSeal() {
        apply(new Command.Seal(START + 5_000, 0));
        save(new Sender("p", 5, 99), START + 5_000);
        apply(new Command.Expire(START + Duration.ofDays(2).toMillis(), Long.MAX_VALUE));

        assertThat(records.keptFrom()).isEqualTo(START + 5_000);
        assertThat(records.sealPosition(START + 5_000)).isEqualTo(2);
        assertThat(state.position()).isEqualTo(3);
    }

    /** Not by way of bytes, so the batch needs no columns. */
    private Outcome saveUnchecked(String producer, long sequence, List<Rejection> rejected, ParseContext context) {
        var batch = new Batch(1, new long[] {START}, List.of());
        var submission = new Submission(new Sender(producer, sequence, 0), batch, rejected, rejected.size(), context);
        return state.apply(new Command.Save(submission, new byte[0])).orElseThrow();
    }

    private Outcome mark(String name, long sequence) {
        return save(new Sender(Sender.MARK_PREFIX + name, sequence, 0));
    }

    private Outcome save(Sender sender, long... times) {
        var builder = new BatchBuilder(Schema.CDN);
        Arrays.stream(times).forEach(time -> builder.add(time, "d", "/", 200, 1, 1));
        Batch batch = builder.build();
        return apply(new Command.Save(new Submission(sender, batch, REJECTED, 3), BatchCodec.encode(batch)))
                .orElseThrow();
    }

    /** By way of bytes, as between nodes. */
    private Optional<Outcome> apply(Command command) {
        return state.apply(CommandCodec.decode(Schema.CDN, CommandCodec.encode(command)))
                .map(OutcomeCodec::encode)
                .map(OutcomeCodec::decode);
    }
}
