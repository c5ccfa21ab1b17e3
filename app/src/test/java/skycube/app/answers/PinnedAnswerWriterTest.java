package skycube.app.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.Web;
import skycube.app.http.Problem;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.sql.BoundedGroups;
import skycube.sql.DetachedRows;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.sql.Rows;
import skycube.testing.Slow;

/** The oracle is the same revision, evaluated again and never moved. */
@Timeout(120)
class PinnedAnswerWriterTest {
    private static final String LISTING = "SELECT path, count(*) AS n, sum(bytes) AS b FROM requests GROUP BY path";
    private static final long MEMORY_BYTES = 100_000;
    private static final long AMPLE_BYTES = 1L << 30;

    private final AtomicLong elapsed = new AtomicLong();
    private final NumberedKeySet board = new NumberedKeySet();
    private final List<WeakReference<Rows>> handedOver = new ArrayList<>();

    @TempDir
    Path folder;

    @TempDir
    Path unused;

    /** Some groups have no records, some totals are exact, some wide, and some beyond any double or limit. */
    private record Revision(String sql, NumberedKeySet keys, boolean standsAlone) {
        Answer answer() {
            Plan plan = Plan.compile(Schema.CDN, sql);
            var random = new SplittableRandom(keys.size());
            long[][] low =
                    new long[plan.view().measures().size() + plan.percentiles().size()][];
            long[][] high = new long[low.length][];
            for (int slot = 0; slot < low.length; slot++) {
                low[slot] = random.longs(keys.size(), 0, 50)
                        .map(total -> total == 49 ? (1L << 60) + random.nextInt(9) : total)
                        .toArray();
                high[slot] = slot == 2 ? low[slot] : widened(low[slot], random);
            }
            Result result = plan.evaluate(new BoundedGroups(keys, low, high, null));
            return new Answer(
                    new Span(0, 5_000),
                    "r" + keys.size(),
                    false,
                    false,
                    List.of(),
                    List.of(),
                    List.of(),
                    plan.outputs(),
                    standsAlone ? new DetachedRows(result) : result,
                    result.unlisted(),
                    List.of(),
                    List.of());
        }

        private static long[] widened(long[] low, SplittableRandom random) {
            long[] slacks = {0, 0, 0, 0, 1, 2, 20, Fold.UNBOUNDED};
            return LongStream.of(low)
                    .map(total -> Fold.add(total, slacks[random.nextInt(8)]))
                    .toArray();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LISTING,
                LISTING + " ORDER BY path DESC",
                LISTING + " ORDER BY b DESC, n",
                LISTING + " HAVING n > 25",
                LISTING + " ORDER BY n DESC LIMIT 2500",
                "SELECT path, avg(bytes) AS a, min(latency_us) AS m, sum(bytes) * 1000 AS huge FROM requests GROUP BY path ORDER BY a",
                "SELECT path, percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) AS p FROM requests GROUP BY path ORDER BY p"
            })
    @Slow
    void pagesFromDiskAreByteForByteThoseFromMemory(String sql) throws IOException {
        AnswerPages pages = pages(AMPLE_BYTES);
        Revision revision = grown(sql, 9_000);
        String whole = pin(pages, revision);
        String alone = pin(pages, new Revision(sql, revision.keys(), true));
        pages.tidy();
        awaitCollection();

        for (int limit : new int[] {700, 2_048, 100_000}) {
            List<String> expected = expected(revision, limit);
            assertThat(read(pages, whole, limit)).isEqualTo(expected);
            assertThat(read(pages, alone, limit)).isEqualTo(expected);
        }
        assertThat(files(".sorted")).hasSize(2);
        AnswerPages restarted = pages(AMPLE_BYTES);
        assertThat(read(restarted, whole, 700)).isEqualTo(expected(revision, 700));
        assertThat(read(restarted, alone, 700)).isEqualTo(expected(revision, 700));
        assertThat(String.join("", expected(revision, 100_000)))
                .contains("_bounds", sql.contains("HAVING") || sql.contains("LIMIT") ? "\"_maybe\":true" : "path");
    }

