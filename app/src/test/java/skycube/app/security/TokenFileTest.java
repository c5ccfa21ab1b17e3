package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
    private static final String TOKEN = "0123456789abcdef";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {TOKEN, "{\"role\": \"ingest\", \"token\": \"" + TOKEN + "\"}"})
    void aByteOrderMarkIsNoPartOfTheToken(String text) throws IOException {
        Path file = Files.writeString(folder.resolve("token"), "\uFEFF" + text + "\r\n");

        assertThat(TokenFile.tokenIn(file)).isEqualTo(TOKEN);
    }

    @Test
    void aFileThatFitsNoHeaderIsRefusedWithoutShowingIt() throws IOException {
        Path file = Files.writeString(folder.resolve("token"), "# for the edge\n" + TOKEN);

        assertThatThrownBy(() -> TokenFile.tokenIn(file))
                .hasMessageContaining("one token")
                .hasMessageNotContaining(TOKEN);
    }
}
