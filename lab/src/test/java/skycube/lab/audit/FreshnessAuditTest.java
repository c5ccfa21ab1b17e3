package skycube.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;

class FreshnessAuditTest {
    private static final long START = 1_800_000_000_000L;
    private static final Receipt RECEIPT = new Receipt(7, START, START + 100, START + 100, START + 1_000, 0, 10, 0);

    @TempDir
    Path folder;

    private final Findings findings = new Findings();

    @Test
    void freshnessRunsFromTheReceiptToTheFirstAnswerThatCoversIt() throws IOException {
        FreshnessAudit timing = timing(List.of(), seen(1_500, 6), seen(2_000, 7), seen(30_000, 9));

        assertThat(timing.freshness().getTotalCount()).isOne();
        assertThat(timing.freshness().getMaxValue()).isEqualTo(1_000);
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

    private static RecordingEntry seen(long afterMillis, long through) {
        return new RecordingEntry.Seen(
                START + afterMillis, 0, 0, START, RecordingEntry.State.EXACT, 0, new long[] {through});
    }

    private FreshnessAudit timing(List<String> faults, RecordingEntry... answers) throws IOException {
        var events = new ArrayList<>(List.of(answers));
        events.addFirst(new RecordingEntry.Begun(
                List.of("east"), List.of(new RegisteredQuery("errors", "", 60_000, 60_000, START)), List.of("fra")));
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
