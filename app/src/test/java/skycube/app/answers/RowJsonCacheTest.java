package skycube.app.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.http.Json;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;

class RowJsonCacheTest {
    private static final int ROWS = 1_000;
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT path, count(*) AS n FROM requests GROUP BY path");

    /** What is written at once is held for as long as a slow reader takes. JSON spells a control character in six bytes. */
    @ParameterizedTest
    @ValueSource(strings = {"x", "\u0007"})
    void aPageOfLongRowsIsWrittenInSmallParts(String letter) throws IOException {
        IntFunction<String> pathOf = row -> "%04d".formatted(row) + letter.repeat(4_000);
        var keys = new NumberedKeySet();
        IntStream.range(0, ROWS)
                .forEach(row ->
                        keys.add(new GroupKeyBuilder().text(pathOf.apply(row)).toArray()));
        long[][] counts = {LongStream.rangeClosed(1, ROWS).toArray()};
        var text = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] part, int from, int length) {
                assertThat(length).isLessThan(1_100_000);
                super.write(part, from, length);
            }
        };

        text.write('[');
        new RowJsonCache()
                .write(PLAN.outputs(), PLAN.evaluate(new BoundedGroups(keys, counts, counts, null)), 0, ROWS, text);
        text.write(']');

        JsonNode rows = Json.MAPPER.readTree(text.toByteArray());
        assertThat(rows.size()).isEqualTo(ROWS);
        IntStream.range(0, ROWS)
                .forEach(row -> assertThat(rows.get(row).path("path").asText()).isEqualTo(pathOf.apply(row)));
    }
}
