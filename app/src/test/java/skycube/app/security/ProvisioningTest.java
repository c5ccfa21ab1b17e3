package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.CommandFailure;
import skycube.app.SmallCluster;

class ProvisioningTest {
    private SmallCluster cluster;

    @BeforeEach
    void provision(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, true);
    }

    @Test
    void onlyTheOwnerCanReadAnySecret() throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.secrets().folder())) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as("%s", path)
                        .endsWith("------");
            }
        }
    }

    @Test
    void aCredentialOfAnEarlierReleaseIsAFoundersOnlyIfItIsAsOldAsTheAuthority() {
        Path file = cluster.secrets().credential("gru-2");
        var identity = new Identity(Identity.Role.SITE, "gru", "gru-2");
        BooleanSupplier isAdded = () -> new NodeCredentials(cluster.secrets(), identity, false).isOfAddedSite();
        SecretsFolder.write(file, SecretsFolder.read(file).replace(Provisioning.FOUNDING_SITE, ""));
        assertThat(isAdded.getAsBoolean()).isFalse();

        String later = cluster.authority()
                .issue(identity, Instant.now().plusSeconds(5), Duration.ofDays(1))
                .pem();
        SecretsFolder.write(file, later);
        assertThat(isAdded.getAsBoolean()).isTrue();

        SecretsFolder.write(file, later + Provisioning.FOUNDING_SITE + "\n");
        assertThat(isAdded.getAsBoolean()).isFalse();
    }

    @Test
    void anAddedSiteStaysOneWhenItsCertificatesAreRenewed() throws IOException {
        for (int node = 1; node <= 3; node++) {
            Files.delete(cluster.secrets().credential("gru-" + node));
        }
        var identity = new Identity(Identity.Role.SITE, "gru", "gru-2");
        BooleanSupplier isAdded = () -> new NodeCredentials(cluster.secrets(), identity, false).isOfAddedSite();
        Provisioning.fill(cluster.topology(), cluster.id());
        assertThat(isAdded.getAsBoolean()).isTrue();

        Provisioning.fill(cluster.topology(), cluster.id(), Duration.ofDays(1), true);
        assertThat(isAdded.getAsBoolean()).as("added, after the renewal").isTrue();
    }

    @Test
    void aSecondRunAddsOnlyWhatIsMissing() throws IOException {
        Path lost = cluster.secrets().credential("gru-2");
        Files.delete(lost);

        assertThat(Provisioning.fill(cluster.topology(), cluster.id())).containsExactly(lost);
    }

    @Test
    void renewalKeepsTheAuthorityAndTheTokens() {
        assertThat(Provisioning.fill(cluster.topology(), cluster.id(), Duration.ofDays(1), true))
                .hasSize(16)
                .allMatch(file -> !file.getParent().equals(cluster.secrets().folder()));
    }

    @Test
    void aFolderWithoutTheAuthoritysKeyGetsNoSecondAuthority() throws IOException {
        Files.delete(cluster.secrets().authorityKey());
        assertThat(Provisioning.fill(cluster.topology(), cluster.id())).isEmpty();

        Files.delete(cluster.secrets().credential("east"));

        assertThatThrownBy(() -> Provisioning.fill(cluster.topology(), cluster.id()))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining("ca.key is missing");
    }

    @Test
    void aLostTrustFileIsNotMadeAgainWithoutItsRevocations() throws IOException {
        Files.delete(cluster.secrets().authorityCertificate());

        assertThatThrownBy(() -> Provisioning.fill(cluster.topology(), cluster.id()))
                .hasMessageContaining("revocations");
        assertThat(cluster.secrets().authorityCertificate()).doesNotExist();
    }

    @Test
    void aCredentialNeverPrintsItsKey() {
        assertThat(cluster.authority()).hasToString("Authority[credential=CN=skycube,OU=" + cluster.id() + "]");
    }
}
