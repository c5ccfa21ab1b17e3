package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresFunctionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'GoogleBot/2' ~* 'bot' | true
            'GoogleBot/2' !~* '^bot' | true
            regexp_like('GoogleBot/2', 'bot') | false
            btrim('/a/b/', '/') | a/b
            substring('/a.jpg?v=1' from '[.]([a-z]+)') | jpg
            substring('/a(1).jpg' from '[(][0-9]') | (1
            substring('/a' from '[0-9]') |
            substring('/abc', '2') | abc
            to_char(TIMESTAMP '2027-01-08 21:05:09.25', 'Dy DD Mon YYYY"T"HH24MISS.MS, HH12 AM 5%') | Fri 08 Jan 2027T210509.250, 09 PM 5%
            to_timestamp('2027-01-08 21:05:09', 'YYYY-MM-DD HH24:MI:SS.US') | 2027-01-08 21:05:09
            to_date('08/01/2027', 'DD/MM/YYYY') | 2027-01-08
            date_bin('15 minutes', TIMESTAMP '2027-01-08 21:05:09', '2001-01-01 00:02:30') | 2027-01-08 21:02:30
            date_trunc('day', TIMESTAMPTZ '2027-01-08 21:05:09+00', 'Asia/Tokyo') | 2027-01-08 15:00:00+00
            [width_bucket(n, 10, 30, 4) FOR n IN [9, 10, 15, 29, 30, NULL]] | [0, 1, 2, 4, 5, NULL]
            width_bucket(25, 30, 10, 4) | 2
            pg_size_pretty(2048::HUGEINT) | 2.0 KiB
            """)
    void aFunctionThatDuckDbLacksHasItsValue(String call, String value) throws Exception {
        var answer = new Oracle(0, 1).answer("SELECT CAST((" + call + ") AS VARCHAR)");

        assertThat(Oracle.rowsOf(answer).getFirst().values().getFirst().shown()).isEqualTo(value);
    }

    @Test
    void itCostsWhatDuckDbsSpellingDoes() throws Exception {
        String sql = "SELECT %s AS t, median(bytes) AS m FROM requests WHERE %s GROUP BY 1";

        assertThat(Oracle.cut(sql.formatted("to_char(ts, 'YYYY-MM-DD HH24')", "path ~* 'video'"))
                        .parts())
                .isEqualTo(
                        Oracle.cut(sql.formatted("strftime(ts, '%Y-%m-%d %H')", "regexp_matches(path, 'video', 'i')"))
                                .parts());
    }
}
