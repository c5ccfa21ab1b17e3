package skycube.app.security;

import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import skycube.app.CommandFailure;
import skycube.cube.Digest;

/**
 * The id of a cluster: 16 hexadecimal digits, which are no secret. It is part of the authority's name, {@code
 * CN=skycube,OU=ID}, so every certificate shows it as its issuer. A new authority of the same cluster has the same name.
 */
public record ClusterId(String text) {
    private static final String DIGITS = "[0-9a-f]{16}";

    /**
     * Every node has the id from its first start, also with an empty disk and no link, and it never changes. So it can say
     * which defaults the cluster was founded with. Release 0.1 drew all 16 digits at random.
     */
    private static final String FOUNDED_SINCE_0_2 = "5cbe0002";

    private static final String NAME_PREFIX = "CN=skycube,OU=";
    private static final Pattern AUTHORITY_NAME = Pattern.compile(NAME_PREFIX + "(" + DIGITS + ")");

    public ClusterId {
        if (!text.matches(DIGITS)) {
            throw new CommandFailure("a cluster id is 16 hexadecimal digits, found \"" + text + "\"");
        }
    }

    public static ClusterId random() {
        return new ClusterId(FOUNDED_SINCE_0_2 + HexFormat.of().toHexDigits(new SecureRandom().nextInt()));
    }

    /**
     * The id of the cluster that is refounded from this one without those sites and hubs. It keeps this one's defaults. It is not random,
     * so that the folders of the survivors fit it however often its secrets are made.
     */
    ClusterId successorWithout(Set<String> names) {
        String digits = HexFormat.of().toHexDigits(Digest.of(text + new TreeSet<>(names)));
        return new ClusterId(
                isFromFirstRelease() ? digits : FOUNDED_SINCE_0_2 + digits.substring(FOUNDED_SINCE_0_2.length()));
    }

    /** Whether release 0.1 founded the cluster. Such a cluster keeps that release's defaults for what it stores. */
    public boolean isFromFirstRelease() {
        return !text.startsWith(FOUNDED_SINCE_0_2);
    }

    /** The result is empty if the certificate was not made by this version of {@code init}. */
    static Optional<ClusterId> of(X509Certificate certificate) {
        Matcher name =
                AUTHORITY_NAME.matcher(certificate.getIssuerX500Principal().getName());
        return name.matches() ? Optional.of(new ClusterId(name.group(1))) : Optional.empty();
    }

    /** Names the certificate's cluster, for a message. */
    static String describe(X509Certificate certificate) {
        return of(certificate).map(id -> "cluster " + id).orElse("no known cluster");
    }

    X500Principal authorityName() {
        return new X500Principal(NAME_PREFIX + text);
    }

    @Override
    public String toString() {
        return text;
    }
}
