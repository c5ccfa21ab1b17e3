package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.app.CommandFailure;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;

class NodeCredentialsTest {
    private static final Identity FRA_1 = new Identity(Identity.Role.SITE, "fra", "fra-1");
    private static final Duration A_DAY = Duration.ofDays(1);

    /** What may turn up in place of fra-1's file, and what the node then says. */
    enum WrongFile {
        ANOTHER_NODE("names node fra-2 of site fra", cluster -> own(cluster, "fra-2")),
        ANOTHER_SITE("names node gru-1 of site gru", cluster -> own(cluster, "gru-1")),
        SAME_NAME_IN_ANOTHER_SITE(
                "names node fra-1 of site gru",
                cluster -> issue(cluster.authority(), new Identity(Identity.Role.SITE, "gru", "fra-1"), 0)),
        A_HUB("names hub east", cluster -> own(cluster, "east")),
        ITS_HTTPS_FILE(
                "O=https", cluster -> SecretsFolder.read(cluster.secrets().httpsCredential("fra-1"))),
        ANOTHER_CLUSTER("is of cluster", _ -> issue(Authority.create(ClusterId.random(), Instant.now()), FRA_1, 0)),
        ANOTHER_AUTHORITY("not signed by", cluster -> issue(Authority.create(cluster.id(), Instant.now()), FRA_1, 0)),
        EXPIRED("expired at", cluster -> issue(cluster.authority(), FRA_1, -2)),
        HALF_WRITTEN(
                "no usable key", cluster -> issue(cluster.authority(), FRA_1, 0).substring(0, 400)),
        ANOTHER_KEY(
                "not its certificate's",
                cluster -> new Credential(
                                cluster.authority().credential().key(),
                                cluster.authority()
                                        .issue(FRA_1, Instant.now(), A_DAY)
                                        .certificate())
                        .pem());

        private final String complaint;

        @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
        private final Function<SmallCluster, String> content;

        WrongFile(String complaint, Function<SmallCluster, String> content) {
            this.complaint = complaint;
            this.content = content;
        }
    }

    private SmallCluster cluster;
    private Path file;

    @BeforeEach
    void provision(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, true);
        file = cluster.secrets().credential("fra-1");
    }

    @ParameterizedTest
    @EnumSource
    void aWrongFileStopsTheStartBeforeTheFolderIsMade(WrongFile wrong) {
        SecretsFolder.write(file, wrong.content.apply(cluster));
        Path data = cluster.folder().resolve("data");

        assertThatThrownBy(() -> NodeSetup.open(cluster.topology(), Identity.Role.SITE, "fra-1", data, null))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(wrong.complaint);
        assertThat(data).doesNotExist();
    }

    @ParameterizedTest
    @EnumSource
    void aWrongRenewalIsIgnoredAndTheNextRightOneIsTakenUp(WrongFile wrong) {
        NodeSetup node = cluster.open("fra-1");
        Tls tls = node.logTls();
        X509Certificate first = shownBy(tls);

        SecretsFolder.write(file, wrong.content.apply(cluster));
        assertThat(shownBy(tls)).isEqualTo(first);
        assertThat(node.credentials().expiry()).isEqualTo(first.getNotAfter().toInstant());

        SecretsFolder.write(file, issue(cluster.authority(), FRA_1, 0));
        assertThat(shownBy(tls)).isEqualTo(Credential.readCertificate(file));
    }

    @Test
    void aClockPastTheCertificatesEndDoesNotEndTheRestarts() {
        SecretsFolder.write(file, WrongFile.EXPIRED.content.apply(cluster));

        assertThatThrownBy(() -> cluster.open("fra-1"))
                .isInstanceOfSatisfying(
                        CommandFailure.class,
                        failure -> assertThat(failure.exitCode()).isEqualTo(CommandFailure.UNAVAILABLE));
    }

    @Test
    void theEndThatIsReportedIsThatOfTheCertificateForHttpsIfItComesFirst() {
        Credential https = cluster.authority().issueForHosts("fra-1", List.of("localhost"), Instant.now(), A_DAY);
        SecretsFolder.write(cluster.secrets().httpsCredential("fra-1"), https.pem());

        assertThat(cluster.open("fra-1").credentials().expiry())
                .isEqualTo(https.certificate().getNotAfter().toInstant());
    }

    @Test
    void aNodesCertificateInPlaceOfTheAuthoritysIsNamedAsSuch() {
        SecretsFolder.write(cluster.secrets().authorityCertificate(), own(cluster, "fra-2"));

        assertThatThrownBy(() -> cluster.open("fra-1"))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining("ca.pem is not an authority's certificate: it names node fra-2 of site fra");
    }

    @Test
    void aRenewalThatIsNotYetValidWaits() {
        Tls tls = cluster.open("fra-1").logTls();
        X509Certificate first = shownBy(tls);

        SecretsFolder.write(file, issue(cluster.authority(), FRA_1, 40));

        assertThat(shownBy(tls)).isEqualTo(first);
    }

    @Test
    void anotherNodesHttpsFileIsIgnoredAtARenewalAndRefusedAtTheStart() {
        Tls tls = cluster.open("fra-1").credentials().httpsTls().orElseThrow();
        X509Certificate first = shownBy(tls);

        SecretsFolder.write(
                cluster.secrets().httpsCredential("fra-1"),
                cluster.authority()
                        .issueForHosts("gru-1", List.of("localhost"), Instant.now(), A_DAY)
                        .pem());

        assertThat(shownBy(tls)).isEqualTo(first);
        assertThatThrownBy(() -> cluster.open("fra-1")).hasMessageContaining("names CN=gru-1");
    }

    private static X509Certificate shownBy(Tls tls) {
        return tls.keys().getCertificateChain(tls.keys().chooseServerAlias("EC", null, null))[0];
    }

    private static String own(SmallCluster cluster, String node) {
        return SecretsFolder.read(cluster.secrets().credential(node));
    }

    private static String issue(Authority authority, Identity identity, int daysFromNow) {
        return authority
                .issue(identity, Instant.now().plus(A_DAY.multipliedBy(daysFromNow)), A_DAY)
                .pem();
    }
}
