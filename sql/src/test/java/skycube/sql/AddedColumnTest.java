package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column.Field;
import skycube.cube.Column.Type;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;

class AddedColumnTest {
    private static final Schema GROWN = SchemaGrowth.grown(
            Schema.CDN,
            new Schema(
                    "requests",
                    Stream.concat(Schema.CDN.fields().stream(), Stream.of(new Field("customer", Type.TEXT, 5, false)))
                            .toList(),
                    Schema.CDN.levels()),
            _ -> false);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT domain AS customer, sum(bytes) FROM requests GROUP BY customer",
                "SELECT domain AS customer, count(*) FROM requests GROUP BY domain, customer HAVING customer <> 'a' ORDER BY customer"
            })
    void aStoredQueryKeepsItsMeaningWhenAColumnTakesTheNameOfItsAlias(String sql) {
        assertThat(Plan.compileStored(GROWN, sql).fingerprint())
                .isEqualTo(Plan.compile(Schema.CDN, sql).fingerprint());
        assertThatThrownBy(() -> Plan.compile(GROWN, sql)).hasMessageContaining("both a column and an alias");
    }
}
