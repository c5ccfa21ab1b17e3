package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A health check makes equal lines on both sides of a rotation, which must not stop the shipper. */
class OrdinaryRotationTest extends TimedLogFixture {
    @BeforeEach
    void writeHalfAMinute() throws IOException {
        serve(log, 0, 30);
        flushHealthChecks(log);
    }

    @Test
    void aSecondWorkerFlushesTheSameSecondsIntoTheRenamedFile() throws Exception {
        ship();
        flushHealthChecks(Files.move(log, rotated(1)));
        serve(log, 32, 2);

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecondWorkerFlushesTheSameSecondsIntoTheEmptiedFile(boolean isRotatedAgainUnseen) throws Exception {
        ship();
        copyAndTruncate(rotated(1));
        flushHealthChecks(log);
        serve(log, 32, 2);
        if (isRotatedAgainUnseen) {
            copyAndTruncate(rotated(2));
        }

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastLineOfAFileThatWentToASubfolderComesAgain(boolean isCopied) throws Exception {
        ship();
        if (isCopied) {
            copyAndTruncate(inOldFolder("access.log.1"));
        } else {
            Files.move(log, inOldFolder("access.log.1"));
        }
        request(log, 31, "/ready");

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void theLastLineOfAFileThatWentOutsideTheFolderComesAgain() throws Exception {
        try (Shipper shipper = start()) {
            shipper.run(true);
            Files.move(log, home.resolve("access.log.1"));
            request(log, 31, "/ready");

            shipper.run(true);
        }
        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 200})
    void aLogThatIsCutInPlaceAfterBeingCopiedIsStillRefused(int keptLines) throws Exception {
        serve(log, 32, 2);
        ship();
        Files.copy(log, rotated(1));
        Files.write(log, written.subList(written.size() - keptLines, written.size()));

        assertThatThrownBy(this::ship).hasMessageContaining("holds lines that were read from");
    }

    private void flushHealthChecks(Path file) throws IOException {
        for (int second = 30; second <= 31; second++) {
            request(file, second, "/health");
            request(file, second, "/ready");
        }
    }

    private void copyAndTruncate(Path copy) throws IOException {
        Files.copy(log, copy);
        Files.write(log, new byte[0]);
    }
}