    @Test
    void noFirstPageIsRefusedWhileOthersPageThroughWhatMoves() throws Exception {
        AnswerPages pages = pages(AMPLE_BYTES);
        var reads = new ArrayList<Future<?>>();
        try (var threads = Executors.newFixedThreadPool(8)) {
            for (int round = 0; round < 30; round++) {
                Revision revision = grown(round % 2 == 0 ? LISTING : LISTING + " ORDER BY b", 300);
                Callable<?> reader = () -> {
                    List<String> expected = expected(revision, 900);
                    String cursor =
                            cursorOf(pages.first("q", revision.answer(), 0).orElseThrow());
                    assertThat(read(pages, cursor, 900)).isEqualTo(expected);
                    pages.tidy();
                    System.gc();
                    return Stream.of(cursor, cursor, cursor)
                            .parallel()
                            .map(same -> assertThat(read(pages, same, 900)).isEqualTo(expected))
                            .toList();
                };
                reads.add(threads.submit(reader));
            }
            for (Future<?> read : reads) {
                read.get();
            }
        }
        assertThat(files(".sorted")).isNotEmpty();
    }

    @Test
    void revisionsShareTheirKeysOnDiskAndTheLastToExpireLeavesNothing() throws IOException {
        Files.writeString(folder.resolve("1.sorted"), "from before a restart");
        var cursorFolder = new CursorFolder(folder, AMPLE_BYTES);
        var pages = new AnswerPages(() -> Schema.CDN, MEMORY_BYTES, cursorFolder, elapsed::get);
        for (int round = 0; round < 9; round++) {
            pin(pages, grown(LISTING, 1_000));
        }
        elapsed.addAndGet(PinnedAnswers.HOLD_MILLIS);
        Revision last = grown(LISTING, 1_000);
        String cursor = pin(pages, last);
        pages.tidy();
        assertThat(files(".totals")).hasSize(10);
        assertThat(files(".keys"))
                .singleElement()
                .satisfies(file -> assertThat(file).hasSize(board.keyBytes() + board.size()));

        elapsed.addAndGet(1);
        pages.tidy();
        awaitCollection();
        assertThat(files(".totals")).hasSize(1);
        assertThat(read(pages, cursor, 5_000)).isEqualTo(expected(last, 5_000));

        elapsed.addAndGet(PinnedAnswers.HOLD_MILLIS + 1);
        pages.tidy();
        assertThat(folder).isEmptyDirectory();
        assertThat(cursorFolder.heldBytes()).isZero();
    }

    @Test
    void aTokenThatHasStoppedPagingPaysNothingForAnotherThatGoesOn() throws Exception {
        var cursorFolder = new CursorFolder(folder, AMPLE_BYTES);
        var pages = new AnswerPages(() -> Schema.CDN, AMPLE_BYTES, cursorFolder, elapsed::get);
        Answer answer = grown(LISTING, 1_000).answer();
        pages.first("q", answer, requestOf("first"));
        List<Path> ofFirst = Stream.concat(files(".keys").stream(), files(".totals").stream())
                .toList();
        String cursor = cursorOf(pages.first("q", answer, requestOf("second")).orElseThrow());

        for (int round = 0; round < 2; round++) {
            elapsed.addAndGet(PinnedAnswers.HOLD_MILLIS - 1);
            pages.next("q", cursor, requestOf("second"), () -> answer, _ -> answer);
            pages.tidy();
        }

        assertThat(ofFirst).hasSize(2).allSatisfy(file -> assertThat(file).doesNotExist());
        assertThatThrownBy(() -> pages.next("q", cursor, requestOf("first"), () -> answer, _ -> answer))
                .hasMessageContaining("gone");
    }

    private static PageRequest requestOf(String owner) {
        var scope = new ReaderScope(owner, Optional.empty(), List.of(), Quota.UNLIMITED);
        return new PageRequest(4, 0, RowSelection.ALL, HeadingDetailLevel.FULL, scope);
    }

    @Test
    void aFullFolderRefusesFirstPagesButBreaksNoCursor() throws IOException {
        long diskBytes = 500_000;
        AnswerPages pages = pages(diskBytes);
        Revision revision = grown(LISTING, 5_000);
        var cursors = new ArrayList<String>();
        for (Optional<AnswerPage> page; (page = pages.first("q", revision.answer(), 0)).isPresent(); ) {
            cursors.add(cursorOf(page.get()));
        }
        System.gc();

        assertThat(cursors)
                .hasSizeGreaterThan(2)
                .allSatisfy(cursor -> assertThat(read(pages, cursor, 2_000)).isEqualTo(expected(revision, 2_000)));
        assertThat(files("").stream().mapToLong(file -> file.toFile().length()).sum())
                .isBetween(diskBytes / 2, diskBytes);
    }

