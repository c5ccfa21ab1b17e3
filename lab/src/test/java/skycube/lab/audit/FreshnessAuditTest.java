package skycube.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;
import skycube.lab.traffic.QueryMixGenerator;

class FreshnessAuditTest {
    private static final long START = 1_800_000_000_000L;
    private static final Receipt RECEIPT = new Receipt(7, START, START + 100, START + 100, START + 1_000, 0, 10, 0);

    @TempDir
    Path folder;

    private final Findings findings = new Findings();

    @Test
    void freshnessRunsFromTheReceiptToTheFirstAnswerThatCoversIt() throws IOException {
        FreshnessAudit timing = timing(List.of(), seen(1_500, 6), seen(2_000, 7), seen(30_000, 9));

        assertThat(timing.times().followed.all().getTotalCount()).isOne();
        assertThat(timing.times().followed.all().getMaxValue()).isEqualTo(1_000);
        assertThat(findings.examples()).isEmpty();
    }

    @Test
    void aHubThatSaysNothingBreaksThePromise() throws IOException {
        timing(List.of());

        assertThat(findings.examples()).singleElement().asString().startsWith("freshness");
    }

    @Test
    void aCutExcusesLatenessOnlyIfItBeganInTimeAndASqueezeNever() throws IOException {
        timing(List.of("fra:cut@10+20"), seen(35_000, 7));
        assertThat(findings.examples()).isEmpty();

        timing(List.of("fra:cut@20+10"), seen(35_000, 7));
        timing(List.of("fra:squeeze=0.1@0+30"), seen(35_000, 7));
        assertThat(findings.examples()).hasSize(2);
    }

    @Test
    void aColdReadIsAsStaleAsTheOldestBatchThatItLacks() throws IOException {
        AnswerTimes times = timing(List.of(), seen(1_500, 7), coldRead(2_000, 6), coldRead(30_000, 7))
                .times();

        assertThat(times.unfollowed.all().getMinValue()).isZero();
        assertThat(times.unfollowed.all().getMaxValue()).isEqualTo(1_000);
        assertThat(times.followed.all().getMaxValue()).isEqualTo(500);
        assertThat(times.coldReads.getMaxValue()).isEqualTo(30);
        assertThat(findings.examples()).isEmpty();

        timing(List.of(), seen(1_500, 7), coldRead(16_001, 6));
        assertThat(findings.examples()).singleElement().asString().startsWith("cold-freshness: unread@");
    }

    @Test
    void aWindowIsTimedOnceUntilItIsSealedThenExactThenFinal() throws IOException {
        AnswerTimes times = timing(
                        List.of(),
                        seen(1_500, 7),
                        sealed(60_100, RecordingEntry.State.DEGRADED),
                        sealed(60_200, RecordingEntry.State.DEGRADED),
                        sealed(60_300, RecordingEntry.State.EXACT),
                        sealed(60_400, RecordingEntry.State.FINAL),
                        sealed(60_500, RecordingEntry.State.FINAL))
                .times();

        assertThat(List.of(times.toSealed, times.toExact, times.toFinal))
                .extracting(Histogram::getMaxValue)
                .containsExactly(100L, 300L, 400L);
    }

    @Test
    void eachRuleAgainstRegressIsChecked() throws IOException {
        SelectClauses select = SelectClauses.parse("SELECT domain, count(*) AS n FROM requests GROUP BY domain");
        JsonNode before = answer(5, "{'domain': 'a', 'n': 5, '_bounds': {'n': [4, 8]}}");

        assertThat(NoRegressionCheck.check(select, before, answer(5, "{'domain': 'a', 'n': 4}")))
                .isEmpty();
        assertThat(NoRegressionCheck.check(select, before, answer(6, "{'domain': 'a', 'n': 9}")))
                .isEmpty();
        assertThat(NoRegressionCheck.check(select, before, answer(4, "{'domain': 'a', 'n': 5}")))
                .isPresent();
        assertThat(NoRegressionCheck.check(select, before, answer(5, "{'domain': 'a', 'n': 9}")))
                .isPresent();
        assertThat(NoRegressionCheck.check(select, before, answer(6, "{'domain': 'a', 'n': 3}")))
                .isPresent();
        assertThat(NoRegressionCheck.check(select, before, answer(6, "{'domain': 'b', 'n': 5}")))
                .isPresent();
    }

    private static JsonNode answer(long through, String row) throws IOException {
        return NodeHttpClient.JSON.readTree("{'sites': {'fra': {'through': %d}}, 'rows': [%s]}"
                .formatted(through, row)
                .replace('\'', '"'));
    }

    private static RegisteredQuery query(String name) {
        return new RegisteredQuery(name, QueryMixGenerator.ERRORS.sql(), 60_000, 60_000, START);
    }

    private static RecordingEntry coldRead(long afterMillis, long through) {
        var seen = new RecordingEntry.Seen(
                START + afterMillis, 0, 1, START, RecordingEntry.State.EXACT, false, 0, new long[] {through});
        return new RecordingEntry.ColdRead(seen.millis() - 30, List.of(seen));
    }

    private static RecordingEntry sealed(long afterMillis, RecordingEntry.State state) {
        return new RecordingEntry.Seen(START + afterMillis, 0, 0, START, state, true, 0, new long[] {7});
    }

    private static RecordingEntry seen(long afterMillis, long through) {
        return new RecordingEntry.Seen(
                START + afterMillis, 0, 0, START, RecordingEntry.State.EXACT, false, 0, new long[] {through});
    }

    private FreshnessAudit timing(List<String> faults, RecordingEntry... answers) throws IOException {
        var events = new ArrayList<>(List.of(answers));
        events.addFirst(new RecordingEntry.Begun(
                List.of("east"), List.of(query("errors")), List.of(query("unread")), List.of("fra")));
        events.add(new RecordingEntry.Ended(START + 40_000));
        try (var recording = new CompressedLineFile(folder.resolve(RecordingEntry.FILE_NAME));
                var receipts = new ReceiptFile(folder.resolve("fra" + ReceiptFile.SUFFIX))) {
            receipts.add(RECEIPT);
            for (RecordingEntry event : events) {
                recording.add(NodeHttpClient.JSON.writeValueAsString(event));
            }
        }
        return FreshnessAudit.of(folder, faults.stream().map(Fault::parse).toList(), START, findings);
    }
}
