package skycube.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.FileOperations;
import skycube.wire.FormatVersions;

class DataFolderTest {
    @TempDir
    Path folder;

    @Test
    void oneProcessAtATimeHoldsIt() throws IOException {
        try (var _ = DataFolder.lock(folder, "hub east")) {
            assertThatThrownBy(() -> DataFolder.lock(folder, "hub east")).hasMessageContaining("another process");
        }
        DataFolder.lock(folder, "hub east").close();
    }

    @Test
    void aFolderIsClosedToOtherUsersOnceItIsKnownToBeTheOwners() throws IOException {
        var wide = PosixFilePermissions.fromString("rwxr-xr-x");
        DataFolder.lock(folder, "hub east").close();
        Files.setPosixFilePermissions(folder, wide);

        assertRefusedUnchanged("hub west", "belongs to hub east");
        assertThat(Files.getPosixFilePermissions(folder)).isEqualTo(wide);

        DataFolder.lock(folder, "hub east").close();
        assertThat(Files.getPosixFilePermissions(folder)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void aFailedWriteInvitesAnotherStartButAWrongPathDoesNot() throws IOException {
        Files.createSymbolicLink(folder.resolve("identity"), Path.of("/dev/full"));
        Path file = Files.createFile(folder.resolve("file"));

        assertThat(Stream.of(folder, file, file.resolve("below")))
                .map(path -> catchThrowableOfType(CommandFailure.class, () -> DataFolder.lock(path, "hub east"))
                        .exitCode())
                .containsExactly(CommandFailure.BROKEN, CommandFailure.MISCONFIGURED, CommandFailure.MISCONFIGURED);
    }

    @Test
    void anotherNodesFolderIsRefused() throws IOException {
        DataFolder.lock(folder, "hub east").close();

        assertThatThrownBy(() -> DataFolder.lock(folder, "hub west")).hasMessageContaining("belongs to hub east");
    }

    @Test
    void aFolderThatAnotherWasCopiedOverIsRefusedToBothOwners(@TempDir Path other) throws IOException {
        DataFolder.lock(folder, "hub east").close();
        DataFolder.lock(other, "hub west").close();
        for (Path file : FileOperations.list(other)) {
            Files.copy(file, folder.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }

        assertRefusedUnchanged("hub east", "mixes the folders of hub east and hub west");
        assertRefusedUnchanged("hub west", "mixes the folders of hub east and hub west");
    }

    @Test
    void eitherLabelAloneKeepsOthersOutAndRestoresTheOther() throws IOException {
        DataFolder.lock(folder, "hub east").close();
        List<Path> labels = FileOperations.list(folder);
        addData("store");

        assertThat(labels).hasSize(2);
        for (Path label : labels) {
            Files.delete(label);
            assertRefusedUnchanged("hub west", "belongs to hub east");
            DataFolder.lock(folder, "hub east").close();
            assertThat(label).exists();
        }
    }

    @Test
    void dataWithoutALabelIsRefused() throws IOException {
        addData("store");

        assertRefusedUnchanged("hub east", "no label that says whose");
    }

    @Test
    void whatAFileSystemOrACrashAtTheFirstStartLeavesCountsAsEmpty() throws IOException {
        addData("lost+found");
        addData(".snapshot");
        Files.createDirectories(folder.resolve("log/segments"));
        Files.writeString(folder.resolve("identity"), "skycube 2 hu");

        DataFolder.lock(folder, "hub east").close();

        assertRefusedUnchanged("hub west", "belongs to hub east");
    }

    @Test
    void aFolderOfAnotherFormatIsRefused() throws IOException {
        byte[] owner = "hub east".getBytes(StandardCharsets.UTF_8);
        Files.writeString(
                folder.resolve("identity"),
                "skycube 1 hub east %08x\n".formatted(FileOperations.checksum(owner, 0, owner.length)));
        assertRefusedUnchanged("hub east", "an older version of Skycube, in format 1");

        Files.writeString(folder.resolve("identity"), new OwnerLabel(99, "hub east").line());
        assertRefusedUnchanged("hub east", "a newer version of Skycube, in format 99");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 8})
    void aFolderOfAnEarlierReleaseIsTakenAndThenLabelledSoThatThatReleaseRefusesIt(int format) throws IOException {
        var before = new OwnerLabel(format, "hub east");
        Files.writeString(folder.resolve("identity"), before.line());
        Files.createFile(folder.resolve(before.fileName()));
        addData("store");
        assertRefusedUnchanged("hub west", "belongs to hub east");

        DataFolder.lock(folder, "hub east").close();

        var now = new OwnerLabel(9, "hub east");
        assertThat(folder.resolve("identity")).hasContent(now.line());
        assertThat(folder.resolve(now.fileName())).exists();
        assertThat(folder.resolve(before.fileName())).doesNotExist();
    }

    @Test
    void theNextReleaseLeavesAFolderToThisOneUntilItsFormatIsConfirmed() throws IOException {
        var next = new FormatVersions(FormatVersions.FOLDER.newest(), FormatVersions.FOLDER.newest() + 1);
        DataFolder.lock(folder, new FolderOwner("hub east", List.of()), "", next)
                .close();
        DataFolder.lock(folder, "hub east").close();

        try (var upgraded = DataFolder.lock(folder, new FolderOwner("hub east", List.of()), "", next)) {
            upgraded.raiseFormat(next.newest());
            upgraded.raiseFormat(next.oldest());
        }
        DataFolder.lock(folder, new FolderOwner("hub east", List.of()), "", next)
                .close();

        assertRefusedUnchanged("hub east", "a newer version of Skycube, in format " + next.newest());
    }

    private void addData(String subfolder) throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve(subfolder)).resolve("file"), "data");
    }

    private void assertRefusedUnchanged(String owner, String message) throws IOException {
        Map<Path, String> before = contents();
        assertThatThrownBy(() -> DataFolder.lock(folder, owner))
                .isInstanceOfSatisfying(
                        CommandFailure.class,
                        failure -> assertThat(failure.exitCode()).isEqualTo(CommandFailure.MISCONFIGURED))
                .hasMessageContaining(message);
        assertThat(contents()).isEqualTo(before);
    }

    private Map<Path, String> contents() throws IOException {
        var contents = new TreeMap<Path, String>();
        for (Path entry : FileOperations.list(folder)) {
            contents.put(entry, Files.isDirectory(entry) ? "" : Files.readString(entry));
        }
        return contents;
    }

    @Test
    void noFlippedBitInItsLabelLocksTheOwnerOut() throws IOException {
        DataFolder.lock(folder, "hub east").close();
        byte[] label = Files.readAllBytes(folder.resolve("identity"));

        for (int at = 0; at < label.length; at++) {
            byte[] damaged = label.clone();
            damaged[at] ^= (byte) (1 << at % 8);
            Files.write(folder.resolve("identity"), damaged);
            DataFolder.lock(folder, "hub east").close();
            assertThat(folder.resolve("identity")).hasBinaryContent(label);
        }
    }
}
