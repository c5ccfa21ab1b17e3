package skycube.app.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import skycube.app.CommandFailure;
import skycube.app.topology.Topology;
import skycube.cube.FileOperations;

/**
 * Turns a secrets folder into that of a new cluster, which succeeds the present one without some of its sites and hubs.
 *
 * <p>The write of {@code ca.pem} is the one step that decides. All that comes before it needs nothing but the old {@code ca.pem}, and
 * all that follows only adds missing files. So a run that was interrupted is finished by another.
 */
public final class SecretsRefounder {
    private final Topology topology;
    private final SecretsFolder secrets;
    private final ClusterIdFile idFile;
    private final TrustFile present;
    private final Set<String> lost;

    /** @throws CommandFailure if the names are not such as can be given up; nothing is changed then */
    public SecretsRefounder(Topology topology, Path topologyFile, Set<String> lost) {
        this.topology = topology;
        this.lost = lost;
        secrets = new SecretsFolder(topology.secrets());
        if (Files.notExists(secrets.authorityCertificate())) {
            throw new CommandFailure(secrets.authorityCertificate()
                    + " is missing. Copy it from any node of the cluster, and run this again");
        }
        idFile = new ClusterIdFile(topologyFile, secrets);
        present = TrustFile.read(secrets.authorityCertificate());
        requireKnownNames();
    }

    /** Whether an earlier run has given up all those names. */
    public boolean isDecided() {
        return lost.stream().allMatch(present.history()::hasGivenUp);
    }

    /** The names of the topology's hubs and sites that go on. */
    public List<String> survivors() {
        return Identity.allIn(topology).stream()
                .map(Identity::member)
                .distinct()
                .filter(this::survives)
                .toList();
    }

    /**
     * Returns the new cluster's id.
     *
     * @param from windows that end after this time do without the lost sites
     */
    public ClusterId refound(long from) {
        ClusterId id = secrets.cluster().orElseThrow();
        FormerAuthorities former = idFile.authoritiesOf(id);
        if (!isDecided()) {
            RefoundingHistory history = present.history().after(id, lost, from);
            id = id.successorWithout(history.givenUp().names());
            former = former.with(idFile.authoritiesOf(id).keys()).with(present.keys());
            idFile.succeed(id, former);
            replaceAuthority(id, history);
        }
        Provisioning.fill(topology, id, former, Provisioning.DEFAULT_LIFE, false);
        idFile.recordAuthority(id);
        return id;
    }

    /** Named tokens keep their names and grants, so that their queries stay theirs. */
    private void replaceAuthority(ClusterId id, RefoundingHistory history) {
        for (TokenFile named : Tokens.named(secrets)) {
            SecretsFolder.write(
                    Tokens.fileOf(secrets, named.grant().name()),
                    new TokenFile(Tokens.generate(), named.grant()).text());
        }
        deleteWhatIsIssuedAgain();
        Credential authority = Authority.create(id, Instant.now()).credential();
        SecretsFolder.write(secrets.authorityKey(), authority.pem());
        var trust = new TrustFile(present.edition() + 1, List.of(authority.certificate()), new TreeMap<>(), history);
        SecretsFolder.write(secrets.authorityCertificate(), trust.text());
    }

    /** The write of the next file syncs the secrets folder itself. */
    private void deleteWhatIsIssuedAgain() {
        try {
            for (Path file : List.of(secrets.ingestToken(), secrets.operatorToken(), secrets.nextAuthorityKey())) {
                Files.deleteIfExists(file);
            }
            for (Path folder :
                    secrets.credentialFolders().stream().filter(Files::exists).toList()) {
                for (Path credential : FileOperations.list(folder)) {
                    if (credential.toString().endsWith(".pem")) {
                        Files.delete(credential);
                    }
                }
                FileOperations.sync(folder);
            }
        } catch (IOException e) {
            throw CommandFailure.ofFile("cannot replace the secrets in " + secrets.folder(), e);
        }
    }

    private void requireKnownNames() {
        List<Identity> nodes = Identity.allIn(topology);
        for (String name : lost) {
            if (!present.history().hasGivenUp(name)
                    && nodes.stream().noneMatch(node -> node.member().equals(name))) {
                throw new CommandFailure(
                        ("--lost: the topology has no site or hub named \"%s\". Name whole sites, not their nodes, and"
                                        + " leave what is lost in the topology until the cluster is refounded")
                                .formatted(name));
            }
        }
        if (topology.hubs().stream().noneMatch(hub -> survives(hub.name()))) {
            throw new CommandFailure(
                    "--lost: one hub must keep its name. If its machine is lost too, leave it out of --lost, and"
                            + " start it elsewhere on an empty folder");
        }
    }

    private boolean survives(String member) {
        return !lost.contains(member) && !present.history().hasGivenUp(member);
    }
}
