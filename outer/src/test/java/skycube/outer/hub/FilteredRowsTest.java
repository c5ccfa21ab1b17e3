package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.columns.KeyFilter;
import skycube.sql.Row;

class FilteredRowsTest {
    @Test
    void everyPageHasThePassingRowsAlsoBeyondThoseThatAreKeptInMemory() {
        List<Row> all = LongStream.range(0, 60_000)
                .mapToObj(number -> new Row(List.of(new Row.Exact(number % 7), new Row.Exact(number)), false))
                .toList();
        List<Row> own = all.stream()
                .filter(row -> (Long) row.values().getFirst().shown() >= 5)
                .toList();

        var rows = new FilteredRows(new PartFirstRows(all), new KeyFilter.Between(0, 5L, null), row -> row, 0);

        assertThat(rows.page(0, Integer.MAX_VALUE)).isEqualTo(own);
        assertThat(rows.page(12_345, 3)).isEqualTo(own.subList(12_345, 12_348));
        assertThat(rows.page(own.size(), 3)).isEmpty();
    }
}
