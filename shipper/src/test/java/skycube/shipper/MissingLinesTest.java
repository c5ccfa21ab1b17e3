package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that are in no file cannot be saved. The shipper reports their signs, and ships on. */
class MissingLinesTest extends TimedLogFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatIsEmptiedInPlaceIsReportedOnce(boolean isCopied) throws Exception {
        serve(log, 0, 5);
        ship();
        if (isCopied) {
            Files.copy(log, rotated(1));
            Files.write(log, new byte[0]);
        } else {
            Files.move(log, rotated(1));
        }
        serve(log, 5, 5);

        assertThat(logOf(this::ship).contains("copytruncate")).isEqualTo(isCopied);
        assertThat(hasMetricOfMissingLines).isEqualTo(isCopied);

        serve(log, 10, 5);
        assertThat(logOf(this::ship)).doesNotContain("WARN");
        assertEachSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatCameAndWentDuringAStopIsReportedByTheGapThatItLeaves(boolean isDeleted) throws Exception {
        serve(log, 0, 5);
        ship();
        Files.move(log, rotated(2));
        serve(rotated(1), 5, 60);
        if (isDeleted) {
            Files.delete(rotated(1));
        }
        serve(log, 65, 5);

        assertThat(logOf(this::ship).contains("have a gap from")).isEqualTo(isDeleted);
        assertThat(hasMetricOfMissingLines).isEqualTo(isDeleted);

        assertThat(site.saved).hasSize(isDeleted ? 100 : 700);
    }

    @Test
    void aLogThatWasEmptiedDuringAStopIsReportedThoughItHasNoNewLine() throws Exception {
        serve(log, 0, 5);
        ship();
        Files.copy(log, rotated(1));
        Files.write(log, new byte[0]);

        assertThat(logOf(this::ship)).contains("copytruncate");
    }
}
