package skycube.app.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.app.SystemClock;
import skycube.app.security.TokenGrant.Role;

/** The bearer tokens in the secrets folder. It reads them again every second, so deleting one's file revokes it. */
public final class Tokens {
    /** The name of whoever shows {@code operator.token}. */
    public static final String ADMINISTRATOR = "operator";

    private static final long FRESH_MILLIS = 1_000;
    private static final int RANDOM_BYTES = 24;
    private static final String SUFFIX = ".token";

    private final SecretsFolder secrets;
    private final Optional<String> site;
    private List<TokenFile> files;
    private long readAt = SystemClock.elapsed();

    public Tokens(SecretsFolder secrets) {
        this(secrets, Optional.empty());
    }

    /** @param site the node's own, since an ingest token may be valid at some sites only */
    public Tokens(SecretsFolder secrets, Optional<String> site) {
        this.secrets = secrets;
        this.site = site;
        this.files = read();
    }

    public static String generate() {
        var bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** The named tokens that are valid, in the order of their names. */
    public static List<TokenFile> named(SecretsFolder secrets) {
        return Stream.of(Objects.requireNonNullElse(secrets.operators().toFile().list(), new String[0]))
                .filter(file -> file.endsWith(SUFFIX))
                .map(file -> file.substring(0, file.length() - SUFFIX.length()))
                .sorted()
                .flatMap(name -> TokenFile.read(fileOf(secrets, name), TokenGrant.unlimited(name, Role.WRITE)).stream())
                .toList();
    }

    public static Path fileOf(SecretsFolder secrets, String operator) {
        return secrets.operators().resolve(operator + SUFFIX);
    }

    /** Takes the same time however much of a token was guessed. */
    public Optional<TokenGrant> grantOf(String token) {
        byte[] shown = token.getBytes(UTF_8);
        return files().stream()
                .filter(file -> MessageDigest.isEqual(shown, file.token().getBytes(UTF_8)))
                .map(TokenFile::grant)
                .filter(grant -> grant.sites().isEmpty()
                        || site.filter(grant.sites()::contains).isPresent())
                .findFirst();
    }

    private synchronized List<TokenFile> files() {
        if (SystemClock.elapsed() - readAt >= FRESH_MILLIS) {
            files = read();
            readAt = SystemClock.elapsed();
        }
        return files;
    }

    private List<TokenFile> read() {
        var found = new ArrayList<TokenFile>();
        TokenFile.read(secrets.ingestToken(), TokenGrant.unlimited("ingest", Role.INGEST))
                .ifPresent(found::add);
        TokenFile.read(secrets.operatorToken(), TokenGrant.unlimited(ADMINISTRATOR, Role.ADMIN))
                .ifPresent(found::add);
        found.addAll(named(secrets));
        return found;
    }
}
