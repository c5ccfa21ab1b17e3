package skycube.site.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.Allocations;
import skycube.site.LostRecordsException;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.SiteSettings;

/** Holds the files to a plain list of what was applied. */
class SegmentStoreTest extends SegmentFixture {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void answersAsAPlainListWouldAcrossCheckpointsAndRestarts(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        var node = new Node("a");
        for (int round = 0; round < 8; round++) {
            extendHistory(random, 100);
            node.catchUp();
            node = random.nextBoolean() ? node.checkpoint() : new Node("a").catchUp();
            for (int question = 0; question < 40; question++) {
                long start = Span.sliceOf(random.nextLong(START - 10_000, sealed + 30_000));
                assertAnswers(
                        node.store,
                        new Span(start, start + 5_000L * random.nextInt(1, 60)),
                        random.nextInt(history.size()) + 1);
            }
        }
        assertThat(node.store.contents()).hasSizeGreaterThan(3);
    }

    @Test
    void anEmptyNodeFollowsTheLogWhileItCopiesWhatTheCheckpointNames() throws Exception {
        var random = new SplittableRandom(4);
        extendHistory(random, 500);
        var source = new Node("a").catchUp().checkpoint();
        new Node("b").checkpoints.install(Files.readAllBytes(source.checkpointFile));
        extendHistory(random, 200);
        source.catchUp();

        // The restart must not forget that the files which have since been appended to lack their beginnings.
        new Node("b").catchUp().checkpoint();
        var node = new Node("b");
        node.menderFrom(source).turn();

        assertThat(node.segments.suspectCount()).isZero();
        for (int i = 0; i < source.store.contents().size(); i++) {
            assertThat(node.file(i)).hasSameBinaryContentAs(source.file(i));
        }
    }

    @Test
    void theIndexFromBeforeAnAdoptedCheckpointClearsNoFileThatTheNewOneNames() throws Exception {
        var node = new Node("b");
        extendHistory(new SplittableRandom(9), 500);
        var source = new Node("a").catchUp().checkpoint();

        node.checkpoints.install(Files.readAllBytes(source.checkpointFile));
        node.menderFrom(source).turn();

        assertThat(node.segments.suspectCount())
                .isEqualTo(source.store.contents().size());
    }

    @Test
    void aVerdictThatWasBegunBeforeACheckpointWasAdoptedDoesNotCountAfterIt() throws Exception {
        var random = new SplittableRandom(10);
        extendHistory(random, 10);
        var source = new Node("a").catchUp().checkpoint();
        Node node = adopting(source);
        extendHistory(random, 10);
        source.catchUp().checkpoint();

        SegmentRepairer.Source adoptsMeanwhile = (name, offset) -> {
            node.checkpoints.install(Files.readAllBytes(source.checkpointFile));
            node.checkpoints.load();
            return FileOperations.read(source.segments.file(name), offset, SegmentRepairer.CHUNK_BYTES);
        };
        new SegmentRepairer(node.store, node.segments, () -> List.of(adoptsMeanwhile), () -> 0).turn();

        assertThat(node.segments.suspectCount()).isOne();
    }

    @Test
    void aDamagedNewestFileStaysSuspectThoughNewerOnesFollowBeforeARestart() throws Exception {
        var random = new SplittableRandom(11);
        extendHistory(random, 10);
        flipBit(new Node("a").catchUp().checkpoint().file(0), 60);
        extendHistory(random, 500);
        new Node("a").catchUp().checkpoint();

        var node = new Node("a");
        node.menderFrom().turn();

        assertThat(node.segments.suspectCount()).isOne();
    }

    @Test
    void aReaderThatMeetsDamageGoesOnOnceASoundCopyIsFound() throws Exception {
        extendHistory(new SplittableRandom(5), 500);
        var node = new Node("a").catchUp();
        var alsoDamaged = new Node("b").catchUp();
        var sound = new Node("c").catchUp();
        flipBit(node.file(1), 3_000);
        flipBit(alsoDamaged.file(1), 60);

        var reading = CompletableFuture.runAsync(() -> assertAnswers(node.store, ALWAYS, history.size()));
        SegmentRepairer segmentRepairer = node.menderFrom(alsoDamaged, sound);
        while (segmentRepairer.mended() == 0) {
            segmentRepairer.turn();
        }

        reading.join();
        assertThat(node.file(1)).hasSameBinaryContentAs(sound.file(1));
    }

