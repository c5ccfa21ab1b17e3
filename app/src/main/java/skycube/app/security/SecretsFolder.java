package skycube.app.security;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import skycube.app.CommandFailure;
import skycube.cube.FileOperations;

/** The secrets folder. Whatever is written here is readable by its owner alone, and appears whole or not at all. */
public record SecretsFolder(Path folder) {
    private static final String NODES = "nodes";
    private static final String HTTPS = "https";

    /** The {@link TrustFile}, which every node and HTTPS client needs. */
    public Path authorityCertificate() {
        return folder.resolve("ca.pem");
    }

    /** The authority that signs new certificates. */
    Authority authority() {
        Credential key = Credential.read(authorityKey());
        Path trusted = authorityCertificate();
        if (Files.exists(trusted) && !TrustFile.read(trusted).authorities().contains(key.certificate())) {
            throw new CommandFailure("%s and %s are of two authorities; put back the one that the nodes use"
                    .formatted(authorityKey(), trusted));
        }
        return new Authority(key);
    }

    /** The authority's key, which no node needs. */
    public Path authorityKey() {
        return folder.resolve("ca.key");
    }

    /** Between the first two steps of a replacement, it holds the new authority's key. */
    Path nextAuthorityKey() {
        return folder.resolve("ca-next.key");
    }

    public Path credential(String node) {
        return folder.resolve(NODES).resolve(node + ".pem");
    }

    /** HTTPS needs host names in its certificate, which would only add bytes to a link's. */
    public Path httpsCredential(String node) {
        return folder.resolve(HTTPS).resolve(node + ".pem");
    }

    /** The folders of all nodes' credentials. */
    List<Path> credentialFolders() {
        return List.of(folder.resolve(NODES), folder.resolve(HTTPS));
    }

    public Path ingestToken() {
        return folder.resolve("ingest.token");
    }

    public Path operatorToken() {
        return folder.resolve("operator.token");
    }

    /** Holds a {@code NAME.token} for each named operator. */
    public Path operators() {
        return folder.resolve("operators");
    }

    /** The cluster that this folder's authority belongs to. The result is empty if it has no authority yet. */
    public Optional<ClusterId> cluster() {
        return Stream.of(authorityCertificate(), authorityKey())
                .filter(Files::exists)
                .findFirst()
                .map(file -> clusterOf(Credential.readCertificate(file), file));
    }

    static ClusterId clusterOf(X509Certificate authority, Path file) {
        if (authority.getBasicConstraints() < 0) {
            throw new CommandFailure(("%s is not an authority's certificate: it names %s, of %s. Copy ca.pem again from"
                            + " where `skycube init` was run")
                    .formatted(
                            file,
                            Identity.describe(authority.getSubjectX500Principal()),
                            ClusterId.describe(authority)));
        }
        return ClusterId.of(authority)
                .orElseThrow(() ->
                        new CommandFailure(file + " names no cluster, so an older version or another program made it;"
                                + " run `skycube init` into an empty secrets folder"));
    }

    /** Runs that every second, for as long as the process lives. */
    static void poll(Runnable reading) {
        Thread.ofVirtual().name("secrets").start(() -> {
            while (true) {
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                reading.run();
            }
        });
    }

    public static String read(Path file) {
        try {
            return textOf(file);
        } catch (NoSuchFileException _) {
            throw new CommandFailure(file + " is missing; run `skycube init`, or copy it from where that was run");
        } catch (IOException e) {
            throw CommandFailure.ofFile("cannot read " + file, e);
        }
    }

    /** Some editors begin a file with a byte order mark. */
    static String textOf(Path file) throws IOException {
        return Files.readString(file).replace("\uFEFF", "").strip();
    }

    public static void write(Path file, String text) {
        Path parent = requireNonNull(file.toAbsolutePath().getParent());
        try {
            Files.createDirectories(
                    parent, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Path draft = Files.createTempFile(parent, ".", ".draft"); // for its owner alone from the start
            Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            rename(draft, file);
        } catch (IOException e) {
            throw new CommandFailure("cannot write " + file + ": " + e);
        }
    }

    /** Renames a file within its folder, so that it outlasts a loss of power. */
    static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        FileOperations.sync(requireNonNull(to.toAbsolutePath().getParent()));
    }
}
