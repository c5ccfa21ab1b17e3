package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import skycube.shipper.files.Compression;

class DryRunTest extends ShippingFixture {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    @Test
    void itPrintsEveryRecordOfACompressedFileInOrderAndNamesTheLinesThatDoNotFit() throws Exception {
        write(log, 3);
        Files.writeString(log, "garbage\n", APPEND);
        writeBytes(log, 17 << 20);
        Files.writeString(log, Files.readString(log).strip());
        Path file = FileTools.compress(log, Compression.GZIP);

        String logged =
                logOf(() -> assertThat(new DryRun(format, out).print(file)).isEmpty());

        assertThat(out.toString(UTF_8).lines().toList()).isEqualTo(written);
        assertThat(logged).contains("line 4: the line is not a JSON object");
    }

    @Test
    void aWrongFormatIsAProblem() throws Exception {
        Files.writeString(log, "garbage\n");

        assertThat(new DryRun(format, out).print(log))
                .singleElement()
                .asString()
                .contains("do not fit the format");
    }
}