    /** A link to a folder stands in for a file on a bad sector: it exists, and every read and write of it fails. */
    @Test
    void aFileThatCanNeverBeReadIsReplaced() throws Exception {
        extendHistory(new SplittableRandom(5), 500);
        var node = new Node("a").catchUp();
        var sound = new Node("b").catchUp();
        Files.delete(node.file(1));
        Files.createSymbolicLink(node.file(1), Files.createDirectory(folder.resolve("unreadable")));
        node.segments.suspect(List.of(node.store.contents().get(1).name()));

        node.menderFrom(sound).turn();

        assertThat(node.segments.suspectCount()).isZero();
        assertAnswers(node.store, ALWAYS, history.size());
    }

    @Test
    void anAcceptedLossGivesUpOnlyWhatNoPeerHasAndEvenThatIsCopiedOnceOneDoes() throws Exception {
        extendHistory(new SplittableRandom(13), 500);
        var source = new Node("a").catchUp().checkpoint();
        Node node = adopting(source);
        byte[] lost = Files.readAllBytes(source.file(1));
        flipBit(source.file(1), 60);

        SegmentRepairer segmentRepairer = node.menderFrom(source);
        segmentRepairer.acceptLoss();
        segmentRepairer.turn();
        assertThat(node.segments.suspectCount()).isZero();
        assertThat(node.segments.unverifiedCount()).isOne();
        assertThat(node.file(0)).hasSameBinaryContentAs(source.file(0));
        assertThatThrownBy(() -> node.store.scan(ALWAYS, history.size(), _ -> {}))
                .isInstanceOf(LostRecordsException.class);

        Files.write(source.file(1), lost);
        segmentRepairer.turn();
        assertThat(node.file(1)).hasBinaryContent(lost);
        assertThat(node.segments.unverifiedCount()).isZero();
    }

    @Test
    void aRestartDoesNotNeedTheSameLossAcceptedAgain() throws Exception {
        extendHistory(new SplittableRandom(15), 10);
        SegmentRepairer segmentRepairer =
                adopting(new Node("a").catchUp().checkpoint()).menderFrom();
        segmentRepairer.acceptLoss();
        segmentRepairer.turn();

        var restarted = new Node("b");
        restarted.menderFrom().turn();

        assertThat(restarted.segments.suspectCount()).isZero();
    }

    @Test
    void anAcceptedLossGivesUpNothingWhileAPeerThatMayHaveItIsSilent() throws Exception {
        extendHistory(new SplittableRandom(14), 10);
        Node node = adopting(new Node("a").catchUp().checkpoint());
        SegmentRepairer.Source restarting = (_, _) -> {
            throw new IOException("connection refused");
        };

        var segmentRepairer = new SegmentRepairer(node.store, node.segments, () -> List.of(restarting), () -> 0);
        segmentRepairer.acceptLoss();
        segmentRepairer.turn();

        assertThat(node.segments.suspectCount()).isOne();
    }

    @Test
    void anAcceptedLossHoldsUntilThatPeerHasAnswered() throws Exception {
        extendHistory(new SplittableRandom(14), 10);
        Node node = adopting(new Node("a").catchUp().checkpoint());
        var isRestarting = new AtomicBoolean(true);
        SegmentRepairer.Source peer = (_, _) -> {
            if (isRestarting.get()) {
                throw new IOException("the other node closed the connection");
            }
            return new byte[0];
        };
        var segmentRepairer = new SegmentRepairer(node.store, node.segments, () -> List.of(peer), () -> 0);
        segmentRepairer.acceptLoss();
        segmentRepairer.turn();

        isRestarting.set(false);
        segmentRepairer.turn();

        assertThat(node.segments.suspectCount()).isZero();
    }