    @Test
    void aFailingDiskRefusesFirstPagesUntilItIsBack() throws IOException {
        AnswerPages pages = pages(AMPLE_BYTES);
        Revision revision = grown(LISTING, 5_000);
        Files.delete(folder);
        String cursor = pin(pages, revision);

        assertThat(pages.first("q", revision.answer(), 0)).isEmpty();
        Files.createDirectory(folder);
        elapsed.addAndGet(PinnedAnswerWriter.RETRY_MILLIS);

        assertThat(pages.first("q", revision.answer(), 0)).isPresent();
        awaitCollection();
        assertThat(read(pages, cursor, 2_000)).isEqualTo(expected(revision, 2_000));
    }

    @Test
    void aDamagedFileGivesNoRows() throws IOException {
        AnswerPages pages = pages(AMPLE_BYTES);
        String cursor = pin(pages, grown(LISTING, 5_000));
        pages.tidy();
        awaitCollection();

        Path keys = files(".keys").getFirst();
        byte[] bytes = Files.readAllBytes(keys);
        bytes[5] ^= 1;
        Files.write(keys, bytes);

        assertThatThrownBy(() -> read(pages, cursor, 10)).isInstanceOf(CorruptException.class);
    }

    @Test
    void aCursorOutlastsRestartsFromTheMomentOfItsPageAndItsFilesGoInTheEnd() throws IOException {
        AnswerPages first =
                new AnswerPages(() -> Schema.CDN, AMPLE_BYTES, new CursorFolder(folder, AMPLE_BYTES), elapsed::get);
        Revision early = grown(LISTING, 20);
        String cursor = pin(first, early);
        String unread = pin(first, grown(LISTING, 3_000));

        pages(AMPLE_BYTES).tidy();
        AnswerPages third = pages(AMPLE_BYTES);
        elapsed.addAndGet(30_000);
        third.tidy();
        assertThat(read(third, cursor, 7)).isEqualTo(expected(early, 7));

        elapsed.addAndGet(30_000);
        third.tidy();
        AnswerPages fourth = pages(AMPLE_BYTES);
        assertThat(read(fourth, cursor, 7)).isEqualTo(expected(early, 7));
        assertGone(fourth, unread);

        elapsed.addAndGet(PinnedAnswers.HOLD_MILLIS + 1);
        fourth.tidy();
        assertThat(folder).isEmptyDirectory();
        assertGone(fourth, cursor);
    }

    @Test
    void aCursorOutlastsAPowerCutFromTheMomentOfItsPage(@TempDir Path afterCut) throws IOException {
        var syncedContent = new HashMap<Path, byte[]>();
        var syncedNames = new HashSet<Path>();
        var cursorFolder = new CursorFolder(folder, AMPLE_BYTES, path -> {
            if (path.equals(folder)) {
                syncedNames.addAll(files(""));
            } else {
                syncedContent.put(path, Files.readAllBytes(path));
            }
        });
        var pages = new AnswerPages(() -> Schema.CDN, MEMORY_BYTES, cursorFolder, elapsed::get);

        for (int round = 0; round < 3; round++) {
            Revision revision = grown(LISTING, 3_000);
            String cursor = pin(pages, revision);

            Path left = Files.createDirectory(afterCut.resolve("cut" + round));
            for (Path file : syncedNames) {
                Files.write(left.resolve(file.getFileName()), syncedContent.getOrDefault(file, new byte[0]));
            }
            var restarted =
                    new AnswerPages(() -> Schema.CDN, MEMORY_BYTES, new CursorFolder(left, AMPLE_BYTES), elapsed::get);
            assertThat(read(restarted, cursor, 2_000)).isEqualTo(expected(revision, 2_000));
        }
    }

    @Test
    void aFinalAnswerThatIsNotStoredIsComputedAgainAfterALostDisk(@TempDir Path emptyDisk) throws Exception {
        Revision revision = grown(LISTING, 50);
        AnswerPages first = pages(AMPLE_BYTES);
        String cursor = cursorOf(first.first("q", asFinal(revision), 0).orElseThrow());
        var replaced =
                new AnswerPages(() -> Schema.CDN, MEMORY_BYTES, new CursorFolder(emptyDisk, AMPLE_BYTES), elapsed::get);

        AnswerPage page = replaced.next("q", cursor, 7, () -> asFinal(revision));

        assertThat(text(page)).isEqualTo(text(next(first, cursor, 7)));
    }

