package skycube.site.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Filter;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.store.SegmentSorter.Step;
import skycube.testing.Slow;

/** Sorted files must answer as the plain ones did, whenever a node crashes and whatever is damaged. */
class SegmentSorterTest extends SegmentFixture {
    private static final Column.Field DOMAIN = Schema.CDN.fields().getFirst();
    private static final Schema WIDER = new Schema(
            "requests",
            Stream.concat(
                            Schema.CDN.fields().stream(),
                            Stream.of(new Column.Field("agent", Column.Type.TEXT, 5, false, true)))
                    .toList(),
            List.of());

    private final SplittableRandom random = new SplittableRandom(1);
    private long position;

    @ParameterizedTest(name = "groups of {0} bytes")
    @ValueSource(longs = {60_000, 10_000_000})
    @Slow
    void sortedFilesGiveEveryBatchAndEveryRecordAsItWasSaved(long groupBytes) throws IOException {
        addBatches(150);
        var node = new Node("a").catchUp().checkpoint();

        sortAll(new SegmentSorter(node.store, verified(node).segments, List::of, Schema.CDN, groupBytes), true);

        assertThat(forms(node)).hasSizeGreaterThan(2).containsOnlyOnce(false).endsWith(false);
        assertThat(node.store.bytes())
                .isEqualTo(FileOperations.list(node.file(0).getParent()).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum());
        for (int query = 0; query < 60; query++) {
            long start = Span.sliceOf(random.nextLong(START - 10_000, sealed + 30_000));
            var span = new Span(start, start + 5_000L * random.nextInt(1, 60));
            long through = random.nextBoolean() ? position : random.nextLong(position) + 1;
            assertAnswers(node.store, span, through);
            assertPieces(node, span, through, domain());
        }
    }

    @Test
    void aScanForOneDomainSkipsTheBlocksOfOthers() throws IOException {
        seal();
        var builder = new BatchBuilder(Schema.CDN);
        for (int record = 0; record < 100_000; record++) {
            builder.add(sealed, "d" + record % 1_000, "/", 200, 1, 1);
        }
        save(builder.build());
        addBatches(60);
        Node node = sorted("a");

        var sizes = new ArrayList<Integer>();
        var interest = new CommittedRecords.Interest(new Filter.In(DOMAIN, List.of("d500")), false);
        node.store
                .pieces(ALWAYS, position, interest)
                .getFirst()
                .scan(block -> sizes.add(block.batch().size()));

        assertThat(sizes.stream().mapToInt(size -> size).sum()).isLessThan(50_000);
        assertPieces(node, ALWAYS, position, "d500");
    }

    @Test
    void aNodeThatMayNotSortWaitsAndThenCopiesOnlyWhatIsSound() throws IOException {
        addBatches(100);
        Node node = verified(new Node("b").catchUp().checkpoint());
        assertThat(sorterOf(node, new Node("a").catchUp()).step(sealed, false)).isEqualTo(Step.AWAITS_PEER);
        Node damaged = sorted("a");
        flipBit(damaged.file(0), 2_000);
        assertThat(sorterOf(node, damaged).step(sealed, false)).isEqualTo(Step.AWAITS_PEER);

        Node sound = sorted("c");
        sortAll(sorterOf(node, damaged, sound), false);

        assertThat(node.file(0)).hasSameBinaryContentAs(sound.file(0));
        assertAnswers(node.store, ALWAYS, position);
    }

    @Test
    void nothingIsSortedThatTheLastCheckpointLeavesOpenOrThatIsTooYoung() throws IOException {
        addBatches(100);
        Node node = verified(new Node("a").catchUp());

        assertThat(sorterOf(node).step(sealed, true)).isEqualTo(Step.NONE_DUE);
        assertThat(sorterOf(node.checkpoint()).step(START, true)).isEqualTo(Step.NONE_DUE);
    }

