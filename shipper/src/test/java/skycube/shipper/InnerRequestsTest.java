package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.formats.FormatResolver;
import skycube.formats.LineFormat;
import skycube.formats.StockFormats;

/** Fastly logs a request again at its shield. The last release counted those lines, and this one does not. */
class InnerRequestsTest extends ShippingFixture {
    private static final String LINE = """
            {"timestamp":%d,"host":"a.b","url":"/%d","response_status":200,"response_body_size":9,"fastly_is_edge":%s}""";

    @Test
    void aShipperThatIsUpgradedWithASavedBatchUnderWayKeepsItsPlace() throws Exception {
        format = fastly(StockFormats.LAST_RELEASE);
        append(0, 5, false);
        append(5, 10, true);
        site.crashes = () -> !site.saved.isEmpty();
        assertThatThrownBy(this::ship).isInstanceOf(FakeSite.Crash.class);
        site.crashes = () -> false;
        Files.move(log, rotated(1));
        append(10, 20, false);
        append(20, 23, true);

        format = fastly(StockFormats.PRESENT);

        assertThat(ship()).isEmpty();
        assertThat(site.records()).doesNotHaveDuplicates().hasSize(10 + 3);
        assertThat(keptLines()).isEmpty();
    }

    @Test
    void aLostStateIsNoticedInALogThatBeginsWithHundredsOfThem() throws Exception {
        format = fastly(StockFormats.PRESENT);
        append(0, 300, false);
        append(300, 310, true);
        ship();
        state = Files.createDirectory(home.resolve("new-state"));

        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
        assertThat(site.records()).hasSize(10);
    }

    private static LineFormat fastly(StockFormats stock) {
        return FormatResolver.of("fastly", Optional.empty(), Map.of(), stock);
    }

    private void append(int from, int to, boolean isEdge) throws IOException {
        var lines = IntStream.range(from, to).mapToObj(n -> LINE.formatted(1_699_000_000 + n, n, isEdge));
        Files.write(log, lines.toList(), CREATE, APPEND);
    }
}
