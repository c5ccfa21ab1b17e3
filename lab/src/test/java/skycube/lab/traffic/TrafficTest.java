package skycube.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.lab.client.NodeHttpClient;

class TrafficTest {
    private static final long START = 1_800_000_000_000L;
    private static final Profile PROFILE = Profile.DEFAULT.withDomains(5_000);

    @Test
    void theSeedAndTheSiteDecideEveryRecord() {
        byte[] lines = new Traffic(PROFILE, "fra").lines(500, START, START + 20_000);

        assertThat(new Traffic(PROFILE, "fra").lines(500, START, START + 20_000))
                .isEqualTo(lines);
        assertThat(new Traffic(PROFILE, "gru").lines(500, START, START + 20_000))
                .isNotEqualTo(lines);
        assertThat(new Traffic(PROFILE.withSeed(2), "fra").lines(500, START, START + 20_000))
                .isNotEqualTo(lines);
    }

    @Test
    void paddedLinesHoldTheSameRecordsAsTheBatch() throws IOException {
        Batch batch = new Traffic(PROFILE, "fra").batch(300, START, START + 100);
        List<String> lines = new String(new Traffic(PROFILE, "fra").lines(300, START, START + 100, 500), UTF_8)
                .lines()
                .toList();

        assertThat(lines).hasSize(300).allMatch(line -> line.length() == 499);
        for (int record = 0; record < batch.size(); record++) {
            JsonNode line = NodeHttpClient.JSON.readTree(lines.get(record));
            assertThat(line.path("ts").asLong()).isEqualTo(batch.times()[record]);
            for (Column.Field field : Schema.CDN.fields()) {
                assertThat(line.path(field.name()).asText())
                        .isEqualTo(
                                field.type() == Column.Type.TEXT
                                        ? batch.texts(field).text(record)
                                        : Long.toString(batch.integers(field)[record]));
            }
        }
    }

    @Test
    void domainsAreDistinctAndDrawnInProportionToTheirWeights() {
        var domains = new Domains(PROFILE);
        var traffic = new Traffic(PROFILE, "fra");
        Map<String, Long> counts = Stream.generate(
                        () -> new String(traffic.next(START).domain(), UTF_8))
                .limit(400_000)
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        double total = IntStream.range(0, 5_000)
                .mapToDouble(domain -> domains.weight(domain, "fra", START))
                .sum();

        assertThat(IntStream.range(0, 5_000).mapToObj(domains::name).distinct()).hasSize(5_000);
        for (int domain = 0; domain < 10; domain++) {
            double expected = 400_000 * domains.weight(domain, "fra", START) / total;
            assertThat(counts.get(domains.name(domain)) / expected).isBetween(0.85, 1.15);
        }
    }

    @Test
    void aFloodBringsItsShareOfKeysThatNeverRepeat() {
        var traffic = new Traffic(PROFILE, "fra");
        traffic.flood(0.25);

        List<String> flood = Stream.generate(
                        () -> new String(traffic.next(START).domain(), UTF_8))
                .limit(20_000)
                .filter(domain -> domain.endsWith(Traffic.VICTIM))
                .toList();

        assertThat(flood).hasSizeBetween(4_700, 5_300).doesNotHaveDuplicates();
    }

    @Test
    void aReplayLoopsAndKeepsAwkwardText(@TempDir Path folder) throws IOException {
        String line =
                "{\"ts\":7,\"domain\":\"é.example\",\"path\":\"/\\\"\\\\\\n\",\"status\":200,\"bytes\":1,\"latency_us\":2}";
        Path file = Files.writeString(folder.resolve("real.ndjson"), line + "\n");

        List<String> lines =
                new String(Replay.of(file, 0).lines(3, 7, 8), UTF_8).lines().toList();

        assertThat(lines).hasSize(3);
        assertThat(NodeHttpClient.JSON.readTree(lines.getLast())).isEqualTo(NodeHttpClient.JSON.readTree(line));
    }
}