    @Test
    void aCrashBeforeTheNewFileHasItsNameLeavesTheOldOneAndTheWorkIsDoneAgain() throws IOException {
        addBatches(100);
        byte[] whole = Files.readAllBytes(sorted("whole").file(0));
        for (int written : new int[] {0, 8, whole.length / 2, whole.length}) {
            var crashed = new Node("a" + written).catchUp().checkpoint();
            Files.write(crashed.segments.sortedDraft(), Arrays.copyOf(whole, written));

            assertAnswers(new Node("a" + written).store, ALWAYS, position);
            assertThat(sorted("a" + written).file(0)).hasBinaryContent(whole);
            assertThat(crashed.segments.sortedDraft()).doesNotExist();
            assertAnswers(verified(new Node("a" + written)).store, ALWAYS, position);
        }
    }

    @Test
    void aRestartSuspectsNoSoundSortedFile() throws IOException {
        addBatches(150);
        assertThat(forms(sorted("a"))).startsWith(true, true);

        var restarted = new Node("a");

        assertThat(restarted.segments.unverified().names())
                .containsExactly(restarted.store.contents().getLast().name());
    }

    @Test
    void aRestartSuspectsASortedFileThatIsCutShort() throws IOException {
        addBatches(100);
        Path file = sorted("a").file(0);
        byte[] whole = Files.readAllBytes(file);

        for (int length : new int[] {0, 8, 12, whole.length / 2, whole.length - 1}) {
            Files.write(file, Arrays.copyOf(whole, length));
            var restarted = new Node("a");

            assertThat(restarted.segments.unverified().names())
                    .contains(restarted.store.contents().getFirst().name());
            Files.write(file, whole);
            var _ = verified(restarted);
        }
    }

    @Test
    void aCopyThatWasBegunUnderAnotherIndexReplacesNothing() throws IOException {
        addBatches(100);
        Node peer = sorted("a");
        Node node = verified(new Node("b").catchUp().checkpoint());
        SegmentRepairer.Source reloadsMeanwhile = (name, offset) -> {
            node.checkpoints.load();
            return sourceOf(peer).read(name, offset);
        };

        var _ = new SegmentSorter(node.store, node.segments, () -> List.of(reloadsMeanwhile), Schema.CDN, 1 << 20)
                .step(sealed, false);

        assertThat(forms(node)).containsOnly(false);
    }

    @ParameterizedTest(name = "the damaged file is sorted: {0}")
    @ValueSource(booleans = {true, false})
    void aReaderThatMeetsDamageGoesOnInTheOtherFormAndCountsNothingTwice(boolean isSorted) throws Exception {
        addBatches(100);
        Node sorted = sorted("a");
        Node plain = verified(new Node("b").catchUp());
        Node node = isSorted ? sorted : plain;
        flipBit(node.file(0), (int) Files.size(node.file(0)) * 3 / 5);

        var reading = CompletableFuture.runAsync(() -> assertPieces(node, ALWAYS, position, "d1"));
        SegmentRepairer repairer = node.menderFrom(isSorted ? plain : sorted);
        while (repairer.mended() == 0 && !reading.isDone()) {
            repairer.turn();
        }

        reading.join();
        assertThat(forms(node).getFirst()).isEqualTo(!isSorted);
    }

    /** Each letter is a node whose file is sorted or plain, and the first node mends its own. */
    @ParameterizedTest(name = "{0}")
    @ValueSource(strings = {"ppp", "sss", "pp", "ss", "pss", "sps", "spp"})
    void copiesThatAreEachDamagedInAnotherPlaceMakeASoundOne(String forms) throws Exception {
        addBatches(40);
        var nodes = new ArrayList<Node>();
        var sound = new ArrayList<byte[]>();
        for (char form : forms.toCharArray()) {
            String name = "n" + nodes.size();
            nodes.add(form == 's' ? sorted(name) : verified(new Node(name).catchUp()));
            sound.add(Files.readAllBytes(nodes.getLast().file(0)));
        }
        Node node = nodes.getFirst();
        SegmentRepairer repairer = node.menderFrom(nodes.stream().skip(1).toArray(Node[]::new));
        // Small offsets reach the file's head, a batch's head and a group's lead. Near ones fall under one checksum.
        for (int offset : new int[] {0, 5, 9, 13, 30, 50, 700, 5_000, 9_000}) {
            for (int distance : new int[] {3, 2_000}) {
                for (int number = 0; number < nodes.size(); number++) {
                    Files.write(nodes.get(number).file(0), sound.get(number));
                    flipBit(nodes.get(number).file(0), offset + number * distance);
                }
                node.segments.suspect(List.of(node.store.contents().getFirst().name()));

                repairer.turn();

                assertThat(node.segments.suspectCount())
                        .as("damage from byte %d, %d apart", offset, distance)
                        .isZero();
                assertThat(Files.readAllBytes(node.file(0))).isIn(sound);
            }
        }
        assertAnswers(node.store, ALWAYS, history.size());
    }

