package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.ingest.NdjsonReaderTest.GOOD;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Rejection;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteSchema;
import skycube.site.SiteTime;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.OutcomeCodec;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.SignedEntry;

/** An intake over the log's state, with bytes between them as between nodes. The oracle is the first receipt. */
class ResentBatchTest {
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final String BAD = GOOD.replace("200", '"' + "x".repeat(70) + '"');

    private LogState state = new LogState(new MemoryRecords());
    private long clock = NOW;
    private LineSyntax syntax = LineSyntax.STRICT;
    private final IngestService ingest = new IngestService(
            new SiteSchema(Schema.CDN, () -> state.catalog()), () -> SiteTime.exactly(clock), this::append, 0);

    @BeforeEach
    void begin() {
        state.apply(new Command.Seal(NOW, 0));
    }

    @Test
    @Slow
    void thousandsOfBadBatchesRefuseNobodyAndChangeNoReceiptThoughLinesBecomeValidOrTooOld() throws IOException {
        String lines =
                String.join("\n", (at(NOW - 6 * DAY) + "\n").repeat(2_000) + BAD, at(NOW + DAY), at(NOW - 8 * DAY));
        String array = "[" + String.join(",", at(NOW + DAY), GOOD, BAD) + "]";
        Receipt ofLines = send("lines", 1, lines, Format.NDJSON);
        Receipt ofArray = send("array", 1, array, Format.JSON_ARRAY);
        send("steady", 1, GOOD, Format.NDJSON);
        assertThat(List.of(ofLines.rejected().size(), ofArray.rejected().size()))
                .containsExactly(3, 2);

        for (int pod = 0; pod < 4_000; pod++) {
            send("pod" + pod, 1, GOOD + ("\n" + BAD).repeat(100), Format.NDJSON);
        }
        assertThat(send("steady", 2, GOOD + ("\n" + BAD).repeat(5), Format.NDJSON)
                        .rejected())
                .hasSize(5);
        clock += 7 * DAY;
        state.apply(new Command.Seal(clock, clock));
        var checkpoint = new ByteWriter();
        state.write(checkpoint);
        state = LogState.read(new ByteReader(checkpoint.toArray()), new MemoryRecords());

        assertThat(checkpoint.size()).isLessThan(5 << 20);
        assertThat(send("lines", 1, lines, Format.NDJSON)).isEqualTo(ofLines);
        assertThat(send("array", 1, array, Format.JSON_ARRAY)).isEqualTo(ofArray);
        assertThat(send("array", 1, array, Format.NDJSON)).isEqualTo(ofArray);
        assertThat(ingest.stats().heldBytes()).isZero();
    }

    @Test
    void aLineThatWasSavedIsNotListedAsBadOnceItsIgnoredFieldHasBecomeAColumn() throws IOException {
        String body = GOOD.replace("{", "{\"origin_us\":\"slow\",") + ("\n" + BAD).repeat(150);
        Receipt first = send("edge", 1, body, Format.NDJSON);

        var fields = new ArrayList<>(Schema.CDN.fields());
        fields.add(new Column.Field("origin_us", Column.Type.INTEGER, 5, true));
        Schema grown = SchemaGrowth.grown(Schema.CDN, new Schema("requests", fields, Schema.CDN.levels()), _ -> false);
        state.apply(new Command.Remember(
                SignedEntry.unsigned(List.of(Fleet.draft(new ClusterLayout(grown, List.of(), List.of()), 1)))));

        assertThat(send("edge", 1, body, Format.NDJSON)).isEqualTo(first);
        assertThat(send("edge", 2, body, Format.NDJSON).rejectedCount()).isEqualTo(151);
    }

    @Test
    void aPartOfASavedBatchIsToldWhichOfItsLinesWereBadThen() throws IOException {
        String part = String.join("\n", at(NOW - 6 * DAY), at(NOW + DAY), BAD);
        send("edge", 1, GOOD + "\n" + part, Format.NDJSON);
        clock += 2 * DAY;

        var conflict = (Conflict) take("edge", 1, part, Format.NDJSON);

        assertThat(requireNonNull(conflict.ofSameNumber()).rejected())
                .map(Rejection::line)
                .containsExactly(2, 3);
        assertThat(take("edge", 1, part + "\n" + BAD, Format.NDJSON)).isEqualTo(new Conflict(1));
        assertThat(take("edge", 0, part, Format.NDJSON)).isEqualTo(new Conflict(1));
    }

    @Test
    void aBatchsOwnHeaderDoesNotMakeItsEarlierLinesBadWhenItIsSentAgain() throws IOException {
        syntax = LineSyntax.of("cloudfront", "ts = time date", Schema.CDN);
        String line = NOW + "\t-\t-\t5\t-\tGET\ta.b\t/x\t200" + "\t1".repeat(24);
        String body = line + "\njunk".repeat(101) + "\n#Fields:" + " other".repeat(33);

        Receipt first = send("edge", 1, body, Format.NDJSON);

        assertThat(first.saved()).isOne();
        assertThat(send("edge", 1, body, Format.NDJSON)).isEqualTo(first);
    }