    @Test
    void afterARestartAnyDamagedTornOrMissingFileMeansThatTheRevisionIsGone() throws IOException {
        Revision revision = grown(LISTING, 5_000);
        String cursor = pin(pages(AMPLE_BYTES), revision);
        var random = new SplittableRandom(1);
        assertThat(files("")).hasSize(3);

        for (Path file : files("")) {
            byte[] whole = Files.readAllBytes(file);
            for (int round = 0; round < 20; round++) {
                byte[] flipped = whole.clone();
                flipped[random.nextInt(whole.length)] ^= (byte) (1 << random.nextInt(8));
                for (byte[] bytes :
                        List.of(flipped, Arrays.copyOf(whole, random.nextInt(whole.length)), new byte[whole.length])) {
                    Files.write(file, bytes);
                    assertGone(pages(AMPLE_BYTES), cursor);
                }
            }
            Files.delete(file);
            assertGone(pages(AMPLE_BYTES), cursor);
            Files.write(file, whole);
        }

        assertThat(read(pages(AMPLE_BYTES), cursor, 2_000)).isEqualTo(expected(revision, 2_000));
    }

    @Test
    void aPageThatIsReadSlowlyKeepsItsFilesAndItsCursorButNoMemory() throws IOException {
        AnswerPages pages = pages(AMPLE_BYTES);
        Revision revision = grown(LISTING, 30_000);
        AnswerPage page = next(pages, pin(pages, revision), 25_000);
        var slow = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int from, int length) {
                elapsed.addAndGet(2 * PinnedAnswers.HOLD_MILLIS);
                pages.tidy();
                awaitCollection();
                super.write(bytes, from, length);
            }
        };

        page.writeTo(slow);

        elapsed.addAndGet(30_000);
        String rest =
                text(next(pages, Web.json(slow.toString(UTF_8)).get("cursor").asText(), 25_000));
        assertThat(List.of(withoutPin(slow.toString(UTF_8)), withoutPin(rest))).isEqualTo(expected(revision, 25_000));
    }

    private AnswerPages pages(long diskBytes) throws IOException {
        return new AnswerPages(() -> Schema.CDN, MEMORY_BYTES, new CursorFolder(folder, diskBytes), elapsed::get);
    }

    private static Answer asFinal(Revision revision) {
        Answer open = revision.answer();
        return new Answer(
                open.window(),
                open.revision(),
                true,
                true,
                List.of(),
                List.of(),
                List.of(),
                open.columns(),
                open.rows(),
                null,
                List.of(),
                List.of());
    }

    private Revision grown(String sql, int moreKeys) {
        var random = new SplittableRandom(board.size());
        for (int added = 0; added < moreKeys; added++) {
            board.add(new GroupKeyBuilder()
                    .text("/é" + Long.toHexString(random.nextLong()))
                    .toArray());
        }
        return new Revision(sql, board.snapshot(), false);
    }

    /** Gives a cursor at the first row. */
    private String pin(AnswerPages pages, Revision revision) {
        Answer answer = revision.answer();
        handedOver.add(new WeakReference<>(answer.rows()));
        return cursorOf(pages.first("q", answer, 0).orElseThrow());
    }

    /** Shows that nothing keeps the rows in memory, so that pages can only come from the disk. */
    private void awaitCollection() {
        for (int tries = 0; tries < 5 && !handedOver.stream().allMatch(rows -> rows.refersTo(null)); tries++) {
            System.gc();
        }
        assertThat(handedOver).allMatch(rows -> rows.refersTo(null));
    }

    private List<String> expected(Revision revision, int limit) throws IOException {
        var pages = new AnswerPages(() -> Schema.CDN, AMPLE_BYTES, new CursorFolder(unused, 0), () -> 0);
        return read(pages, cursorOf(pages.first("q", revision.answer(), 0).orElseThrow()), limit);
    }

    private List<Path> files(String ending) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(ending)).toList();
        }
    }

    private static List<String> read(AnswerPages pages, String firstCursor, int limit) {
        var texts = new ArrayList<String>();
        for (String cursor = firstCursor; cursor != null; ) {
            String text = text(next(pages, cursor, limit));
            texts.add(withoutPin(text));
            cursor = Web.json(text).get("cursor").textValue();
        }
        return texts;
    }

    private static AnswerPage next(AnswerPages pages, String cursor, int limit) {
        try {
            return pages.next("q", cursor, limit, Answers::unasked);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static void assertGone(AnswerPages pages, String cursor) {
        assertThatThrownBy(() -> next(pages, cursor, 1))
                .isInstanceOfSatisfying(
                        Problem.class, gone -> assertThat(gone.status()).isEqualTo(410));
    }

    private static String withoutPin(String page) {
        return page.replaceFirst("\"cursor\":\"\\w+", "\"cursor\":\"");
    }

    private static String cursorOf(AnswerPage page) {
        return Web.json(text(page)).get("cursor").asText();
    }

    private static String text(AnswerPage page) {
        var out = new ByteArrayOutputStream();
        try {
            page.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toString(UTF_8);
    }
}
