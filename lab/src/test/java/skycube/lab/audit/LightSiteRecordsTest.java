package skycube.lab.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.lab.traffic.HarshQueryMix;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.lab.traffic.Traffic;
import skycube.testing.Slow;

class LightSiteRecordsTest {
    private static final Profile PROFILE = Profile.DEFAULT.withDomains(50);
    private static final List<SiteLocation> PLACES = List.of(
            new SiteLocation("fra", "europe"), new SiteLocation("ams", "europe"), new SiteLocation("gru", "americas"));
    private static final double UNSEEN_PART = 0.1;

    @TempDir
    Path folder;

    @Test
    @Slow
    void weighingTheRecordsGivesWhatWritingOutEachPlayGives() throws Exception {
        List<PlayedBatch> batches = List.of(batch(0, 0), batch(1, 0), batch(2, 0), batch(3, 1), batch(4, UNSEEN_PART));
        String covered = "booked >= 1000 AND (site <> 'gru' OR position <= 4)";
        int rows = 0;
        try (var played = new LightSiteRecords(Schema.CDN, batches, _ -> 1, folder);
                RawRecords written = writtenOut(batches.subList(0, 4))) {
            for (Query query : Stream.concat(
                            QueryMixGenerator.mix(100, PROFILE, PLACES).stream(),
                            HarshQueryMix.mix(100, PROFILE, PLACES, 300).stream())
                    .toList()) {
                List<JsonNode> expected = rows(written, query, covered);
                assertThat(ValueComparison.difference(expected, rows(played.seenBy(query.sql()), query, covered)))
                        .as(query.sql())
                        .isEmpty();
                rows += expected.size();
            }
        }
        assertThat(rows).isGreaterThan(500);
    }

    /** The first two sites play it alike, so that they share a mix. */
    private static PlayedBatch batch(int number, double floodPart) {
        var plays = new ArrayList<PlayedBatch.Play>();
        IntStream.range(0, PLACES.size())
                .forEach(site -> new Random(10L * number + site / 2)
                        .longs(3, 0, 6)
                        .forEach(second ->
                                plays.add(new PlayedBatch.Play(PLACES.get(site), second + 1, 1000 * second))));
        return new PlayedBatch(() -> new Traffic(PROFILE, "reel", number), 1_000, floodPart, plays);
    }

    private RawRecords writtenOut(List<PlayedBatch> batches) throws Exception {
        var truth = new RawRecords(Schema.CDN, folder);
        for (PlayedBatch batch : batches) {
            for (PlayedBatch.Play play : batch.plays()) {
                String start = "{\"position\":%d,\"booked\":%d,".formatted(play.position(), play.bookedMillis());
                String lines =
                        new String(batch.source().get().lines(batch.records(), 0, 1_000), UTF_8).replace("{", start);
                truth.add(play.place(), new ByteArrayInputStream(lines.getBytes(UTF_8)));
            }
        }
        return truth;
    }

    private static List<JsonNode> rows(Oracle oracle, Query query, String covered) throws SQLException {
        try (ScratchDatabase.Rows rows = oracle.open(SelectClauses.parse(query.sql()), covered)) {
            return rows.next(Integer.MAX_VALUE);
        }
    }
}
