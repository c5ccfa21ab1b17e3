package skycube.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a batch that was not saved is sent,                 10, skycube 20 fra, 10, 10, 20
            one that was saved is sent again for its receipt,   10, skycube 20 fra, 20, 10, 20
            the site has forgotten the producer,                10, skycube 20 fra,   , 10, 20
            the offsets were set back,                           5, '',             20, 20, 20
            the offsets were set forward,                       30, '',             20, 30, 30
            the group was deleted and starts anew at the end,   30, skycube 30 ?,   20, 20, 20
            the group has moved to this site,                   30, skycube 30 gru,   , 30, 30
            """)
    void aMemberGoesOnWhereNothingIsLostOrSavedTwice(
            String situation, long offset, String metadata, Long savedTo, long done, long batchEnd) {
        Progress committed = Progress.of(new OffsetAndMetadata(offset, metadata), "fra");

        assertThat(committed.resumedAt("fra", savedTo == null ? OptionalLong.empty() : OptionalLong.of(savedTo)))
                .isEqualTo(new Progress(done, batchEnd, "fra"));
    }
}
