package skycube.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;

class RejectedLinesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ship-edge-7-0123456789abcdef | {"ts":1.5,"client":"203.0.113.7"} | false
            ship-0123456789abcdef        | 203.0.113.7 - - GET /?token=1     | false
            ship-edge-7-0123456789abcdef | {"skycube_unfit":"no time"}       | true
            ship-orders                  | {"ts":1.5}                        | true
            """)
    void theTextOfALogsLineIsNotShown(String producer, String text, boolean isShown) {
        var lines = new RejectedLines();

        lines.add(
                new ParsedBody(
                        new BatchBuilder(Schema.CDN).build(),
                        List.of(new ParsedBody.BadLine(1, "why", text)),
                        1,
                        List.of()),
                producer,
                0);

        assertThat(lines.newestFirst().getFirst().line())
                .isEqualTo(new ParsedBody.BadLine(1, "why", isShown ? text : ""));
    }
}