    @Test
    void everyFlippedBitAndEveryCutIsNoticed() throws IOException {
        extendHistory(new SplittableRandom(6), 6);
        var node = new Node("a").catchUp().checkpoint();
        SegmentIndex.Content content = node.store.contents().getFirst();
        byte[] records = Files.readAllBytes(node.file(0));
        byte[] checkpoint = Files.readAllBytes(node.checkpointFile);
        Path copy = folder.resolve("copy");

        for (byte[] damaged : damagedCopies(records)) {
            Files.write(copy, damaged);
            assertThatThrownBy(() -> SegmentFile.verify(copy, content)).isInstanceOf(CorruptException.class);
        }
        for (byte[] damaged : damagedCopies(checkpoint)) {
            assertThatThrownBy(() -> Checkpoint.decode(damaged, node.store)).isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void expiredFilesGoAtTheNextCheckpointAndNothingThatIsKeptGoesWithThem() throws IOException {
        extendHistory(new SplittableRandom(7), 800);
        var node = new Node("a").catchUp().checkpoint();
        Path oldest = node.file(0);
        long keepFrom = Span.sliceOf((START + sealed) / 2);
        history.add(new Command.Configure(new SiteSettings(Map.of(SiteSettings.Key.RECORDS, 5_000L))));
        history.add(new Command.Seal(sealed += 5_000, keepFrom));

        assertThat(node.catchUp().store.keptFrom()).isEqualTo(keepFrom);
        assertThat(oldest).as("the last checkpoint still names it").exists();
        node.checkpoint();
        assertThat(oldest).doesNotExist();
        long lastPosition = history.size() - 1; // Settings take no position.
        assertAnswers(new Node("a").store, new Span(keepFrom, Long.MAX_VALUE), lastPosition);
    }

    @Test
    void aNodeThatDeletedExpiredFilesWhileItWasFullDoesNotWaitForThemAfterARestart() throws Exception {
        extendHistory(new SplittableRandom(12), 800);
        var full = new Node("b").catchUp().checkpoint();
        history.add(new Command.Configure(new SiteSettings(Map.of(SiteSettings.Key.RECORDS, 5_000L))));
        history.add(new Command.Seal(sealed += 5_000, Span.sliceOf((START + sealed) / 2)));
        var peer = new Node("a").catchUp().checkpoint();
        full.store.deleteExpired(peer.store.keptFrom());
        assertThat(full.file(0)).doesNotExist();

        var restarted = new Node("b");
        restarted.menderFrom(peer).turn();

        assertThat(restarted.segments.suspectCount()).isZero();
    }

    @Test
    void aFullNodeDeletesTheFilesThatExpiredAfterItsLastCheckpoint() throws Exception {
        extendHistory(new SplittableRandom(6), 500);
        var full = new Node("b").catchUp().checkpoint();
        Path oldest = full.file(0);
        history.add(new Command.Configure(new SiteSettings(Map.of(SiteSettings.Key.RECORDS, 5_000L))));
        history.add(new Command.Seal(sealed += 5_000, Span.sliceOf((START + sealed) / 2)));
        var peer = new Node("a").catchUp().checkpoint();

        full.catchUp().store.deleteExpired(peer.store.keptFrom());

        assertThat(oldest).doesNotExist();
        var restarted = new Node("b");
        restarted.menderFrom(peer).turn();
        assertThat(restarted.segments.suspectCount()).isZero();
    }

    @Test
    void aRefreshAndAStatusCostTheSameHoweverManySegmentsThereAre() throws IOException {
        var node = new Node("a");
        addSegments(20);
        long young = bytesToRefresh(node.catchUp());
        addSegments(2_000);

        assertThat(bytesToRefresh(node.catchUp())).isLessThan(2 * young);
    }

    @Test
    void theSizeIsThatOfTheFilesThroughExpiryAndARestart() throws IOException {
        extendHistory(new SplittableRandom(8), 800);
        history.add(new Command.Configure(new SiteSettings(Map.of(SiteSettings.Key.RECORDS, 5_000L))));
        history.add(new Command.Seal(sealed += 5_000, Span.sliceOf((START + sealed) / 2)));
        var node = new Node("a").catchUp().checkpoint();

        long onDisk = FileOperations.list(node.file(0).getParent()).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        assertThat(node.store.bytes()).isEqualTo(onDisk);
        assertThat(new Node("a").store.bytes()).isEqualTo(onDisk);
    }

    @Test
    void aStrayFileGoesAtTheFirstCheckpointAfterAStartOrWithinSixtyFour() throws IOException {
        addSegments(3);
        var node = new Node("a").catchUp();
        Path stray = Files.createFile(node.segments.file(1));
        node.checkpoint();
        assertThat(stray).doesNotExist();

        Files.createFile(stray);
        for (int checkpoints = 0; checkpoints < 64; checkpoints++) {
            node.checkpoint();
        }
        assertThat(stray).doesNotExist();
    }

    private long bytesToRefresh(Node node) {
        var window = new Span(sealed, sealed + 60_000);
        Allocations.Work refresh = () -> {
            assertThat(node.store.late(window, history.size())).isZero();
            assertThat(node.store.slices(window)).containsExactly(sealed);
            assertThat(node.store.bytes()).isPositive();
        };
        Allocations.bytesOf(refresh); // The first run loads classes.
        return Allocations.bytesOf(refresh);
    }

    private void addSegments(int count) {
        for (int i = 0; i < count; i++) {
            history.add(new Command.Seal(sealed += SegmentStore.SEGMENT_MILLIS, 0));
            var builder = new BatchBuilder(Schema.CDN);
            builder.add(sealed, "d", "/", 200, 1, 1);
            Batch batch = builder.build();
            history.add(new Command.Save(new SiteLog.Submission(null, batch, List.of(), 0), BatchCodec.encode(batch)));
        }
    }
}
