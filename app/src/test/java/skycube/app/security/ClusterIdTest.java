package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.CommandFailure;
import skycube.app.Main;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.topology.Topology;
import skycube.cube.Schema;
import skycube.wire.ClusterLayout;
import skycube.wire.DeletedIds;
import skycube.wire.Fleet;
import skycube.wire.SignedEntry;

class ClusterIdTest {
    private static final DeletedIds ENTRY = new DeletedIds(1, 2);

    @TempDir
    Path folder;

    private final StringWriter complaints = new StringWriter();
    private SmallCluster cluster;
    private ClusterId id;

    @BeforeEach
    void runEastOnce() throws IOException {
        cluster = SmallCluster.in(folder.resolve("real"), false);
        assertThat(init(cluster.file())).isZero();
        id = cluster.id();
        startEast(cluster.file());
    }

    @Test
    void aClusterKeepsItsIdAndItsFoldersWhenEverySecretIsReplaced() throws IOException {
        Authority before = cluster.authority();
        removeSecrets();

        assertThat(init(cluster.file())).isZero();

        assertThat(cluster.authority()).isNotEqualTo(before);
        assertThat(cluster.id()).isEqualTo(id);
        startEast(cluster.file());
    }

    @Test
    void hubsStillCheckEntriesThatAHubSignedBeforeEverySecretWasReplacedTwice() throws IOException {
        SignedEntry byHub = keysOf("west").sign(ENTRY);
        SignedEntry bySite = keysOf("fra-1").sign(ENTRY);

        for (int time = 0; time < 2; time++) {
            Files.move(cluster.secrets().folder(), folder.resolve("secrets-" + time));
            init(cluster.file());
        }
        init(cluster.file(), "--renew");

        assertThat(keysOf("east").authority()).isNotEqualTo(byHub.proof().authority());
        assertThat(keysOf("east").verifies(byHub)).isTrue();
        assertThat(keysOf("east").verifies(bySite)).isFalse();
        assertThat(keysOf("east").followsEarlierSecrets()).isTrue();
    }

    @Test
    void aRenewalLeavesProofsAsTheyAre() {
        SignedEntry before = keysOf("west").sign(ENTRY);

        init(cluster.file(), "--renew");

        assertThat(keysOf("east").authority()).isEqualTo(before.proof().authority());
        assertThat(keysOf("east").followsEarlierSecrets()).isFalse();
        assertThat(keysOf("east").verifies(before)).isTrue();
    }

    @Test
    void aNewClusterTakesNoEntryOfTheLast() throws IOException {
        SignedEntry before = keysOf("east").sign(ENTRY);
        removeSecrets();

        init(cluster.file(), "--new-cluster");

        assertThat(keysOf("east").verifies(before)).isFalse();
    }

    @Test
    void aNamesakeInAnotherClusterRefusesTheFolder() throws IOException {
        var staging = SmallCluster.in(folder.resolve("staging"), false);

        assertThatThrownBy(() -> startEast(staging.file()))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(
                        "belongs to hub east in cluster %s, not to hub east in cluster %s", id, staging.id());
    }

    @Test
    void aPeerOfAnotherClusterIsRefusedWithBothIds() throws IOException {
        var staging = SmallCluster.in(folder.resolve("staging"), false);
        X509Certificate[] shown = {Credential.readCertificate(staging.secrets().credential("fra-1"))};

        assertThatThrownBy(() -> cluster.open("east")
                        .linkTls(() -> Fleet.draft(new ClusterLayout(Schema.CDN, List.of(), List.of()), 1))
                        .trust()
                        .checkClientTrusted(shown, "EC"))
                .hasMessageContaining("of cluster %s, but this is cluster %s", staging.id(), id);
    }

    @Test
    void aNewClusterNeedsEmptySecretsAndRefusesTheOldFolders() throws IOException {
        assertThat(init(cluster.file(), "--new-cluster")).isEqualTo(CommandFailure.MISCONFIGURED);
        assertThat(init(cluster.file())).isZero();
        removeSecrets();

        assertThat(init(cluster.file(), "--new-cluster")).isZero();

        assertThatThrownBy(() -> startEast(cluster.file())).hasMessageContaining("in cluster " + id);
    }

    @Test
    void initAsksWhatACopyOfTheFolderIsMeantFor() throws IOException {
        removeSecrets();
        Path copy = Files.move(cluster.folder(), folder.resolve("copy")).resolve("topology.yaml");

        assertThat(init(copy)).isEqualTo(CommandFailure.MISCONFIGURED);
        assertThat(complaints.toString()).contains(id.text(), "--cluster", "--new-cluster");

        assertThat(init(copy, "--cluster", id.text())).isZero();
        startEast(copy);
    }

    @Test
    void initRefusesTheSecretsOfAnotherCluster() throws IOException {
        removeSecrets();
        Files.move(
                SmallCluster.in(folder.resolve("staging"), false).secrets().folder(),
                cluster.secrets().folder());

        assertThat(init(cluster.file(), "--renew")).isEqualTo(CommandFailure.MISCONFIGURED);
        assertThat(complaints.toString()).contains(id.text(), cluster.id().text());
    }

    @Test
    void initSignsNothingWithTheKeyOfAnEarlierAuthority() throws IOException {
        String earlier = SecretsFolder.read(cluster.secrets().authorityKey());
        removeSecrets();
        init(cluster.file());
        SecretsFolder.write(cluster.secrets().authorityKey(), earlier);

        assertThat(init(cluster.file(), "--renew")).isEqualTo(CommandFailure.MISCONFIGURED);
        assertThat(complaints.toString()).contains("two authorities");
    }

    private CertificateCatalogSigner keysOf(String node) {
        return new CertificateCatalogSigner(cluster.secrets(), node);
    }

    private void removeSecrets() throws IOException {
        Files.move(cluster.secrets().folder(), folder.resolve("old-secrets"));
    }

    private void startEast(Path topology) throws IOException {
        NodeSetup.open(Topology.load(topology), Identity.Role.HUB, "east", folder.resolve("east"), null)
                .data()
                .close();
    }

    private int init(Path topology, String... options) {
        String[] words = Stream.concat(Stream.of("init", "--topology", topology.toString()), Stream.of(options))
                .toArray(String[]::new);
        return Main.commandLine(words).setErr(new PrintWriter(complaints, true)).execute(words);
    }
}
