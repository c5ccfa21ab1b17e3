package skycube.hub.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.MemoryStore;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.model.HubThread;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;

final class LegacyFinalsMigrationTest {
    private static final String ALL = "SELECT count(*) FROM requests";
    private static final String WITH_BYTES = ALL + " WHERE bytes >= 0";
    private static final long FORMER = Plan.compile(Schema.CDN, ALL).fingerprint();
    private static final long PRESENT = Plan.compile(Schema.CDN, WITH_BYTES).fingerprint();
    private static final ClusterLayout LAYOUT = new ClusterLayout(
            Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east")));
    private static final QueryDefinition QUERY = new QueryDefinition(
            7, "sized", WITH_BYTES, new WindowSeries(60_000, 60_000, 0), 5_000, false, "", 0, false);

    private final MemoryStore store = new MemoryStore();
    private final FinalAnswerStore finals = new FinalAnswerStore(store);

    @Test
    void aQueryWhoseConditionWasAlwaysTrueKeepsItsFinalsAndGetsNoLaterOnesOfItsFormerTwin() {
        byte[] key = StoreTable.QUERY_PROGRESS.key().fixed(QUERY.id()).toArray();
        store.write(List.of(new Store.Put(key, new ByteWriter().signed(0).toArray())));
        List<Span> released = List.of(minute(1), minute(2), minute(61), minute(600));
        released.forEach(this::storeUnderFormerFingerprint);

        startHub();
        storeUnderFormerFingerprint(minute(601));
        startHub();

        assertThat(released).allSatisfy(window -> {
            assertThat(finals.has(PRESENT, window)).isTrue();
            assertThat(finals.part(PRESENT, window, 1)).containsExactly(42);
            assertThat(finals.has(FORMER, window)).isTrue();
        });
        assertThat(finals.has(PRESENT, minute(601))).isFalse();
    }

    private void storeUnderFormerFingerprint(Span window) {
        finals.putPart(FORMER, window, 1, new byte[] {42});
        finals.putLastingHeading(FORMER, window, new byte[] {1});
    }

    private void startHub() {
        var plans = new SharedPlans(
                Fleet.draft(LAYOUT, 1).founded(0),
                store,
                finals,
                new SiteNumbers(new HubThread()),
                new WorkerPool(Runnable::run));
        plans.setMigration(new LegacyFinalsMigration(store, finals, (_, _) -> {})::copyTo);
        plans.update(List.of(), List.of(QUERY));
    }

    private static Span minute(int number) {
        return new Span(number * 60_000L, (number + 1) * 60_000L);
    }
}
