package skycube.hub.answers.finals;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.SteppedWorkerPool;
import skycube.hub.answers.evaluating.Evaluation;
import skycube.hub.answers.evaluating.SiteSummary;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubCapacity;
import skycube.hub.tails.TailFetcher;
import skycube.hub.tails.TailId;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.LogHistory;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailSeal;
import skycube.wire.pages.GroupSorter;
import skycube.wire.pages.SortedPage;

/** Final answers that are merged from a window's totals and tails, against a plain map of the records. */
final class LargeFinalBuilderTest {
    private static final Plan PLAN = Plan.compile(
            Schema.CDN, "SELECT domain, count(*), sum(bytes), min(bytes), max(bytes) FROM requests GROUP BY domain");
    private static final ViewShape SHAPE = PLAN.view().shape();
    private static final Span WINDOW = new Span(0, 60_000);
    private static final long SEALED_AT = 7;
    private static final Now NOW = new Now(0, 0);
    private static final FrameChainId OLD = new FrameChainId(1, 0);
    private static final FrameChainId NEW = new FrameChainId(2, 0);

    private static final TailSeal SEAL = new TailSeal(1, SEALED_AT);
    private static final CountedLogPrefix LOG =
            new CountedLogPrefix(LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false)), SEALED_AT, 0);

    /** It has room for two merges. */
    private static final long HEAP_BYTES = 500_000_000;

    private record Hit(String domain, long bytes) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStore store = new MemoryStore();
    private final FinalAnswerStore finals = new FinalAnswerStore(store);
    private final SharedPlan sharedPlan =
            new SharedPlan(PLAN, Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of()), 1));
    private final PendingAnswer pending = sharedPlan.open(WINDOW);
    private final List<PendingAnswer> finished = new ArrayList<>();
    private boolean isDisputed;
    private SteppedWorkerPool workerPool;
    private WindowStore windowStore;
    private TailFetcher tails;
    private LargeFinalBuilder largeFinalBuilder;

    LargeFinalBuilderTest() {
        start();
    }

    /** An answer's part holds 2,048 rows, and the merge takes 16,384 at a time, in ranges of about 260,000. */
    @ParameterizedTest(name = "{0} groups")
    @ValueSource(ints = {2, 511, 512, 513, 1_024, 2_048, 2_049, 65_535, 65_536, 65_537, 131_072, 300_000})
    @Slow
    void theAnswerIsThatOfThePlainRecords(int groups) {
        List<Hit> head = someOf(hits(groups), 0.1);
        List<Hit> everyGroup = hits(groups);
        List<Hit> some = someOf(hits(groups), 0.5);
        List<Hit> exactSite = someOf(hits(groups), 0.3);
        List<Hit> otherHead = hits(1);
        List<Hit> otherTail = hits(groups);
        send("fra", OLD, head, everyGroup, List.of(), some);
        send("gru", OLD, exactSite);
        send("syd", OLD, otherHead, otherTail);

        assemble("fra", "gru", "syd");

        assertThat(finished).containsExactly(pending);
        assertAnswerIsOf(List.of(head, everyGroup, some, exactSite, otherHead, otherTail));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "domain ORDER BY sum(bytes) DESC",
                "domain ORDER BY count(*), domain DESC",
                "domain ORDER BY sum(bytes) / (count(*) - 2) DESC, min(bytes) - max(bytes)",
                "domain HAVING count(*) >= 3",
                "domain HAVING count(*) > 99",
                "domain LIMIT 65536",
                "domain ORDER BY max(bytes) LIMIT 100",
                "domain HAVING count(*) > 1 ORDER BY count(*) DESC LIMIT 66000",
                "site, domain",
                "domain, region ORDER BY region DESC, sum(bytes)"
            })
    @Slow
    void anyPlanGivesFromTailsWhatItGivesFromMemory(String rest) {
        PendingAnswer asked = pendingOf(rest);
        Plan plan = asked.sharedPlan().plan();
        List<Hit> head = hits(10);
        List<Hit> tail = hits(67_000);
        List<Hit> some = someOf(hits(70_000), 0.3);
        // No double tells these sums apart.
        List<Hit> huge = IntStream.range(0, 40)
                .mapToObj(n -> new Hit("huge" + n * 7 % 20, (1L << 62) + n % 20))
                .toList();
        send("fra", OLD, head, tail, huge);
        send("gru", OLD, head, some, huge);
        largeFinalBuilder.merge(asked, windowStore.synced().snapshotOf(asked.windowId()), windowSites("fra", "gru"));
        finish();
        Rows merged = finals.get(plan, WINDOW, List.of()).orElseThrow().rows();

        send("fra", NEW, Stream.of(head, tail, huge).flatMap(List::stream).toList());
        send("gru", NEW, Stream.of(head, some, huge).flatMap(List::stream).toList());
        Rows whole = Evaluation.gather(
                        asked,
                        Schema.CDN,
                        windowStore.synced().snapshotOf(asked.windowId()),
                        Optional.empty(),
                        new SiteSummary(asked, windowSites("fra", "gru"), 0),
                        Optional.empty())
                .conclude()
                .result();

        assertThat(merged.page(0, merged.count())).isEqualTo(whole.page(0, whole.count()));
    }

    @Test
    void longKeysAreMergedAndStoredInPiecesOfBoundedSize() {
        List<Hit> head = hits(10);
        List<Hit> tail =
                Stream.concat(longHits(700).stream(), hits(5_000).stream()).toList();
        send("fra", OLD, head, tail);

        assemble("fra");

        assertAnswerIsOf(List.of(head, tail));
        assertStoredValuesAreSmall();
    }

    @Test
    void anExactAnswerWithLongKeysIsNotEncodedAtOnceButStoredStepByStep() {
        List<Hit> hits = longHits(700);
        send("fra", OLD, hits);

        Evaluation.Conclusion conclusion = Evaluation.gather(
                        pending,
                        Schema.CDN,
                        windowStore.synced().snapshotOf(pending.windowId()),
                        Optional.empty(),
                        new SiteSummary(pending, windowSites("fra"), 0),
                        Optional.empty())
                .conclude();
        assertThat(conclusion.encoded()).isEmpty();
        assertThat(conclusion.awaitsStoring()).isTrue();
        largeFinalBuilder.store(pending, conclusion.result(), windowSites("fra"));
        finish();

        assertAnswerIsOf(List.of(hits));
        assertStoredValuesAreSmall();
    }

    @Test
    void largeSumsAreExactOnTheWindowInTailsAndAcrossSites() {
        List<Hit> three = Collections.nCopies(3, new Hit("a", (1L << 62) + 1));
        List<Hit> tail = Stream.concat(three.stream(), hits(600).stream()).toList();
        send("fra", OLD, three, tail, three.subList(0, 1));
        send("gru", OLD, three);
        store.losePower();
        start();

        assemble("fra", "gru");

        assertThat(finals.get(PLAN, WINDOW, List.of())
                        .orElseThrow()
                        .rows()
                        .page(0, 1)
                        .getFirst()
                        .values()
                        .get(2))
                .isEqualTo(new Row.Exact(BigInteger.valueOf((1L << 62) + 1).multiply(BigInteger.TEN)));
    }

    @Test
    void nothingIsFinalWhileATailIsUnfinished() {
        var sorter = new GroupSorter(SHAPE);
        sorter.add(totalsOf(hits(600)).groups());
        report("fra", OLD, true, hits(10));
        tails.store()
                .append(
                        tailOf("fra"),
                        new byte[0],
                        new TailPiece(SEAL, sorter.finish().getFirst(), false));

        assemble("fra");

        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
    }

    @Test
    void aTailWithABadPageMakesNoAnswerAndIsDeleted() {
        var failures = new ArrayList<String>();
        workerPool.workerPool().onWindowFailure((_, failure) -> failures.add(failure.getMessage()));
        send("gru", OLD, hits(10), hits(600));
        report("fra", OLD, true, hits(10));
        tails.store()
                .append(
                        tailOf("fra"),
                        new byte[0],
                        new TailPiece(SEAL, new SortedPage(new byte[] {'z'}, new byte[] {9, 1, 1}), true));

        assemble("fra", "gru");

        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
        assertThat(failures).singleElement().asString().contains("the tail of fra is damaged");
        assertThat(tails.store().find(tailOf("fra"))).isEmpty();
        assertThat(tails.store().isWhole(tailOf("gru"))).isTrue();
    }

    @Test
    void aSiteThatStartsOverCountsNoneOfItsTotalsBesideItsTail() {
        List<Hit> first = hits(100);
        List<Hit> second = hits(900);
        List<Hit> third = hits(600);
        report("fra", OLD, true, first);
        send("fra", NEW, third.subList(0, 50), first, third.subList(50, 600), second);

        assemble("fra");

        assertAnswerIsOf(List.of(first, second, third));
    }

    @Test
    void aSiteThatIsLeftOutLeavesNoGroupBehind() {
        List<Hit> head = hits(10);
        List<Hit> tail = hits(600);
        send("fra", OLD, head, tail);
        send("syd", OLD, hits(700), hits(800));

        assemble("fra");

        assertAnswerIsOf(List.of(head, tail));
    }

    @Test
    void aMergeThatAPowerLossCutShortIsDoneAgainFromTheDisk() {
        List<Hit> head = hits(10);
        List<Hit> tail = longHits(1_500);
        send("fra", OLD, head, tail);
        consider("fra");
        IntStream.range(0, 4).forEach(_ -> step());
        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();

        store.losePower();
        start();
        assemble("fra");

        assertAnswerIsOf(List.of(head, tail));
    }

    @ParameterizedTest(name = "after {0} steps")
    @ValueSource(ints = {1, 2, 4, 12, 20})
    @Slow
    void aMergeThatSortsOnDiskIsRightAfterAKillAtAnyStepThatLeftItsRunsAndPartsBehind(int steps) {
        PendingAnswer sorted = pendingOf("domain ORDER BY sum(bytes) DESC");
        send("fra", OLD, hits(10), longHits(2_500));
        largeFinalBuilder.merge(sorted, windowStore.synced().snapshotOf(sorted.windowId()), windowSites("fra"));
        IntStream.range(0, steps).forEach(_ -> step());
        assertThat(finished).isEmpty();
        store.sync();

        start();
        PendingAnswer anew = pendingOf("domain ORDER BY sum(bytes) DESC");
        largeFinalBuilder.merge(anew, windowStore.synced().snapshotOf(anew.windowId()), windowSites("fra"));
        finish();

        assertThat(finalRowsOf(anew))
                .hasSize(2_510)
                .isSortedAccordingTo(byColumn(2).reversed())
                .doesNotHaveDuplicates();
    }

    @Test
    void twoPlansOfOneWindowAreMergedSideBySideAndAThirdFollowsWithoutBeingEvaluatedAgain() {
        PendingAnswer rising = pendingOf("domain ORDER BY sum(bytes)");
        PendingAnswer falling = pendingOf("domain HAVING count(*) > 1 ORDER BY sum(bytes) DESC");
        send("fra", OLD, hits(10), hits(600));
        for (PendingAnswer each : List.of(rising, falling, pending)) {
            largeFinalBuilder.merge(each, windowStore.synced().snapshotOf(each.windowId()), windowSites("fra"));
        }
        assertThat(largeFinalBuilder.nextToMerge()).isEmpty();

        finish();

        assertThat(finalRowsOf(rising)).hasSize(600).isSortedAccordingTo(byColumn(2));
        assertThat(finalRowsOf(falling))
                .hasSize(10)
                .isSortedAccordingTo(byColumn(2).reversed());
        assertThat(largeFinalBuilder.nextToMerge()).contains(pending);
    }

    @Test
    void anAnswerThatWasHandedOutOutlastsAPowerLoss() {
        List<Hit> head = hits(10);
        List<Hit> tail = hits(600);
        send("fra", OLD, head, tail);
        assemble("fra");

        store.losePower();

        assertAnswerIsOf(List.of(head, tail));
    }

    @Test
    void aMergeThatAWriteOffOvertookDoesNotWriteOverTheAnswerWithoutThatSite() {
        List<Hit> kept = hits(10);
        send("fra", OLD, kept);
        send("syd", OLD, hits(10), hits(600));
        consider("fra", "syd");

        largeFinalBuilder.abandonAfter(Long.MIN_VALUE);
        finals.put(
                WINDOW,
                Evaluation.gather(
                                pending,
                                Schema.CDN,
                                windowStore.synced().snapshotOf(pending.windowId()),
                                Optional.empty(),
                                new SiteSummary(pending, windowSites("fra"), 0),
                                Optional.empty())
                        .conclude()
                        .encoded());
        finish();

        assertThat(finished).isEmpty();
        assertAnswerIsOf(List.of(kept));
    }

    @Test
    void aMergeStopsWhenTheHubsComeToDifferOnTheHistoryOfASite() {
        send("fra", OLD, hits(10), hits(600));
        consider("fra");

        isDisputed = true;
        finish();

        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
    }

    @Test
    void aMergeStopsWhenItsQueryIsDeletedAndItsWindowIsThrownAway() {
        send("fra", OLD, hits(10), hits(600));
        consider("fra");

        pending.drop(new AnswerReply.NotFound("the query has been deleted"));
        tails.discard(tailOf("fra"));
        finish();

        assertThat(finished).isEmpty();
        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
    }

    private static PendingAnswer pendingOf(String groupByAndRest) {
        Plan plan = Plan.compile(
                Schema.CDN,
                "SELECT domain, count(*), sum(bytes), min(bytes), max(bytes) FROM requests GROUP BY " + groupByAndRest);
        var other = new SharedPlan(plan, Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of()), 1));
        return other.open(WINDOW);
    }

    private List<Row> finalRowsOf(PendingAnswer asked) {
        Rows rows = finals.get(asked.sharedPlan().plan(), WINDOW, List.of())
                .orElseThrow()
                .rows();
        return rows.page(0, rows.count());
    }

    private static Comparator<Row> byColumn(int column) {
        return Comparator.comparing(row -> (Long) ((Row.Exact) row.values().get(column)).value());
    }

    /** Its windows are full from their first group on. */
    private void start() {
        workerPool = new SteppedWorkerPool();
        windowStore = new WindowStore(store, workerPool.workerPool(), new HubCapacity(0, 0), NOW);
        tails = new TailFetcher(store, _ -> LOG, null, HEAP_BYTES);
        largeFinalBuilder = new LargeFinalBuilder(
                tails, workerPool.workerPool(), finals, HEAP_BYTES, _ -> isDisputed, finished::add);
    }

    /** One turn of the hub, and all the work that it gives out. */
    private void step() {
        largeFinalBuilder.poll();
        workerPool.finish();
    }

    private void finish() {
        IntStream.range(0, 100).forEach(_ -> step());
    }

    /** One for each of the first so many names. Their order is not that of the names, and some begin with others. */
    private List<Hit> hits(int groups) {
        return IntStream.range(0, groups)
                .mapToObj(group -> new Hit((group % 3 == 0 ? "é" : "d") + group, random.nextLong(1L << 40)))
                .toList();
    }

    /** Their names of 16,000 letters hardly compress. */
    private List<Hit> longHits(int groups) {
        return Stream.generate(() -> {
                    byte[] name = new byte[12_000];
                    random.nextBytes(name);
                    return new Hit(Base64.getEncoder().encodeToString(name), 1);
                })
                .limit(groups)
                .toList();
    }

    /** Each part of an answer is one message to the other hub, and a merge holds one piece of every run. */
    private void assertStoredValuesAreSmall() {
        store.scan(new byte[] {'f'}, (_, part) -> assertThat(part.length).isLessThan(600_000));
        store.scan(new byte[] {'t'}, (_, piece) -> assertThat(piece.length).isLessThan(40_000));
    }

    private List<Hit> someOf(List<Hit> hits, double share) {
        return hits.stream()
                .filter(hit -> hit == hits.getFirst() || random.nextDouble() < share)
                .toList();
    }

    /** A sealed window, of which the first hits go into the totals in memory. If it has more, then all come as its tail. */
    @SafeVarargs
    private void send(String site, FrameChainId chain, List<Hit>... hits) {
        if (hits.length > 1) {
            var sorter = new GroupSorter(SHAPE);
            for (List<Hit> some : hits) {
                sorter.add(totalsOf(some).groups());
            }
            List<SortedPage> pages = sorter.finish();
            for (int page = 0; page < pages.size(); page++) {
                byte[] from = page == 0 ? new byte[0] : pages.get(page - 1).end();
                tails.store()
                        .append(tailOf(site), from, new TailPiece(SEAL, pages.get(page), page == pages.size() - 1));
            }
        }
        report(site, chain, hits.length > 1, hits[0]);
    }

    private TailId tailOf(String site) {
        return new TailId(site, pending.windowId());
    }

    private static PartialTotals totalsOf(List<Hit> hits) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        for (Hit hit : hits) {
            int row = totals.groups().row(new GroupKeyBuilder().text(hit.domain));
            for (int measure = 0; measure < SHAPE.width(); measure++) {
                totals.groups()
                        .merge(
                                row,
                                measure,
                                SHAPE.folds().get(measure) == Fold.COUNT
                                        ? 1
                                        : SHAPE.folds().get(measure) == Fold.NULLS ? 0 : hit.bytes);
            }
        }
        return totals;
    }

    private void report(String site, FrameChainId chain, boolean withholds, List<Hit> hits) {
        PartialTotals totals = totalsOf(hits);
        long[] caps = SHAPE.folds().stream()
                .mapToLong(fold -> fold == Fold.MIN ? 0 : 1L << 50)
                .toArray();
        var status = new Status(
                WINDOW, true, SEALED_AT, 0, withholds ? new Withheld(caps, caps, true, null) : null, List.of());
        List<Block> blocks = hits.isEmpty() ? List.of() : List.of(new Block(List.of(WINDOW), totals));
        var report = new Report(sharedPlan.view(WINDOW), SHAPE, SEALED_AT, List.of(), false, blocks, List.of(status));
        var progress = new Progress(SEALED_AT, 0, WINDOW.end(), 0, 0, 0);
        windowStore.commit(
                List.of(new WindowStore.Arrival(
                        site, chain, 0, progress, Optional.empty(), _ -> 0, new Frame(List.of(report)))),
                _ -> 1);
    }

    private WindowSites windowSites(String... sites) {
        WindowSnapshot snapshot = windowStore.synced().snapshotOf(pending.windowId());
        List<SiteContribution> contributions = Stream.of(sites)
                .map(site ->
                        snapshot.contribution(new SiteLocation(site, "europe")).orElseThrow())
                .toList();
        return new WindowSites(1, contributions);
    }

    private void consider(String... sites) {
        largeFinalBuilder.merge(pending, windowStore.synced().snapshotOf(pending.windowId()), windowSites(sites));
    }

    private void assemble(String... sites) {
        consider(sites);
        finish();
    }

    private void assertAnswerIsOf(List<List<Hit>> hits) {
        Map<String, LongSummaryStatistics> truth = hits.stream()
                .flatMap(List::stream)
                .collect(groupingBy(Hit::domain, TreeMap::new, summarizingLong(Hit::bytes)));
        assertThat(finals.get(PLAN, WINDOW, List.of())).isPresent();
        Rows rows = finals.get(PLAN, WINDOW, List.of()).orElseThrow().rows();
        assertThat(rows.count()).isEqualTo(truth.size());
        Iterator<Row> found = rows.page(0, rows.count()).iterator();
        truth.forEach((domain, bytes) -> assertThat(found.next().values())
                .isEqualTo(Stream.of(domain, bytes.getCount(), bytes.getSum(), bytes.getMin(), bytes.getMax())
                        .map(Row.Exact::new)
                        .toList()));
    }
}
