package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;

class RowLevelAccessFilterTest {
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
