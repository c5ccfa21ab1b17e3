package skycube.app.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;

/**
 * The file {@code TOPOLOGY.cluster-id}, in which {@code init} keeps the cluster's id so that it outlives the secrets.
 * Nodes do not read it.
 *
 * <p>Its first three lines are {@code skycube cluster-id 1}, the id, and the path of the topology for which it was written.
 * The path reveals a copy of the whole folder, which may be meant for another cluster. The public key of each authority that
 * {@code init} has seen follows, as {@link FormerAuthorities}. Nothing in the file is secret.
 */
public final class ClusterIdFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterIdFile.class);
    private static final String HEADER = "skycube cluster-id 1";
    private static final String CHOICES =
            "pass `--cluster ID` to keep a cluster and its data folders, or `--new-cluster` to start another";

    private record Content(ClusterId id, String topology, FormerAuthorities authorities) {}

    private final Path topology;
    private final Path file;
    private final SecretsFolder secrets;

    public ClusterIdFile(Path topology, SecretsFolder secrets) {
        this.topology = inRealFolder(topology.toAbsolutePath());
        this.file = this.topology.resolveSibling(topology.getFileName() + ".cluster-id");
        this.secrets = secrets;
    }

    /** Returns the id in the secrets, or else the one in this file, or else a new one. */
    public ClusterId findOrCreate() {
        Optional<ClusterId> inSecrets = secrets.cluster();
        if (Files.notExists(file)) {
            return choose(inSecrets.orElseGet(ClusterId::random));
        }
        Content kept = read();
        if (inSecrets.isPresent() && !inSecrets.get().equals(kept.id())) {
            throw new CommandFailure(
                    "%s holds secrets of cluster %s, but %s says %s; if the secrets are right, pass `--cluster %s`"
                            .formatted(secrets.folder(), inSecrets.get(), file, kept.id(), inSecrets.get()));
        }
        if (inSecrets.isEmpty() && !kept.topology().equals(topology.toString())) {
            throw new CommandFailure("%s names cluster %s, but was written for %s, so it may be a copy; %s"
                    .formatted(file, kept.id(), kept.topology(), CHOICES));
        }
        return kept.id();
    }

    /** Records the id, unless the secrets belong to another cluster. */
    public ClusterId choose(ClusterId id) {
        secrets.cluster().filter(found -> !found.equals(id)).ifPresent(found -> {
            throw new CommandFailure(
                    "%s holds secrets of cluster %s, whose id cannot change; use an empty secrets folder"
                            .formatted(secrets.folder(), found));
        });
        write(new Content(id, topology.toString(), authoritiesOf(id)));
        return id;
    }

    /** Records the id of a refounded cluster, whose hubs must check what those authorities have signed. */
    void succeed(ClusterId id, FormerAuthorities former) {
        write(new Content(id, topology.toString(), former));
    }

    /** It knows of none if it is missing, damaged or of another cluster. */
    public FormerAuthorities authoritiesOf(ClusterId id) {
        return readIfOf(id).map(Content::authorities).orElse(FormerAuthorities.NONE);
    }

    /** Adds the authorities that the secrets have now, for the time when they will have been replaced. */
    public void recordAuthority(ClusterId id) {
        readIfOf(id).ifPresent(kept -> {
            FormerAuthorities all = kept.authorities()
                    .with(TrustFile.read(secrets.authorityCertificate()).keys());
            if (!all.equals(kept.authorities())) {
                write(new Content(id, kept.topology(), all));
            }
        });
    }

    private Optional<Content> readIfOf(ClusterId id) {
        try {
            return Optional.of(read()).filter(kept -> kept.id().equals(id));
        } catch (CommandFailure _) {
            return Optional.empty();
        }
    }

    private void write(Content content) {
        try {
            SecretsFolder.write(
                    file,
                    String.join(
                            "\n",
                            HEADER,
                            content.id().text(),
                            content.topology(),
                            content.authorities().pem()));
        } catch (CommandFailure e) {
            LOG.warn("{}. To replace the secrets later, you will need `--cluster {}`", e.getMessage(), content.id());
        }
    }

    private Content read() {
        List<String> lines = SecretsFolder.read(file).lines().toList();
        if (lines.size() < 3 || !lines.getFirst().equals(HEADER)) {
            throw new CommandFailure(file + " is damaged or of another version; " + CHOICES);
        }
        return new Content(new ClusterId(lines.get(1)), lines.get(2), FormerAuthorities.in(file));
    }

    private static Path inRealFolder(Path file) {
        try {
            return file.resolveSibling("").toRealPath().resolve(file.getFileName());
        } catch (IOException e) {
            throw new CommandFailure("cannot find the folder of " + file + ": " + e);
        }
    }
}
