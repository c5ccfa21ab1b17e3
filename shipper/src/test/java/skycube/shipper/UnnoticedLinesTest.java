package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import skycube.shipper.refusal.ShipperStopException;
import skycube.testing.KnownBug;

/** Lines that the shipper loses or doubles without an error. */
class UnnoticedLinesTest extends ShippingFixture {
    @Test
    @KnownBug(value = "a file is recognised by a sample of its lines", failsWith = "its own line")
    void aFileThatDiffersFromAnotherOnlyInALineThatWasNotSampledIsNoCopy() throws Exception {
        write(log, 1_000);
        ship();
        var lines = new ArrayList<>(Files.readAllLines(log));
        lines.set(700, lines.get(700).replace("\"/\"", "\"x\""));
        Files.delete(log);
        Files.write(log, lines);

        try {
            ship();
        } catch (ShipperStopException _) {
            return; // A refusal loses nothing.
        }

        assertThat(site.records().contains(lines.get(700)))
                .as("its own line is saved")
                .isTrue();
    }

    @Test
    @KnownBug(value = "a shipper that begins at the end asks the site nothing", failsWith = "saved")
    void aSecondShipperThatBeginsAtTheEndOfALogDoesNotSendItsLinesAgain() throws Exception {
        write(log, 10);
        ship();
        Path first = state;
        state = Files.createDirectory(home.resolve("second"));
        cluster = "its locks are not seen here";
        fromEnd = true;
        try {
            ship();
            write(log, 10);
            ship();
            state = first;
            ship();
        } catch (ShipperStopException _) {
            return; // One of the two has stopped.
        }

        assertEachSavedOnce();
    }
}
