package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.Lease;
import skycube.site.LeaseRequest;
import skycube.site.SilentProducers;
import skycube.site.SiteLog;
import skycube.site.SiteLog.LeaseReceipt;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;

/** A leader that would seal every slice on time, and what the log lets it seal. Times are seconds from the start. */
class LeasesTest implements SiteLog.Listener {
    private static final long START = 1_800_000_000_000L;
    private static final int WAIT = 900;

    private final MemoryRecords records = new MemoryRecords();
    private LogState state = new LogState(records);
    private SilentProducers silence = SilentProducers.NONE;
    private long clock;

    @BeforeEach
    void begin() {
        state.announceTo(this);
        apply(new Command.Seal(START, 0));
    }

    @Test
    void aBacklogIsPunctualAfterAnOutageOfItsProducerThatIsShorterThanTheWait() {
        runTo(23, () -> renew("edge", 1, clock));
        runTo(800);
        assertThat(sealed()).isEqualTo(20);
        assertThat(silence.present()).isEqualTo(1);

        assertThat(((Receipt) send("edge", 1, 24, 800)).late()).isZero();
        runTo(803);

        assertThat(sealed()).isEqualTo(795);
        assertThat(silence).isEqualTo(SilentProducers.NONE);
    }

    @Test
    void onceTheWaitHasRunOutSlicesAreSealedOnTimeAndMarkedUntilTheLeaseIsResumed() {
        runTo(23, () -> renew("edge", 1, clock));
        runTo(23 + WAIT);
        assertThat(sealed()).isEqualTo(20);
        runTo(24 + WAIT);
        assertThat(sealed()).isEqualTo(920);

        runTo(1_003);
        runTo(1_100, () -> renew("edge", 1, clock));

        assertThat(silence.marks()).containsExactly(new SilentProducers.Mark(span(20, 1_000), 1));
        assertThat(silence.markOf(span(0, 20))).isZero();
        assertThat(silence.markOf(span(0, 60))).isEqualTo(1);
        assertThat(silence.markOf(span(1_000, 1_060))).isZero();
    }

    @Test
    void noRenewalNewLeaseOrGivingBackAndTakingKeepsASliceOpenBeyondTheWait() {
        runTo(4_000, () -> {
            renew("stuck", clock, 3);
            renew("crawling", clock, clock / 10);
            renew("new-" + clock / 100, 1, 0);
            change(new LeaseRequest.GiveBack("fickle", 2 * clock));
            renew("fickle", 2 * clock + 1, 0);
            assertThat(clock - sealed()).isLessThanOrEqualTo(WAIT + 10);
        });
    }

    @Test
    void eachSliceIsMarkedWithTheLeasesThatHadNotGotPastIt() {
        runTo(23, () -> List.of("a", "b", "c").forEach(name -> renew(name, 1, clock)));
        runTo(62, () -> List.of("b", "c").forEach(name -> renew(name, 1, clock)));
        clock += 2;
        LongStream.rangeClosed(clock, 1_000).forEach(second -> apply(new Command.NoteServing(at(second))));
        apply(new Command.Seal(at(995), 0));

        assertThat(silence.marks())
                .containsExactly(new SilentProducers.Mark(span(20, 60), 1), new SilentProducers.Mark(span(60, 995), 3));
    }

    @Test
    void theWaitStandsStillWhileTheSiteDoesNotServeOrItsClockLeaps() {
        runTo(23, () -> renew("edge", 1, clock));
        runTo(123);
        clock += 5_000;
        runTo(5_000 + 23 + WAIT);
        assertThat(sealed()).isEqualTo(20);
        runTo(5_000 + 24 + WAIT);
        assertThat(sealed()).isEqualTo(5_920);
    }

    @Test
    void aCheckpointKeepsTheLeasesTheirEndingsTheWaitAndTheMarks() {
        runTo(23, () -> renew("first", 1, clock));
        runTo(503, () -> renew("second", 1, clock));
        change(new LeaseRequest.GiveBack("gone", 7));
        runTo(1_000);
        List<Lease> leases = state.leases();
        SilentProducers before = silence;

        var out = new ByteWriter();
        state.write(out);
        state = LogState.read(new ByteReader(out.toArray()), records);
        silence = SilentProducers.NONE;
        state.announceTo(this);

        assertThat(silence).isEqualTo(before).isNotEqualTo(SilentProducers.NONE);
        assertThat(renew("gone", 7, clock).lease()).isNull();
        assertThat(state.leases()).isEqualTo(leases);
        runTo(503 + WAIT);
        assertThat(sealed()).isEqualTo(500);
        runTo(504 + WAIT);
        assertThat(sealed()).isEqualTo(1_400);
    }

