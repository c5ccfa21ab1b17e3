package skycube.app.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.app.Clock;

/** The bearer tokens in the secrets folder. It reads them again every second, so deleting one's file revokes it. */
public final class Tokens {
    /** The name of whoever shows {@code operator.token}. */
    public static final String ADMINISTRATOR = "operator";

    private static final long FRESH_MILLIS = 1_000;
    private static final int RANDOM_BYTES = 24;
    private static final int MIN_LENGTH = 16;
    private static final String SUFFIX = ".token";

    /** Who showed a token. Only producers save records, and only operators read. */
    public record Bearer(String name, boolean isOperator) {}

    private record Grant(byte[] token, Bearer bearer) {}

    private final Secrets secrets;
    private List<Grant> grants;
    private long readAt = Clock.elapsed();

    public Tokens(Secrets secrets) {
        this.secrets = secrets;
        this.grants = read();
    }

    public static String generate() {
        var bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** The named operators, in order. */
    public static List<String> operators(Secrets secrets) {
        return Stream.of(Objects.requireNonNullElse(secrets.operators().toFile().list(), new String[0]))
                .filter(file -> file.endsWith(SUFFIX))
                .map(file -> file.substring(0, file.length() - SUFFIX.length()))
                .sorted()
                .toList();
    }

    public static Path fileOf(Secrets secrets, String operator) {
        return secrets.operators().resolve(operator + SUFFIX);
    }

    /** Takes the same time however much of a token was guessed. */
    public Optional<Bearer> bearerOf(String token) {
        byte[] shown = token.getBytes(UTF_8);
        return grants().stream()
                .filter(grant -> MessageDigest.isEqual(shown, grant.token()))
                .map(Grant::bearer)
                .findFirst();
    }

    private synchronized List<Grant> grants() {
        if (Clock.elapsed() - readAt >= FRESH_MILLIS) {
            grants = read();
            readAt = Clock.elapsed();
        }
        return grants;
    }

    private List<Grant> read() {
        var found = new ArrayList<Grant>();
        grant(secrets.ingestToken(), new Bearer("ingest", false)).ifPresent(found::add);
        grant(secrets.operatorToken(), new Bearer(ADMINISTRATOR, true)).ifPresent(found::add);
        operators(secrets)
                .forEach(name ->
                        grant(fileOf(secrets, name), new Bearer(name, true)).ifPresent(found::add));
        return found;
    }

    /** A file that is missing, or cut short by a copy under way, lets nobody in. */
    private static Optional<Grant> grant(Path file, Bearer bearer) {
        try {
            byte[] token = Files.readString(file).strip().getBytes(UTF_8);
            return token.length < MIN_LENGTH ? Optional.empty() : Optional.of(new Grant(token, bearer));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
