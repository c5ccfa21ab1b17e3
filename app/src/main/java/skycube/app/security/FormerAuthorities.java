package skycube.app.security;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.app.CommandFailure;

/**
 * The public keys of the authorities that a cluster has had, as PEM sections at the end of a file. {@code init} collects them
 * in the {@link ClusterIdFile}, and copies them into each hub's credential. They admit nobody to a link. They only let a hub
 * check the catalog entries that a site has kept from before the authority was replaced.
 */
public record FormerAuthorities(List<PublicKey> keys) {
    public static final FormerAuthorities NONE = new FormerAuthorities(List.of());

    private static final String KIND = "PUBLIC KEY";

    static FormerAuthorities in(Path file) {
        try {
            var keys = new ArrayList<PublicKey>();
            for (byte[] encoded : Credential.sections(SecretsFolder.read(file), KIND)) {
                keys.add(KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded)));
            }
            return new FormerAuthorities(List.copyOf(keys));
        } catch (GeneralSecurityException e) {
            throw new CommandFailure("%s has a damaged section %s (%s); put back a sound copy, or delete that section"
                    .formatted(file, KIND, e.getMessage()));
        }
    }

    FormerAuthorities with(List<PublicKey> more) {
        return new FormerAuthorities(
                Stream.concat(keys.stream(), more.stream()).distinct().toList());
    }

    String pem() {
        return keys.stream().map(key -> Credential.pem(KIND, key.getEncoded())).collect(Collectors.joining());
    }
}
