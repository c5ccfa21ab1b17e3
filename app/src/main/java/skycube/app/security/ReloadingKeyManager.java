package skycube.app.security;

import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;

/**
 * Shows the credential that a file holds at the time of each handshake, so that renewing it needs no restart. A renewal
 * that fails its check is reported and ignored.
 */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingKeyManager.class);

    private final Path file;
    private final Consumer<X509Certificate> check;
    private final FileErrorLogger errorLog = new FileErrorLogger(LOG, "Keeping the certificate that is in use");
    private final AtomicLong renewals = new AtomicLong();
    private volatile Credential current;
    /** A handshake asks for the certificate and the key in separate calls, and a renewal may fall between them. */
    private Credential previous;

    /** @param check throws a {@link CommandFailure} for a certificate that must not be shown */
    ReloadingKeyManager(Path file, Consumer<X509Certificate> check) {
        this.file = file;
        this.check = check;
        this.current = checked(Credential.read(file));
        this.previous = current;
    }

    /** Takes up the file's credential if it is new and sound, and returns the one in use. */
    synchronized Credential refresh() {
        errorLog.attempt(() -> {
            Credential read = Credential.read(file);
            if (!read.certificate().equals(current.certificate())) {
                takeUp(checked(read));
            }
        });
        return current;
    }

    Path file() {
        return file;
    }

    Credential inUse() {
        return current;
    }

    /** The file's credential, unchecked, or else the one in use. */
    Credential inFile() {
        try {
            return Credential.read(file);
        } catch (CommandFailure _) {
            return current;
        }
    }

    long renewals() {
        return renewals.get();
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

    private @Nullable String choose(String... keyTypes) {
        return Stream.of(keyTypes).anyMatch(type -> type.startsWith("EC"))
                ? refresh().serialNumber()
                : null;
    }

    private Credential checked(Credential credential) {
        check.accept(credential.certificate());
        if (!credential.isPair()) {
            throw new CommandFailure(file + " holds a key that is not its certificate's; copy the whole file again");
        }
        return credential;
    }

    /** Only a renewal waits for its first day. At the start there is no other certificate, and the clock may be wrong. */
    private void takeUp(Credential renewed) {
        X509Certificate certificate = renewed.certificate();
        Instant validFrom = certificate.getNotBefore().toInstant();
        if (validFrom.isAfter(Instant.now())) {
            throw new CommandFailure(
                    file + " is not valid until " + validFrom + "; check the clock where `init` ran, and here");
        }
        LOG.info(
                "Took up the certificate in {}, valid until {}",
                file,
                certificate.getNotAfter().toInstant());
        previous = current;
        current = renewed;
        renewals.incrementAndGet();
    }

    private Credential named(String alias) {
        return previous.serialNumber().equals(alias) ? previous : current;
    }
}