    @Test
    void aBackupWhoseSortedFilesAreNewerThanItsCheckpointGoesOnWithAnotherHistory() throws IOException {
        addBatches(20);
        Path checkpoint = new Node("a").catchUp().checkpoint().checkpointFile;
        byte[] early = Files.readAllBytes(checkpoint);
        int commands = history.size();
        long sealedThen = sealed;
        addBatches(100);
        var _ = sorted("a");
        Files.write(checkpoint, early);

        history.subList(commands, history.size()).clear();
        booked.removeIf(batch -> batch.position() > commands);
        position = commands;
        sealed = sealedThen;
        history.add(new Command.BeginEpoch(2, 7, sealed));
        addBatches(100);
        Node restored = verified(new Node("a").catchUp().checkpoint());

        assertAnswers(restored.store, ALWAYS, position);
        assertPieces(restored, ALWAYS, position, "d1");
        assertAnswers(verified(adopting(restored), restored).store, ALWAYS, position);
    }

    @Test
    void aNodeThatIsBehindCopiesASortedFileAndReplaysTheRestOfItsSegmentOverIt() throws IOException {
        addBatches(20);
        Node node = adopting(new Node("a").catchUp().checkpoint());
        addBatches(100);
        Node peer = sorted("a");

        verified(node, peer).catchUp();

        assertThat(node.file(0)).hasSameBinaryContentAs(peer.file(0));
        assertAnswers(node.store, ALWAYS, position);
    }

