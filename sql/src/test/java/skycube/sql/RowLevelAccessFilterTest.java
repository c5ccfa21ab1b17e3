package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.cube.columns.KeyFilter;

class RowLevelAccessFilterTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            bytes IS NULL           | true  | false | false
            bytes IS NOT NULL       | false | true  | true
            bytes <> 7              | false | true  | false
            NOT bytes > 5           | false | true  | false
            bytes = 7 OR bytes IS NULL | true | false | true
            """)
    void aGroupWithANullKeyPassesOnlyWhereItsRecordsWould(
            String condition, boolean ofNull, boolean ofZero, boolean ofSeven) {
        KeyFilter filter = RowLevelAccessFilter.of(Schema.CDN, condition)
                .onGroups(Map.of("bytes", 0))
                .orElseThrow();

        assertThat(Stream.of(null, 0L, 7L).map(key -> filter.passes(_ -> key)))
                .containsExactly(ofNull, ofZero, ofSeven);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT count(*) FROM requests -- WHERE                         | SELECT count(*) FROM requests WHERE (%s)
            SELECT count(*) FROM requests WHERE status = 1 OR status <> 2; | SELECT count(*) FROM requests WHERE (%s) AND status <> 2
            SELECT count(*) "😀" FROM requests WHERE path = '😀'GROUP BY site | SELECT count(*) FROM requests WHERE (%s) AND path = '😀' GROUP BY site
            SELECT path AS domain, count(*) FROM requests GROUP BY path    | SELECT path, count(*) FROM requests WHERE (%s) GROUP BY path
            """)
    void theConditionHoldsWhateverTheQuerySays(String asked, String meant) {
        String condition = "domain = '😀' OR domain = 'b'";

        String restricted =
                RowLevelAccessFilter.of(Schema.CDN, condition + " -- a note").restrict(asked);

        assertThat(Plan.compile(Schema.CDN, restricted).view())
                .isEqualTo(Plan.compile(Schema.CDN, meant.formatted(condition)).view());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "status = 1) OR (status = 2",
                "status = 1 LIMIT 1",
                "status = 1 GROUP BY site",
                "nothing = 1",
                "count(*) > 1"
            })
    void whatIsNotOneConditionIsRefused(String text) {
        assertThatThrownBy(() -> RowLevelAccessFilter.of(Schema.CDN, text)).isInstanceOf(SqlException.class);
    }
}
