package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtocolTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a line of a log, 32 30 32 37 2d 30 31 2d 30 39, unexpected byte",
        "a name of 2 GB, 04 00000001 7fffffff, too large",
        "a negative length, 04 00000001 ffffffff, too large",
        "a value of 2 GB, 04 00000001 00000000 00000000 05 05 7fffffff, too large",
        "rows without end, 04 00000000 05 05 05 05 05 05 05 05 05 05 05 05, too large",
        "a row of an unknown kind, 04 00000000 09, unexpected byte",
        "a message of 2 GB, 07 00 7fffffff, too large",
        "a failure of an unknown kind, 07 f0, unknown kind"
    })
    void aReplyThatMakesNoSenseIsRefusedBeforeAnythingIsAllocated(String what, String hex, String complaint) {
        var in = new DataInputStream(new ByteArrayInputStream(HexFormat.of().parseHex(hex.replace(" ", ""))));

        assertThatThrownBy(() -> {
                    Protocol.readKind(in, Protocol.COLUMNS);
                    var _ = new ResultTable(Protocol.readColumns(in), in, 64);
                })
                .as(what)
                .hasMessageContaining(complaint);
    }
}
