package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest
    @ValueSource(strings = {"only_if = fastly_is_edge ture", "skip = .*fastly_is_edge"})
    void theLinesThatASlipPassesOverCountOnceItIsMended(String slip) throws Exception {
        format = fastlyWith(slip);
        append(0, 10, true);
        append(10, 15, false);
        assertThat(ship()).singleElement().asString().contains("has passed over every line");

        format = fastlyWith("only_if = fastly_is_edge true");

        assertThat(ship()).isEmpty();
        assertThat(site.records()).doesNotHaveDuplicates().hasSize(10);
        assertThat(keptLines()).isEmpty();
    }

    @Test
    void aConditionThatHasLetALineCountIsTrustedAfterARestart() throws Exception {
        format = fastlyWith("only_if = fastly_is_edge true");
        append(0, 5, true);
        ship();
        append(5, 50, false);

        assertThat(ship()).isEmpty();
        assertThat(keptLines()).isEmpty();
    }

    private LineFormat fastlyWith(String setting) throws IOException {
        Path file = Files.writeString(home.resolve("own.format"), "like = fastly\n" + setting);
        return FormatResolver.of(file.toString(), Optional.empty(), Map.of());
    }

    private static LineFormat fastly(StockFormats stock) {
        return FormatResolver.of("fastly", Optional.empty(), Map.of(), stock);
    }

    private void append(int from, int to, boolean isEdge) throws IOException {
        var lines = IntStream.range(from, to).mapToObj(n -> LINE.formatted(1_699_000_000 + n, n, isEdge));
        Files.write(log, lines.toList(), CREATE, APPEND);
    }
}