    @Test
    void aNewLeaseThatIsFarBehindHoldsTheSealWhereItStands() {
        runTo(5_003);
        renew("first-start", 0, 100);
        runTo(5_100);
        assertThat(sealed()).isEqualTo(5_000);
    }

    @Test
    void aClockThatIsAheadHoldsTheSealAtTheTimeOfItsLastRenewal() {
        runTo(23, () -> renew("ahead", 1, clock + 3_600));
        runTo(100);
        assertThat(sealed()).isEqualTo(20);
    }

    @Test
    void anOldRequestNeitherMovesALeaseBackNorTakesItAgainNorEndsANewerOne() {
        runTo(30);
        renew("edge", 5, 29);
        assertThat(renew("edge", 5, 10).lease().sentThrough()).isEqualTo(at(29));
        assertThat(renew("edge", 4, 30).lease().sentThrough()).isEqualTo(at(29));

        assertThat(change(new LeaseRequest.GiveBack("edge", 5)).lease()).isNull();
        assertThat(renew("edge", 5, 30).lease()).isNull();
        send("edge", 4, 30, 30);
        assertThat(state.leases()).isEmpty();

        assertThat(renew("edge", 6, 12).lease()).isNotNull();
        assertThat(change(new LeaseRequest.GiveBack("edge", 5)).lease()).isNotNull();
    }

    @Test
    void aLeaseThatAnOperatorHasEndedHoldsNothingUntilItsProducerAdvances() {
        runTo(23, () -> renew("edge", 1, clock));
        runTo(100);
        change(new LeaseRequest.End("edge"));
        runTo(203, () -> renew("edge", 1, 23));
        assertThat(sealed()).isEqualTo(200);
        assertThat(silence).isEqualTo(SilentProducers.NONE);

        assertThat(renew("edge", 1, 203).lease()).isNotNull();
        assertThat(change(new LeaseRequest.End("unheard-of")).isKnown()).isFalse();
    }

    @Test
    void aBatchThatIsRefusedRenewsNothing() {
        runTo(30);
        send("edge", 5, 28, 28);
        assertThat(send("edge", 5, 29, 30)).isInstanceOf(SiteLog.Conflict.class);
        assertThat(state.leases().getFirst().sentThrough()).isEqualTo(at(28));
    }

    @Test
    void atTheBoundANewLeaseIsRefusedAndAKnownOneIsNot() {
        LongStream.range(0, Leases.MAX_LEASES).forEach(number -> renew("edge-" + number, 0, 0));

        assertThat(send("one-more", 0, 0, 0)).isInstanceOf(SiteLog.Refusal.class);
        assertThat(state.position()).isEqualTo(1);
        assertThat(send("edge-7", 0, 0, 0)).isInstanceOf(Receipt.class);
    }

    @Override
    public void onSilence(SilentProducers news) {
        silence = news;
    }

    @Override
    public void onReset(long position, long sealedBefore) {}

    @Override
    public void onBatch(PositionedBatch batch) {}

    @Override
    public void onSeal(long position, long sealedBefore) {}

    private void runTo(long second) {
        runTo(second, () -> {});
    }

    private void runTo(long second, Runnable eachSecond) {
        while (clock < second) {
            clock++;
            eachSecond.run();
            if (state.leaseSummary().needsNote(1_000)) {
                apply(new Command.NoteServing(at(clock)));
            }
            apply(new Command.Seal(Span.sliceOf(at(clock) - 2_000), 0));
        }
    }

    private LeaseReceipt renew(String producer, long sequence, long through) {
        return change(renewal(producer, sequence, through));
    }

    private LeaseReceipt change(LeaseRequest request) {
        return (LeaseReceipt) apply(new Command.ChangeLease(request));
    }

    private Outcome send(String producer, long sequence, long recordAt, long through) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(at(recordAt), "a.example", "/", 200, 1, 1);
        var submission = new SiteLog.Submission(
                        new SiteLog.Sender(producer, sequence, recordAt), builder.build(), List.of(), 0)
                .withRenewal(renewal(producer, sequence, through));
        return apply(new Command.Save(submission, BatchCodec.encode(submission.batch())));
    }

    private LeaseRequest.Renew renewal(String producer, long sequence, long through) {
        return new LeaseRequest.Renew(producer, sequence, at(through), "192.0.2.1", at(clock));
    }

    /** Commands and outcomes go through their bytes, as they do between nodes. */
    private Outcome apply(Command command) {
        return state.apply(CommandCodec.decode(Schema.CDN, CommandCodec.encode(command)))
                .map(outcome -> OutcomeCodec.decode(OutcomeCodec.encode(outcome)))
                .orElse(null);
    }

    private long sealed() {
        return (state.sealedBefore() - START) / 1_000;
    }

    private static Span span(long from, long to) {
        return new Span(at(from), at(to));
    }

    private static long at(long second) {
        return START + 1_000 * second;
    }
}