    @Test
    void everyFlippedBitAndEveryCutOfASortedFileIsNoticed() throws IOException {
        seal();
        for (int batch = 0; batch < 10; batch++) {
            save(new BatchBuilder(Schema.CDN)
                    .add(sealed + 1_000 * batch, "d", "/", 200, batch, 1)
                    .build());
        }
        history.add(new Command.BeginEpoch(2, 7, sealed));
        addBatches(1);
        Node node = sorted("a");
        assertThat(forms(node)).containsExactly(true, false);
        Path copy = folder.resolve("copy");

        for (byte[] damaged : damagedCopies(Files.readAllBytes(node.file(0)))) {
            Files.write(copy, damaged);
            assertThatThrownBy(
                            () -> SegmentFile.verify(copy, node.store.contents().getFirst()))
                    .isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void aBatchThatIsTooLargeForTheHeapLeavesItsSegmentPlain() throws IOException {
        addBatches(100);
        Node node = verified(new Node("a").catchUp().checkpoint());

        sortAll(new SegmentSorter(node.store, node.segments, List::of, Schema.CDN, 100), true);

        assertThat(forms(node)).containsOnly(false);
    }

    private Node sorted(String name) throws IOException {
        Node node = verified(new Node(name).catchUp().checkpoint());
        sortAll(sorterOf(node), true);
        return node;
    }

    /** Clears the suspicion that a start casts on the newest file. */
    private static Node verified(Node node, Node... peers) throws IOException {
        try {
            if (node.segments.suspectCount() > 0) {
                node.menderFrom(peers).turn();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        assertThat(node.segments.suspectCount()).isZero();
        return node;
    }

    private void sortAll(SegmentSorter sorter, boolean maySort) throws IOException {
        for (Step step; (step = sorter.step(sealed, maySort)) != Step.NONE_DUE; ) {
            assertThat(step).isNotEqualTo(Step.AWAITS_PEER);
        }
    }

    private static SegmentSorter sorterOf(Node node, Node... peers) {
        List<SegmentRepairer.Source> sources =
                Stream.of(peers).map(SegmentSorterTest::sourceOf).toList();
        return new SegmentSorter(node.store, node.segments, () -> sources, Schema.CDN, 64 << 20);
    }

    private static SegmentRepairer.Source sourceOf(Node peer) {
        return (name, offset) -> FileOperations.read(peer.segments.file(name), offset, SegmentRepairer.CHUNK_BYTES);
    }

    /** For each file, whether it is sorted. */
    private static List<Boolean> forms(Node node) throws IOException {
        var forms = new ArrayList<Boolean>();
        for (SegmentIndex.Content content : node.store.contents()) {
            forms.add(SegmentFile.isSorted(node.segments.file(content.name())));
        }
        return forms;
    }

    /** They have late and early records, nulls, the greatest numbers and odd texts, and now and then a further column. */
    private void addBatches(int count) {
        for (int batch = 0; batch < count; batch++) {
            if (batch % 3 == 0) {
                seal();
            }
            Schema schema = batch % 20 >= 17 ? WIDER : Schema.CDN;
            var builder = new BatchBuilder(schema);
            for (int left = random.nextInt(1, 400); left > 0; left--) {
                long time = sealed
                        + (random.nextInt(500) == 0
                                ? random.nextLong(-86_400_000, 600_000)
                                : random.nextLong(-1_000, 7_000));
                Long bytes = random.nextInt(9) == 0 ? null : Long.valueOf(Column.MAX_INTEGER >>> random.nextInt(42));
                Object[] record = {
                    domain(),
                    "/é\0".repeat(random.nextInt(4)),
                    200 + random.nextInt(3),
                    bytes,
                    left,
                    left % 2 == 0 ? null : "curl"
                };
                builder.add(time, Arrays.copyOf(record, schema.fields().size()));
            }
            save(builder.build());
        }
    }

    private String domain() {
        return (random.nextInt(5) == 0 ? "ü".repeat(40) : "d") + random.nextInt(6);
    }

    private void seal() {
        history.add(new Command.Seal(sealed += 5_000L * random.nextInt(4, 12), 0));
        position++;
    }

    private void save(Batch batch) {
        history.add(new Command.Save(new SiteLog.Submission(null, batch, List.of(), 0), BatchCodec.encode(batch)));
        booked.add(new PositionedBatch(++position, sealed, batch));
    }

    private void assertPieces(Node node, Span span, long through, String domain) {
        for (boolean needsTimes : new boolean[] {true, false}) {
            var expected = new ArrayList<String>();
            booked.stream()
                    .filter(batch -> batch.position() <= through)
                    .forEach(batch -> list(batch, span, domain, needsTimes, expected));
            var found = new ArrayList<String>();
            node.store
                    .pieces(
                            span,
                            through,
                            new CommittedRecords.Interest(new Filter.In(DOMAIN, List.of(domain)), needsTimes))
                    .forEach(piece -> piece.scan(batch -> list(batch, span, domain, needsTimes, found)));

            assertThat(found.stream().sorted().toList())
                    .isEqualTo(expected.stream().sorted().toList());
        }
    }

    private static void list(PositionedBatch booked, Span span, String domain, boolean withTimes, List<String> into) {
        Batch batch = booked.batch();
        for (int record = 0; record < batch.size(); record++) {
            if (span.contains(booked.time(record))
                    && batch.texts(DOMAIN).text(record).equals(domain)) {
                var line = new StringBuilder(
                        withTimes
                                ? booked.time(record) + " " + batch.times()[record]
                                : "" + Span.sliceOf(booked.time(record)));
                for (Column.Field field : WIDER.fields()) {
                    line.append(' ')
                            .append(
                                    field.type() == Column.Type.TEXT
                                            ? batch.texts(field).text(record)
                                            : Long.toString(batch.integers(field)[record]));
                }
                into.add(line.toString());
            }
        }
    }
}