    @Test
    void aBatchWithoutAGoodLineLeavesTheLeaseWhereItIsUntilItIsMended() throws IOException {
        sendWithLease(1, GOOD, NOW - 20_000);

        sendWithLease(2, BAD, NOW);
        assertThat(state.leases().getFirst().sentThrough()).isEqualTo(NOW - 20_000);
        sendWithLease(2, GOOD, NOW);
        assertThat(state.leases().getFirst().sentThrough()).isEqualTo(NOW);
    }

    @Test
    void aNameThatTheSiteHasForgottenTakesALeaseWithItsFirstNumber() throws IOException {
        sendWithLease(7, GOOD, NOW);
        state.apply(new Command.ChangeLease(new LeaseRequest.GiveBack("edge", 8)));
        clock += 9 * DAY;
        state.apply(new Command.Seal(clock, 0));

        sendWithLease(1, at(clock), clock);

        assertThat(state.leases()).hasSize(1);
    }

    private void sendWithLease(long number, String body, long sentThrough) throws IOException {
        var sequence = new IngestService.Sequence("edge", number, OptionalLong.of(sentThrough));
        ingest.take(new IngestService.Request(
                new ByteArrayInputStream(body.getBytes(UTF_8)),
                Format.NDJSON,
                BodyCompression.IDENTITY,
                sequence,
                "test"));
    }

    /**
     * If this fails, a batch that was saved before an upgrade would get another receipt after it. Keep the old wording
     * for such batches: give {@code ParseContext} a version, and choose the text by it.
     */
    @Test
    void theWordingOfRejectionsIsThatOfEarlierReleases() throws IOException {
        String body = String.join(
                "\n",
                GOOD,
                BAD,
                at(NOW + DAY),
                at(NOW - 8 * DAY),
                GOOD.replace("200", "-1"),
                GOOD.replace("\"/p\"", "null"),
                GOOD.replace("/p", "\\ud800"),
                GOOD.replace("/p", "p".repeat(16_385)),
                GOOD.replace("{", "{\"status\":1,"),
                GOOD + "{}",
                "{\"ts\":1.5}",
                "{}",
                "[]",
                "{\"a\":" + "[".repeat(200),
                "{\"a\":",
                "{a}",
                "{\"a\" 1}",
                "{\"a\":01}",
                "{\"a\":\"\\x\"}",
                "nonsense");

        assertThat(send("p", 1, body, Format.NDJSON).rejected().stream()
                        .map(line -> line.error() + "\n")
                        .collect(Collectors.joining()))
                .isEqualTo("""
                        status: expected an integer, found "xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx..."
                        ts: 2027-01-04T18:14:01Z is more than 10 minutes ahead of the site's clock, 2027-01-03T18:14:01Z; a number must be milliseconds since the epoch
                        ts: 2026-12-26T18:14:01Z is more than 7 days behind the site's clock, 2027-01-03T18:14:01Z; a number must be milliseconds since the epoch
                        status: expected 0 to 2^40, found -1
                        path: expected a string, found null
                        path: has a \\u escape for half of a surrogate pair
                        path: longer than 16384 bytes
                        status: given twice
                        expected the line to end after its object, found an object
                        ts: expected whole milliseconds since the epoch or an RFC 3339 time, found 1.5
                        ts: missing
                        expected a JSON object, found an array
                        arrays and objects are nested more than 128 deep
                        malformed JSON: the line ends too soon
                        malformed JSON near column 2: Unexpected character ('a' (code 97)): was expecting double-quote to start field name
                        malformed JSON near column 6: Unexpected character ('1' (code 49)): was expecting a colon to separate field name and value
                        malformed JSON near column 7: Invalid numeric value: Leading zeroes not allowed
                        malformed JSON near column 8: Unrecognized character escape 'x' (code 120)
                        malformed JSON near column 1: Unrecognized token 'nonsense': was expecting (JSON String, Number, Array, Object or token 'null', 'true' or 'false')
                        """);
    }

    private static String at(long time) {
        return GOOD.replaceFirst("\"ts\":\\d+", "\"ts\":" + time);
    }

    private Receipt send(String producer, long sequence, String body, Format format) throws IOException {
        Outcome outcome = take(producer, sequence, body, format);
        assertThat(outcome).as(producer).isInstanceOf(Receipt.class);
        return (Receipt) outcome;
    }

    private Outcome take(String producer, long sequence, String body, Format format) throws IOException {
        return ingest.take(new IngestService.Request(
                new ByteArrayInputStream(body.getBytes(UTF_8)),
                format,
                syntax,
                BodyCompression.IDENTITY,
                new IngestService.Sequence(producer, sequence),
                "test",
                null));
    }

    private CompletableFuture<Outcome> append(Submission submission) {
        byte[] command = CommandCodec.encode(new Command.Save(submission, BatchCodec.encode(submission.batch())));
        Outcome outcome = state.apply(CommandCodec.decode(Schema.CDN, command)).orElseThrow();
        return CompletableFuture.completedFuture(OutcomeCodec.decode(OutcomeCodec.encode(outcome)));
    }
}
