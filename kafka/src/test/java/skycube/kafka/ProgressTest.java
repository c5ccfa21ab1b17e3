package skycube.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            # the offset and its metadata | the site's newest batch, and its note | kept to | where to go on
            a batch that was not saved is sent,                 10, skycube 20 fra, 10, 10, 20,  0, 10, 20
            one that was saved is sent again for its receipt,   10, skycube 20 fra, 20, 10, 20,  0, 10, 20
            the site has forgotten the producer,                10, skycube 20 fra,  0,   ,   ,  0, 10, 20
            the offsets were set back,                           5, '',             20,   ,   ,  0, 20, 20
            the offsets were set forward,                       30, '',             20, 10, 20,  0, 30, 30
            the group was deleted and starts anew at the end,   30, skycube 30 ?,   20,   ,   ,  0, 20, 20
            the group has moved to this site,                   30, skycube 30 gru,  0,   ,   ,  0, 30, 30
            a deleted group's partition has had no batch,        0, skycube 0 ?,     0,  7,  7,  0,  7,  7
            its last batch had only bad records,                 0, skycube 0 ?,    20, 27, 27,  0, 27, 27
            it was killed before it had kept those,              0, skycube 0 ?,    20, 20, 27, 15, 20, 27
            it was killed just after that,                       0, skycube 0 ?,    20, 20, 27, 27, 27, 27
            it was killed before it had a batch's receipt,       0, skycube 0 ?,    20, 10, 20, 10, 10, 20
            it was killed once that batch's bad ones were kept,  0, skycube 0 ?,    20, 10, 20, 11, 20, 20
            Kafka has lost the group's newest offsets,          10, skycube 10 fra, 20,   ,   ,  0,   ,
            it has lost those of a batch of bad records,        10, skycube 10 fra, 10, 20, 20,  0,   ,
            """)
    void aMemberGoesOnWhereNothingIsLostOrSavedTwiceOrElseNowhere(
            String situation,
            long offset,
            String metadata,
            long savedTo,
            Long noted,
            Long notedBatchEnd,
            long keptTo,
            Long done,
            Long batchEnd) {
        Progress committed = Progress.of(new OffsetAndMetadata(offset, metadata), "id");
        var atSite = noted == null
                ? new ProgressAtSite(savedTo, -1, 0, -1)
                : new ProgressAtSite(savedTo, noted, notedBatchEnd, -1);

        assertThat(atSite.reconcile(committed, "fra", () -> keptTo))
                .isEqualTo(Optional.ofNullable(done)
                        .map(from -> Progress.at(from, "fra").withBatchTo(batchEnd)));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a quiet partition,                    0,  7,  7, false
            one that was idle after its batch,   20, 20, 20, false
            one that went on with bad records,   20, 27, 27, false
            one whose batch was its last word,   20, 19, 20, true
            one whose site does not tell,        20, -1, 20, true
            """)
    void aDeletedGroupOfTheLastReleaseGoesOnWhereItsLeaseSays(
            String situation, long savedTo, long renewedAt, long done, boolean searchesForBatch) {
        Progress anew = Progress.at(0, Progress.UNREAD);
        var atSite = new ProgressAtSite(savedTo, -1, 0, renewedAt);

        assertThat(atSite.reconcile(anew, "fra", () -> 0)).hasValue(Progress.at(done, "fra"));
        assertThat(atSite.lacksStartOfLastBatch(anew)).isEqualTo(searchesForBatch);
    }

    @Test
    void anOffsetHoldsOnlyWithItsTopicsIdAndItsEpoch() {
        var progress = new Progress(10, 20, "fra", 3, List.of("#", "#Fields: date time"));
        OffsetAndMetadata stored = progress.toOffset("old");

        assertThat(Progress.of(stored, "old")).isEqualTo(progress);
        assertThat(progress.position().leaderEpoch()).hasValue(3);
        assertThat(Progress.of(stored, "new")).isEqualTo(Progress.at(0, Progress.UNREAD));
    }

    @Test
    void headersThatABrokerWouldRefuseAreLeftOut() {
        Progress progress = Progress.at(7, "fra");

        OffsetAndMetadata stored = progress.withHeaders(List.of("#Fields: " + "name ".repeat(1_000)))
                .toOffset("id");

        assertThat(Progress.of(stored, "id")).isEqualTo(progress);
    }
}
