package skycube.app.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.CommandFailure;
import skycube.app.Main;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.cube.FileOperations;
import skycube.wire.DeletedIds;
import skycube.wire.SignedEntry;

class RefoundTest {
    private static final String FROM = "2026-01-04T17:00:00Z";

    @TempDir
    Path folder;

    private final StringWriter complaints = new StringWriter();
    private SmallCluster cluster;

    @BeforeEach
    void found() throws IOException {
        cluster = SmallCluster.in(folder.resolve("cluster"), false);
        assertThat(run("init")).isZero();
        for (String node : List.of("east", "west", "fra-1", "gru-1")) {
            startAndStop(node);
        }
    }

    @Test
    void theSurvivorsGetANewIdAndNewSecretsAndKeepTheirFolders() throws IOException {
        ClusterId former = cluster.id();
        assertThat(run("token", "add", "shop", "--role", "read")).isZero();
        Map<Path, String> before = secrets();
        SignedEntry entry = new CertificateCatalogSigner(cluster.secrets(), "west").sign(new DeletedIds(1, 2));
        Path data = Files.writeString(
                Files.createDirectories(folder.resolve("fra-1/log")).resolve("records"), "kept");

        assertThat(refound("gru,west")).isZero();

        assertThat(cluster.id()).isNotEqualTo(former);
        assertThat(secrets().values()).doesNotContainAnyElementsOf(before.values());
        assertThat(Tokens.named(cluster.secrets()))
                .singleElement()
                .matches(named -> named.grant().role() == TokenGrant.Role.READ);
        assertThat(new CertificateCatalogSigner(cluster.secrets(), "east").verifies(entry))
                .isTrue();
        long from = Instant.parse(FROM).toEpochMilli();
        assertThat(startAndStop("east").credentials().history().givenUp().givenUpFrom())
                .isEqualTo(Map.of("gru", from, "west", from));
        startAndStop("fra-1");
        assertThat(data).hasContent("kept");
    }

    @Test
    void whatWasGivenUpNeverGetsACertificateAndDoesNotStart() {
        refound("gru,west");

        assertThat(run("init", "--renew")).isZero();
        assertThat(run("authority", "add")).isZero();

        for (String node : List.of("gru-1", "west")) {
            assertThat(cluster.secrets().credential(node)).doesNotExist();
            assertThatThrownBy(() -> startAndStop(node)).hasMessageContaining("was given up");
        }
    }

    @Test
    void aFolderThatHasRunInTheNewClusterRefusesTheOldSecrets() throws IOException {
        Map<Path, String> before = secrets();
        refound("gru");
        startAndStop("east");

        before.forEach(SecretsFolder::write);

        assertThatThrownBy(() -> startAndStop("east")).hasMessageContaining("give this node the new secrets");
    }

    @Test
    void theFolderOfANodeThatStillRunsIsNotTakenOver() throws IOException {
        try (var _ = start("east").data()) {
            String label = Files.readString(folder.resolve("east/identity"));
            refound("gru");

            assertThatThrownBy(() -> start("east")).hasMessageContaining("another process");
            assertThat(folder.resolve("east/identity")).hasContent(label);
        }
    }

    @Test
    void aNodeThatWasKilledWhileItTookOverItsFolderStarts() throws IOException {
        refound("gru");
        Files.createFile(folder.resolve("east/owner+9+hub+east+in+cluster+" + cluster.id()));

        startAndStop("east");

        assertThat(FileOperations.list(folder.resolve("east")))
                .filteredOn(file -> file.toString().contains("owner+"))
                .hasSize(1);
    }

    @Test
    void aRepetitionChangesNothing() throws IOException {
        refound("gru,west");
        Map<Path, String> first = secrets();

        assertThat(refound("west,gru")).isZero();

        assertThat(secrets()).isEqualTo(first);
    }

