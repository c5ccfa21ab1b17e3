package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.formats.FormatResolver;
import skycube.formats.LineFormat;

/** A lost state is noticed although one of the starts had a wrong format. */
class MendedFormatTest extends ShippingFixture {
    private static final LineFormat RIGHT = FormatResolver.nginx("$msec $request_uri", Map.of());

    @BeforeEach
    void writeLog() throws IOException {
        Files.write(
                log,
                IntStream.range(0, 300)
                        .mapToObj("1699000000.%1$03d /%1$d"::formatted)
                        .toList());
    }

    @Test
    void theLostStateBeganWithAWrongFormat() throws Exception {
        ship();
        format = RIGHT;
        ship();

        assertANewStateIsRefused();
    }

    @Test
    void theNewStateBeginsWithAWrongFormat() throws Exception {
        format = RIGHT;
        ship();
        format = LineFormat.json();

        assertANewStateIsRefused();
    }

    private void assertANewStateIsRefused() throws IOException {
        state = Files.createDirectory(home.resolve("new-state"));
        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
        assertThat(site.records()).hasSize(300);
    }
}
