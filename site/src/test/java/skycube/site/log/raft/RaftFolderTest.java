package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two copies of a folder are mixed. The older ends in entries that were never committed, just where a newer file begins. */
class RaftFolderTest {
    @TempDir
    Path root;

    private Path folder;

    @BeforeEach
    void makeFolder() throws IOException {
        folder = Files.createDirectories(root.resolve(RatisSettings.GROUP.getUuid() + "/current"));
    }

    @Test
    void newerFilesDoNotContinueABackupThatWasCopiedOverThem() throws IOException {
        write("log_0-9", 1, 0, 9);
        write("log_inprogress_10", 3, 10, 14);
        Files.writeString(folder.resolve("raft-meta"), "term=1\n");

        new RaftFolder(root).prepare(new EntryId(1, 2), 0);

        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("log_0-9", "raft-meta");
    }

    @Test
    void anOldOpenFileDoesNotLeadUpToANewerCopyThatWasPutOverIt() throws IOException {
        write("log_inprogress_0", 1, 0, 9);
        write("log_inprogress_10", 3, 10, 14);
        Files.writeString(folder.resolve("raft-meta"), "term=3\n");

        new RaftFolder(root).prepare(new EntryId(3, 12), 0);

        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("log_10-14", "raft-meta");
    }

    @Test
    void aLostTermCostsNoEntry() throws IOException {
        write("log_0-9", 1, 0, 9);
        write("log_inprogress_10", 3, 10, 14);

        new RaftFolder(root).prepare(new EntryId(1, 2), 0);

        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("log_0-9", "log_10-14", "raft-meta");
    }

    private void write(String name, long term, long first, long last) throws IOException {
        try (var out = new SegmentedRaftLogOutputStream(
                folder.resolve(name).toFile(), false, 1 << 20, 4096, ByteBuffer.allocateDirect(4096))) {
            for (long index = first; index <= last; index++) {
                out.write(
                        LogEntryProto.newBuilder().setTerm(term).setIndex(index).build());
            }
        }
    }
}