    @ParameterizedTest(name = "ca.pem was written: {0}")
    @ValueSource(booleans = {false, true})
    void aRunThatWasInterruptedIsFinishedByTheNext(boolean isDecided) throws IOException {
        SignedEntry entry = new CertificateCatalogSigner(cluster.secrets(), "west").sign(new DeletedIds(1, 2));
        String formerTrust = SecretsFolder.read(cluster.secrets().authorityCertificate());
        refound("gru");
        ClusterId id = cluster.id();
        Files.delete(cluster.secrets().credential("east"));
        Files.delete(cluster.secrets().ingestToken());
        if (!isDecided) {
            SecretsFolder.write(cluster.secrets().authorityCertificate(), formerTrust);
        }

        assertThat(refound("gru")).isZero();

        assertThat(cluster.id()).isEqualTo(id);
        assertThat(cluster.secrets().ingestToken()).exists();
        assertThat(startAndStop("east").credentials().catalogKeys().verifies(entry))
                .isTrue();
        startAndStop("fra-1");
        assertThat(run("init")).isZero();
    }

    @Test
    void aSecondRefoundingGivesUpMoreAndTakesTheFoldersOfBothEarlierClusters() throws IOException {
        refound("gru");
        startAndStop("east");

        assertThat(refound("west")).isZero();

        assertThat(startAndStop("east").credentials().history().givenUp().names())
                .containsExactly("gru", "west");
        startAndStop("fra-1");
    }

    @Test
    void aNodesCopyOfCaPemIsAllThatItNeeds() throws IOException {
        SignedEntry entry = new CertificateCatalogSigner(cluster.secrets(), "west").sign(new DeletedIds(1, 2));
        String trust = SecretsFolder.read(cluster.secrets().authorityCertificate());
        Files.move(cluster.secrets().folder(), folder.resolve("lost"));
        Files.delete(Path.of(cluster.file() + ".cluster-id"));
        assertThat(refound("gru")).isEqualTo(CommandFailure.MISCONFIGURED);
        assertThat(complaints.toString()).contains("Copy it from any node");
        SecretsFolder.write(cluster.secrets().authorityCertificate(), trust);

        assertThat(refound("gru")).isZero();

        assertThat(startAndStop("east").credentials().catalogKeys().verifies(entry))
                .isTrue();
    }

    @Test
    void aClusterOfTheFirstReleaseKeepsItsDefaults() {
        var names = Set.of("gru");

        assertThat(new ClusterId("0123456789abcdef").successorWithout(names).isFromFirstRelease())
                .isTrue();
        assertThat(cluster.id().successorWithout(names).isFromFirstRelease()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--lost gru --from now | if you add --yes",
                "--lost gur --from now --yes | no site or hub named \"gur\"",
                "--lost gru-1 --from now --yes | Name whole sites",
                "--lost , --from now --yes | --lost",
                "--lost east,west --from now --yes | one hub must keep its name",
                "--lost gru --from 2099-01-01T00:00:00Z --yes | --from",
                "--lost gru --yes | --from"
            })
    void badInputIsRefusedAndChangesNothing(String options, String reason) throws IOException {
        Map<Path, String> before = secrets();

        assertThat(run(("refound " + options).split(" ", -1))).isEqualTo(CommandFailure.MISCONFIGURED);

        assertThat(complaints.toString()).contains(reason);
        assertThat(secrets()).isEqualTo(before);
    }

    @Test
    void aDamagedListOfWhatWasGivenUpIsRefused() {
        refound("gru");
        Path trust = cluster.secrets().authorityCertificate();
        SecretsFolder.write(trust, SecretsFolder.read(trust).replace(FROM, "soon"));

        assertThatThrownBy(() -> start("east")).hasMessageContaining("ca.pem is damaged");
    }

    private Map<Path, String> secrets() throws IOException {
        var texts = new TreeMap<Path, String>();
        FileOperations.filesUnder(cluster.secrets().folder())
                .forEach(file -> texts.put(file, SecretsFolder.read(file)));
        return texts;
    }

    private NodeSetup start(String node) {
        Identity.Role role = node.contains("-") ? Identity.Role.SITE : Identity.Role.HUB;
        return NodeSetup.open(cluster.topology(), role, node, folder.resolve(node), null);
    }

    private NodeSetup startAndStop(String node) throws IOException {
        NodeSetup started = start(node);
        started.data().close();
        return started;
    }

    private int refound(String lost) {
        return run("refound", "--lost", lost, "--from", FROM, "--yes");
    }

    private int run(String... command) {
        String[] words = Stream.concat(
                        Stream.of(command),
                        Stream.of("--topology", cluster.file().toString()))
                .toArray(String[]::new);
        return Main.commandLine(words).setErr(new PrintWriter(complaints, true)).execute(words);
    }
}
