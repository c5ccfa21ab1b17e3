package skycube.app.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;

/** The {@link TrustFile} that a running process goes by. When it takes up another, it ends the connections which that one refuses. */
final class ReloadingTrustStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingTrustStore.class);

    /** An honest peer's old connections are refused too. The delay lets it finish what it has begun on them. */
    private static final Executor AFTER_GRACE =
            CompletableFuture.delayedExecutor(3, SECONDS, Thread::startVirtualThread);

    private final Path file;
    private final FileErrorLogger errorLog = new FileErrorLogger(LOG, "Keeping the authorities that are in use");

    /** The peer's chain, by socket or engine. Nothing reports the end of a connection, so the garbage collector removes them. */
    private final Map<Object, List<X509Certificate>> connections = new WeakHashMap<>();

    private final Set<PublicKey> keysSinceStart = new CopyOnWriteArraySet<>();
    private volatile TrustFile current;
    private volatile X509ExtendedTrustManager pathCheck;

    ReloadingTrustStore(Path file) {
        this.file = file;
        current = TrustFile.read(file);
        pathCheck = current.newPathCheck();
        keysSinceStart.addAll(current.keys());
    }

    /** The keys of all authorities that this process has trusted. */
    List<PublicKey> keysSinceStart() {
        return List.copyOf(keysSinceStart);
    }

    TrustFile current() {
        return current;
    }

    X509ExtendedTrustManager pathCheck() {
        return pathCheck;
    }

    /** @param check throws a {@link CommandFailure} for new content that must not be taken up */
    synchronized void refresh(Consumer<TrustFile> check) {
        errorLog.attempt(() -> {
            TrustFile read = TrustFile.read(file);
            if (!read.equals(current)) {
                check.accept(read);
                takeUp(read);
            }
        });
    }

    /** @param connection a {@link Socket} or an {@link SSLEngine} */
    synchronized void watch(Object connection, List<X509Certificate> chain) {
        connections.put(connection, chain);
        if (current.edition() > 0) {
            endIfRefused(connection, chain); // The file may have changed during the handshake.
        }
    }

    private void takeUp(TrustFile next) {
        if (next.lineage() == current.lineage() && next.edition() < current.edition()) {
            throw new CommandFailure("%s is edition %d, but edition %d was here before; put the newest in place"
                    .formatted(file, next.edition(), current.edition()));
        }
        LOG.info("Took up edition {} of {}", next.edition(), file);
        pathCheck = next.newPathCheck();
        keysSinceStart.addAll(next.keys());
        current = next;
        connections.forEach(this::endIfRefused);
    }

    private void endIfRefused(Object connection, List<X509Certificate> chain) {
        if (current.isRevoked(chain.getFirst()) || chain.stream().noneMatch(current::hasSigned)) {
            AFTER_GRACE.execute(() -> end(connection));
        }
    }

    private static void end(Object connection) {
        try {
            if (connection instanceof SSLEngine engine) {
                engine.closeOutbound();
            } else {
                ((Socket) connection).close();
            }
        } catch (IOException _) {
            // It is gone either way.
        }
    }
}
