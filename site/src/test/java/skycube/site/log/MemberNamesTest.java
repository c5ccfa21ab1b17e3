package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.wire.TopologyRefusedException;

class MemberNamesTest {
    @TempDir
    Path folder;

    @Test
    void aFolderWithALogTakesOtherAddressesAndAnotherOrderButNoOtherName() throws IOException {
        MemberNames.claim(folder, members("old.example", "n1", "n2", "slip"));
        MemberNames.claim(folder, members("old.example", "n1", "n2", "n3"));
        Files.createFile(folder.resolve("checkpoint"));

        MemberNames.claim(folder, members("new.example", "n3", "n1", "n2"));
        assertThatThrownBy(() -> MemberNames.claim(folder, members("new.example", "n1", "n2", "n4")))
                .isInstanceOf(TopologyRefusedException.class)
                .hasMessageContaining("holds a log of n1, n2, n3");
    }

    private static List<LogConfig.Member> members(String host, String... names) {
        return Stream.of(names).map(name -> new LogConfig.Member(name, host, 1)).toList();
    }
}
