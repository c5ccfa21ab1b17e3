package skycube.app.security;

import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.Failure;

/** Shows the credential that a file holds at the time of each handshake, so that renewing it needs no restart. */
final class RenewingKeys extends X509ExtendedKeyManager {
    private static final Logger LOG = LoggerFactory.getLogger(RenewingKeys.class);

    private final Path file;
    private Credential current;
    /** A handshake asks for the certificate and the key in separate calls, and a renewal may fall between them. */
    private Credential previous;

    RenewingKeys(Path file) {
        this.file = file;
        this.current = Credential.read(file);
        this.previous = current;
    }

    @Override
    public synchronized X509Certificate[] getCertificateChain(String alias) {
        return new X509Certificate[] {named(alias).certificate()};
    }

    @Override
    public synchronized PrivateKey getPrivateKey(String alias) {
        return named(alias).key();
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return choose(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return choose(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return choose(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return choose(keyType);
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return Stream.ofNullable(choose(keyType)).toArray(String[]::new);
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return getClientAliases(keyType, issuers);
    }

    private synchronized @Nullable String choose(String... keyTypes) {
        if (Stream.of(keyTypes).noneMatch(type -> type.startsWith("EC"))) {
            return null;
        }
        try {
            Credential read = Credential.read(file);
            if (!read.certificate().equals(current.certificate())) {
                LOG.info(
                        "Took up the certificate in {}, valid until {}",
                        file,
                        read.certificate().getNotAfter().toInstant());
                previous = current;
                current = read;
            }
        } catch (Failure e) {
            LOG.warn("Keeping the certificate that is in use: {}", e.getMessage());
        }
        return alias(current);
    }

    private Credential named(String alias) {
        return alias(previous).equals(alias) ? previous : current;
    }

    private static String alias(Credential credential) {
        return credential.certificate().getSerialNumber().toString(16);
    }
}
