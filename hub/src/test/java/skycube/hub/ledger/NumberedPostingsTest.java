package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.testing.Slow;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.codec.LearningCodec;

/** Sends random tables through the real codec, which forgets and renumbers keys, and compares the totals with sums by name. */
final class NumberedPostingsTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.MAX), 0);
    private static final WindowId ID = new WindowId(1, new Span(0, 60_000));

    private final MemoryStore disk = new MemoryStore();

    /** A site's chain, what that has sent, and the most that its earlier chains sent. */
    private static final class Site {
        final String name;
        final FrameCodec codec = new LearningCodec(12_000);
        final Map<GroupKey, Long> own = new HashMap<>();
        final Map<GroupKey, Long> known = new HashMap<>();
        FrameCodec.Encoder encoder = codec.encoder();
        FrameCodec.Decoder decoder = codec.decoder();
        long term;
        long frames;

        Site(String name) {
            this.name = name;
        }

        void beginChain() {
            encoder = codec.encoder();
            decoder = codec.decoder();
            own.clear();
            term++;
            frames = 0;
        }

        WindowStore.Arrival send(PartialTotals totals) {
            for (int row = 0; row < totals.groups().size(); row++) {
                var key = new GroupKey(totals.groups().keys().get(row));
                known.merge(key, own.merge(key, totals.groups().get(row, 0), Long::sum), Math::max);
            }
            List<Status> statuses =
                    frames > 0 ? List.of() : List.of(new Status(ID.window(), true, Status.OPEN, 0, null, List.of()));
            encoder.add(new Report(
                    ID.view(),
                    SHAPE,
                    frames,
                    List.of(),
                    false,
                    List.of(new Block(List.of(ID.window()), totals)),
                    statuses));
            var progress = new FrameMessage.Progress(frames, 0, 0, 0, 0, 0);
            return new WindowStore.Arrival(
                    name,
                    new FrameChainId(term, 0),
                    frames++,
                    progress,
                    Optional.empty(),
                    _ -> 0,
                    decoder.decode(encoder.finish()));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    @Slow
    void theSumOverAnySitesIsThatOfTheirCellsInMemoryAndOnDisk(int seed) {
        var random = new SplittableRandom(seed);
        List<Site> sites = Stream.of("fra", "gru", "syd").map(Site::new).toList();
        WindowStore store = open();
        for (int round = 0; round < 60; round++) {
            // The fleet confirms its format at some time, and the window is read back now and then.
            store = random.nextInt(8) == 0 ? open() : store;
            store.setPacking(round >= 10 * (seed - 1));
            var arrivals = new ArrayList<WindowStore.Arrival>();
            for (Site site : sites) {
                if (round > 30 && random.nextInt(20) == 0) {
                    site.beginChain();
                }
                IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> arrivals.add(site.send(table(random))));
            }
            store.commit(arrivals, _ -> 1);
            assertAddsUp(store, sites);
            assertAddsUp(store, sites.subList(1, 3));
            assertAddsUp(open(), sites);
        }
    }

    /** The window is too old to be read at the start. */
    private WindowStore open() {
        return new WindowStore(disk, WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 3_600_000));
    }

    /** A key's greatest value is its length. */
    private static PartialTotals table(SplittableRandom random) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        for (int left = random.nextInt(1, 300); left > 0; left--) {
            GroupKeyBuilder key = new GroupKeyBuilder().text("name" + (int) Math.pow(2_000, random.nextDouble()));
            int row = totals.groups().row(key);
            totals.groups().merge(row, 0, 1);
            totals.groups().merge(row, 1, key.length());
        }
        return totals;
    }

    private static void assertAddsUp(WindowStore store, List<Site> sites) {
        WindowTotals window = store.synced().snapshotOf(ID).totals();
        long[][] columns = new long[2][window.keys().size()];
        Arrays.fill(columns[1], Fold.MAX.identity());
        MergedTotals.addUp(
                sites.stream().map(site -> window.siteTotals(site.name)).toList(), columns);
        var expected = new HashMap<GroupKey, Long>();
        sites.forEach(site -> site.known.forEach((key, count) -> expected.merge(key, count, Long::sum)));
        var found = new HashMap<GroupKey, Long>();
        for (int row = 0; row < columns[0].length; row++) {
            assertThat(columns[1][row])
                    .isEqualTo(columns[0][row] == 0 ? -1 : window.keys().length(row));
            found.put(new GroupKey(window.keys().get(row)), columns[0][row]);
        }
        found.values().removeIf(count -> count == 0);
        assertThat(found).isEqualTo(expected);
    }
}
