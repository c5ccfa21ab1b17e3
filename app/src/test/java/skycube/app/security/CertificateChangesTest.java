package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.CommandFailure;
import skycube.app.SmallCluster;
import skycube.wire.DeletedIds;
import skycube.wire.SignedEntry;

class CertificateChangesTest {
    private SmallCluster cluster;
    private CertificateChanges changes;
    private NodeCredentials east;
    private Path trustFile;

    @BeforeEach
    void provision(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, true);
        changes = new CertificateChanges(cluster.topology(), cluster.file());
        east = cluster.open("east").credentials();
        trustFile = cluster.secrets().authorityCertificate();
    }

    @Test
    void revokingRefusesEveryEarlierCertificateOfThatNodeAlone() {
        X509Certificate first = certificateOf("fra-1");
        changes.renew(List.of("fra-1"), Duration.ofDays(9));
        X509Certificate second = certificateOf("fra-1");

        changes.revoke("fra-1");
        X509Certificate third = certificateOf("fra-1");
        changes.revoke("fra-1");

        assertThat(List.of(first, second, third)).noneMatch(this::isTrusted);
        assertThat(List.of(certificateOf("fra-1"), certificateOf("fra-2"))).allMatch(this::isTrusted);
    }

    @Test
    void thatIncludesOneWhichWasIssuedByAFastClock() {
        Credential early = cluster.authority()
                .issue(
                        new Identity(Identity.Role.SITE, "fra", "fra-1"),
                        Instant.now().plusSeconds(3_600),
                        Duration.ofDays(9));
        SecretsFolder.write(cluster.secrets().credential("fra-1"), early.pem());

        changes.revoke("fra-1");

        assertThat(isTrusted(early.certificate())).isFalse();
        assertThat(isTrusted(certificateOf("fra-1"))).isTrue();
    }

    @Test
    void aNodeDoesNotStartWithARevokedCertificate() {
        String revoked = SecretsFolder.read(cluster.secrets().credential("fra-1"));
        changes.revoke("fra-1");
        SecretsFolder.write(cluster.secrets().credential("fra-1"), revoked);

        assertThatThrownBy(() -> cluster.open("fra-1")).hasMessageContaining("fra-1.pem is revoked");
    }

    @Test
    void aMistypedNameChangesNothing() {
        assertThatThrownBy(() -> changes.revoke("fra1")).hasMessageContaining("no node named \"fra1\"");
        assertThat(changes.trust().edition()).isZero();
    }

    @Test
    void anOlderEditionUndoesNoRevocation() {
        String before = SecretsFolder.read(trustFile);
        X509Certificate revoked = certificateOf("fra-1");
        changes.revoke("fra-1");
        east.refresh();

        SecretsFolder.write(trustFile, before);

        assertThat(isTrusted(revoked)).isFalse();
    }

    @Test
    void aFileThatIsStillBeingCopiedIsNeverTakenForAWholeOne() throws IOException {
        changes.revoke("fra-1");
        changes.addAuthority();
        TrustFile whole = changes.trust();
        String text = Files.readString(trustFile);

        for (int length = 0; length < text.lastIndexOf("-----END"); length++) {
            Files.writeString(trustFile, text.substring(0, length));
            assertThatThrownBy(changes::trust).isInstanceOf(CommandFailure.class);
        }
        Files.writeString(trustFile, "\uFEFF" + text.replace("\n", "\r\n"));
        assertThat(changes.trust()).isEqualTo(whole);
    }

    @Test
    void otherProgramsReadTheFileAsABundle() throws Exception {
        changes.revoke("fra-1");
        changes.addAuthority();

        try (var in = Files.newInputStream(trustFile)) {
            assertThat(CertificateFactory.getInstance("X.509").generateCertificates(in))
                    .hasSize(2);
        }
    }

    @Test
    void bothAuthoritiesCountUntilTheOldOneIsRetired() {
        X509Certificate old = certificateOf("fra-1");

        changes.addAuthority();
        changes.useAuthority(() -> {});
        assertThat(List.of(old, certificateOf("fra-1"))).doesNotHaveDuplicates().allMatch(this::isTrusted);
        assertThat(east.serialNumbers()).isEqualTo(changes.serialNumbersOf("east"));

        changes.retireAuthority(() -> {});
        assertThat(isTrusted(old)).isFalse();
        assertThat(isTrusted(certificateOf("fra-1"))).isTrue();
    }

    @Test
    void aStepIsRefusedOutOfOrderAndChangesNothingWhenItIsRepeated() {
        assertThatThrownBy(() -> changes.useAuthority(() -> {})).hasMessageContaining("`skycube authority add`");
        changes.addAuthority();
        TrustFile added = changes.trust();
        changes.addAuthority();
        assertThatThrownBy(() -> changes.retireAuthority(() -> {})).hasMessageContaining("`skycube authority use`");
        changes.useAuthority(() -> {});
        List<String> issued = changes.serialNumbersOf("gru-3");
        changes.useAuthority(() -> {});
        assertThatThrownBy(changes::addAuthority).hasMessageContaining("`skycube authority retire`");

        assertThat(changes.trust()).isEqualTo(added);
        assertThat(changes.serialNumbersOf("gru-3")).isEqualTo(issued);
    }

    @Test
    void aRepeatedRetirementSaysThatTheReplacementIsOver() {
        changes.addAuthority();
        changes.useAuthority(() -> {});
        changes.retireAuthority(() -> {});
        TrustFile retired = changes.trust();

        assertThatThrownBy(() -> changes.retireAuthority(() -> {}))
                .hasMessageContaining("all that is left is to give ca.pem to every node")
                .hasMessageNotContaining("first");
        assertThat(changes.trust()).isEqualTo(retired);
    }

    @Test
    void aNodeThatMissedAllStepsTakesTheLastFilesOnlyTogether() {
        Path own = cluster.secrets().credential("east");
        String old = SecretsFolder.read(own);
        replaceAuthority();
        String renewed = SecretsFolder.read(own);

        SecretsFolder.write(own, old);
        east.refresh();
        assertThat(east.trustEdition()).isZero();

        SecretsFolder.write(own, renewed);
        east.refresh();
        assertThat(east.trustEdition()).isEqualTo(2);
        assertThat(east.serialNumbers()).isEqualTo(changes.serialNumbersOf("east"));
    }

    @Test
    void whollyNewSecretsWaitForARestart() throws IOException {
        X509Certificate old = certificateOf("fra-1");
        ClusterId id = cluster.id();
        Files.move(cluster.secrets().folder(), cluster.folder().resolve("former"));
        Provisioning.fill(cluster.topology(), id);

        assertThat(isTrusted(old)).isTrue();
        assertThat(isTrusted(certificateOf("fra-1"))).isFalse();
    }

    @Test
    void theCatalogsProofsOutlastTheirAuthorityButAreNoLongerOfAPresentSigner() {
        CertificateCatalogSigner running = east.catalogKeys();
        SignedEntry before = running.sign(new DeletedIds(1, 2));

        replaceAuthority();
        replaceAuthority();
        east.refresh();
        SignedEntry after = running.sign(new DeletedIds(1, 2));

        assertThat(after.digest()).isEqualTo(before.digest());
        for (CertificateCatalogSigner keys :
                List.of(running, cluster.open("west").credentials().catalogKeys())) {
            assertThat(List.of(before, after)).allMatch(keys::verifies);
            assertThat(keys.hasPresentSigner(before.proof())).isFalse();
            assertThat(keys.hasPresentSigner(after.proof())).isTrue();
        }
    }

    @Test
    void aRevokedHubIsNoPresentSigner() {
        CertificateCatalogSigner running = east.catalogKeys();
        long version = running.signersVersion();
        SignedEntry byWest = new CertificateCatalogSigner(cluster.secrets(), "west").sign(new DeletedIds(1, 2));
        assertThat(running.hasPresentSigner(byWest.proof())).isTrue();

        changes.revoke("west");
        east.refresh();

        assertThat(running.hasPresentSigner(byWest.proof())).isFalse();
        assertThat(running.signersVersion()).isNotEqualTo(version);
    }

    private void replaceAuthority() {
        changes.addAuthority();
        changes.useAuthority(() -> {});
        changes.retireAuthority(() -> {});
    }

    private X509Certificate certificateOf(String node) {
        return Credential.readCertificate(cluster.secrets().credential(node));
    }

    private boolean isTrusted(X509Certificate certificate) {
        east.refresh();
        try {
            east.mutualTls(_ -> true).trust().checkClientTrusted(new X509Certificate[] {certificate}, "EC");
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }
}
