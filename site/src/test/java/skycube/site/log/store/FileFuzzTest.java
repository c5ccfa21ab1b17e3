package skycube.site.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.MemoryRecords;
import skycube.testing.Slow;

/**
 * Any bytes are read or called corrupt, and nothing else happens. Checksums are mended first, or the search would never
 * get past them. A plain build replays the seeds; {@code JAZZER_FUZZ=1} searches for more.
 */
class FileFuzzTest {
    /** A checkpoint of version 4 and a segment of version 1: a seal, and a named producer's batch of one record. */
    private static final String CHECKPOINT =
            "U0tZQ0hLAAQBA4Cg8cKxNAAAAIDEpK6xNAABgKDxwrE0AQACAQKAoPHCsTR+IPtDeYQOEPcBgKDxwrE0CH4AAAKAoPHCsTQE"
                    + "AIC4mSkBgIiyoAICgIC/34ABA9APAQEIbGF0ZW5lc3MCNXMBAXABAAAAAAAAAAKAoPHCsTQMAAIBAICg8cKxNAAAAQAAAAAAAAAAAQFxCFNFTEVDVCAxAAEAiCcAAAAAAAAAAAAAAAAAAAAAZoDZLw==";

    private static final String SEGMENT =
            "U0tZUkVDAAEAAAAAAAAAAgAAAaMYXFAAAAABoxhcUAAAAAGjGFxQAAAAAAAAAABG2bFz4RfBzDa3AQEFgMDiheNoAAEBFgAA"
                    + "ABQotS/9IAtZAABleGFtcGxlLmNvbQEBBAAAAAsotS/9IAIRAAAvYQCQAwAACgAADgBfAsPg";

    @TempDir
    static Path folder;

    static Stream<byte[]> seeds() {
        return Stream.of(CHECKPOINT, SEGMENT).map(Base64.getDecoder()::decode);
    }

    @Test
    void sampleFilesAreRead() throws IOException {
        var segments = new SegmentFolder(folder.resolve("records"));
        var store = new SegmentStore(segments, Schema.CDN);
        Files.write(folder.resolve("checkpoint"), Base64.getDecoder().decode(CHECKPOINT));
        Checkpoint checkpoint = new CheckpointFile(folder.resolve("checkpoint"), store, segments).load();
        Files.write(segments.file(2), Base64.getDecoder().decode(SEGMENT));

        var domains = new ArrayList<String>();
        store.scan(
                new Span(0, Long.MAX_VALUE),
                2,
                booked -> domains.add(
                        booked.batch().texts(Schema.CDN.fields().getFirst()).text(0)));
        assertThat(domains).containsExactly("example.com");
        assertThat(checkpoint.state().catalog().live()).hasSize(1);
        assertThat(checkpoint.state().settingHistory().count()).isEqualTo(1);
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "3m")
    @Slow
    void anyBytesAreReadOrCalledCorrupt(byte[] bytes) throws IOException {
        try {
            switch (bytes.length < 4 ? 0 : bytes[3]) {
                case 'C' -> readAsCheckpoint(bytes.clone());
                case 'R' -> readAsSegment(bytes.clone());
                default -> CommandCodec.decode(Schema.CDN, bytes);
            }
        } catch (CorruptException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
    }

    private static void readAsCheckpoint(byte[] bytes) {
        ByteBuffer.wrap(bytes).putInt(bytes.length - 4, FileOperations.checksum(bytes, 0, bytes.length - 4));
        Checkpoint.decode(bytes, new MemoryRecords());
    }

    private static void readAsSegment(byte[] bytes) throws IOException {
        int head = BatchHeader.FILE_HEAD.length;
        int batch = head + BatchHeader.HEAD_BYTES;
        if (bytes.length >= batch) {
            ByteBuffer.wrap(bytes).putInt(batch - 8, FileOperations.checksum(bytes, batch, bytes.length));
            ByteBuffer.wrap(bytes).putInt(batch - 4, FileOperations.checksum(bytes, head, batch - 4));
        }
        Path file = folder.resolve("segment");
        try (var out = new RandomAccessFile(file.toFile(), "rw")) {
            out.write(bytes);
            out.setLength(bytes.length);
        }
        SegmentFile.verify(file, new SegmentIndex.Content(0, bytes.length, 0));
    }
}
