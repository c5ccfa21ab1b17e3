package skycube.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.StoreTable;

class StoreTableTest {
    @Test
    void noTwoTablesShareTheirFirstByte() {
        List<Byte> firstBytes =
                Stream.of(StoreTable.values()).map(table -> table.prefix()[0]).toList();

        assertThat(firstBytes).doesNotHaveDuplicates();
    }
}
