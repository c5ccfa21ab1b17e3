package skycube.hub.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteWriter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.MemoryStore;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.QueryDefinition;
import skycube.wire.Report;
import skycube.wire.StatelessValueCodec;

/** Release 0.1.0 has stored three records of an open window, under the view that lacks the condition. */
final class LegacyOpenWindowsMigrationTest {
    private static final SiteLocation FRA = new SiteLocation("fra", "europe");
    private static final ClusterLayout LAYOUT =
            new ClusterLayout(Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(FRA, "east")));
    private static final WindowSeries MINUTES = new WindowSeries(60_000, 60_000, 0);
    private static final Span WINDOW = MINUTES.window(0);
    private static final Now NOW = new Now(0, 30_000);
    private static final long QUERY_ID = 7;
    private static final long POSITION = 42;

    private final MemoryStore store = new MemoryStore();

    @Test
    void aQueryWhoseWhereNowLeavesOutNullsKeepsItsTotalsAndCoverage() {
        assertKeepsOpenWindow("SELECT domain, count(*) FROM requests WHERE bytes >= 0 GROUP BY domain");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bytes >= 0",
                "NOT bytes < 0",
                "bytes > -5 AND status = 200",
                "bytes >= 0 OR status = 200",
                "bytes <> -1 AND NOT (latency_us < 0 OR path = '/')",
                "bytes < 9 OR bytes >= 9",
                "status = 1 OR (bytes >= 0 AND (status = 2 OR path = '/'))"
            })
    void aQueryWhoseFilterNowLeavesOutNullsKeepsItsTotalsAndCoverage(String condition) {
        assertKeepsOpenWindow("""
                SELECT domain, count(*) FILTER (WHERE %1$s), count(*) FILTER (WHERE status = 200), max(bytes) FILTER (WHERE %1$s),
                  sum(bytes), sum(bytes) FILTER (WHERE %1$s), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FILTER (WHERE %1$s)
                FROM requests GROUP BY domain""".formatted(condition));
    }

    @Test
    void aTotalThatHasBecomeTwoIsInBoth() {
        String sql = "SELECT domain, count(*) FILTER (WHERE bytes >= 0) FROM requests GROUP BY domain";
        storeAsReleased(sql);
        WindowStore windows = startHub(sql);
        WindowId id = idOf(Plan.compile(Schema.CDN, sql));

        SiteContribution fra = windows.synced().snapshotOf(id).contribution(FRA).orElseThrow();

        assertThat(fra.siteTotals().total(1)).isEqualTo(3);
    }

    private void assertKeepsOpenWindow(String sql) {
        storeAsReleased(sql);
        for (WindowStore windows : List.of(startHub(sql), startHub(sql))) {
            for (Plan plan : List.of(Plan.compile(Schema.CDN, sql), Plan.compileWithoutNulls(Schema.CDN, sql))) {
                WindowId id = idOf(plan);
                assertThat(windows.synced().hasLostTotals(id))
                        .as("has no answer until it is final")
                        .isFalse();
                SiteContribution fra =
                        windows.synced().snapshotOf(id).contribution(FRA).orElseThrow();
                assertThat(fra.records()).isEqualTo(3);
                assertThat(fra.through()).isEqualTo(POSITION);
            }
        }
    }

    private void storeAsReleased(String sql) {
        Plan former = Plan.compileWithoutNulls(Schema.CDN, sql);
        PartialTotals totals = PartialTotals.empty(former.view().shape());
        totals.groups().merge(totals.groups().row(new GroupKeyBuilder().text("a.example")), 0, 3);
        var report = new Report(
                former.view().id(),
                former.view().shape(),
                POSITION,
                List.of(MINUTES),
                false,
                List.of(new Report.Block(List.of(WINDOW), totals)),
                List.of(new Report.Status(WINDOW, true, Report.Status.OPEN, 0, null, List.of())));
        var progress = new Progress(POSITION, 0, 0, 0, 0, 0);
        var arrival = new WindowStore.Arrival(
                "fra", new FrameChainId(1, 0), 0, progress, Optional.empty(), _ -> 0, new Frame(List.of(report)));
        openWindows().commit(List.of(arrival), _ -> 1);
        var index = new ByteWriter().flag(false).flag(true);
        StatelessValueCodec.write(former.view().shape(), index);
        var entries = new ArrayList<Store.Change>();
        store.scan(
                StoreTable.WINDOW_INDEX.prefix(), (window, _) -> entries.add(new Store.Put(window, index.toArray())));
        store.write(entries);
        byte[] key = StoreTable.QUERY_PROGRESS.key().fixed(QUERY_ID).toArray();
        store.write(List.of(new Store.Put(key, new ByteWriter().signed(0).toArray())));
    }

    private WindowStore startHub(String sql) {
        WindowStore windows = openWindows();
        Fleet fleet = Fleet.draft(LAYOUT, 1).founded(0);
        var plans = new SharedPlans(
                fleet,
                store,
                new FinalAnswerStore(store),
                windows.synced().siteNumbers(),
                new WorkerPool(Runnable::run));
        plans.setMigration(
                new LegacyFinalsMigration(
                        store,
                        new FinalAnswerStore(store),
                        new LegacyOpenWindowsMigration(windows, fleet, NOW)::carryOver)::copyTo);
        plans.update(
                List.of(), List.of(new QueryDefinition(QUERY_ID, "sized", sql, MINUTES, 5_000, false, "", 0, false)));
        return windows;
    }

    private WindowStore openWindows() {
        return new WindowStore(store, WorkerPool.NONE, HubCapacity.USUAL, NOW);
    }

    private static WindowId idOf(Plan plan) {
        return new WindowId(plan.view().id(), WINDOW);
    }
}
