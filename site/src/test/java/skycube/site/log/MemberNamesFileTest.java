package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.wire.TopologyRefusedException;

class MemberNamesFileTest {
    @TempDir
    Path folder;

    @Test
    void aFolderWithALogTakesOtherAddressesAndAnotherOrderButNoOtherName() throws IOException {
        names("old.example", "n1", "n2", "slip").claim();
        names("old.example", "n1", "n2", "n3").claim();
        Files.createFile(folder.resolve("checkpoint"));

        names("new.example", "n3", "n1", "n2").claim();
        assertThatThrownBy(names("new.example", "n1", "n2", "n4")::claim)
                .isInstanceOf(TopologyRefusedException.class)
                .hasMessageContaining("holds a log of n1, n2, n3");
    }

    @Test
    void aSlipInANameAtTheFirstStartAfterAnUpgradeBindsNothing() throws IOException {
        Files.createFile(folder.resolve("checkpoint"));
        names("old.example", "n1", "n2", "slip").claim();

        assertThatNoException().isThrownBy(names("old.example", "n1", "n2", "n3")::claim);
    }

    private MemberNamesFile names(String host, String... names) {
        return new MemberNamesFile(
                folder,
                Stream.of(names)
                        .map(name -> new LogConfig.Member(name, host, 1))
                        .toList());
    }
}
