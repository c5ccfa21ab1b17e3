package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.security.TokenGrant.Role;

class TokensTest {
    private final String token = Tokens.generate();
    private final SecretsFolder secrets;

    TokensTest(@TempDir Path folder) {
        secrets = new SecretsFolder(folder);
    }

    @Test
    void anIngestTokenIsValidBesideTheFirstButOnlyAtItsSites() {
        var grant = new TokenGrant("second", Role.INGEST, Optional.empty(), List.of(), List.of("ams"));
        String first = Tokens.generate();
        SecretsFolder.write(secrets.ingestToken(), first);
        SecretsFolder.write(Tokens.fileOf(secrets, "second"), new TokenFile(token, grant).text());

        assertThat(new Tokens(secrets, Optional.of("ams")).grantOf(token)).contains(grant);
        assertThat(new Tokens(secrets, Optional.of("ams")).grantOf(first)).isPresent();
        assertThat(new Tokens(secrets, Optional.of("fra")).grantOf(token)).isEmpty();
        assertThat(new Tokens(secrets).grantOf(token)).isEmpty();
    }

    @Test
    void aLimitedTokensFileThatIsCutShortOrMistypedAdmitsNobody() {
        var grant = new TokenGrant("shop", Role.WRITE, Optional.of("domain = 'a'"), List.of("plans"), List.of());
        String text = new TokenFile(token, grant).text().strip();

        assertThat(grantWith(text + "\r\n")).contains(grant);
        assertThat(grantWith(text.replace("where", "were"))).isEmpty();
        assertThat(grantWith(text.replace("\"domain = 'a'\"", "null"))).isEmpty();
        for (int length = 0; length < text.length(); length++) {
            assertThat(grantWith(text.substring(0, length))).isEmpty();
        }
    }

    private Optional<TokenGrant> grantWith(String text) {
        SecretsFolder.write(Tokens.fileOf(secrets, "shop"), text);
        return new Tokens(secrets).grantOf(token);
    }
}
