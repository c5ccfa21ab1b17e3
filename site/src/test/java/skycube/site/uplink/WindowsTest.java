package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Demand;
import skycube.cube.Filter;
import skycube.cube.Now;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.cube.Series;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.Horizon;
import skycube.site.log.state.MemoryRecords;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;

class WindowsTest {
    private static final long MINUTE = Horizon.MINUTE_MILLIS;
    private static final long START = 1_800_000_000_000L;
    private static final long SEALED = START + 10 * MINUTE;
    private static final long KEPT_FROM = START + 8 * MINUTE;
    private static final Column PATH = Schema.CDN.column("path").orElseThrow();
    private static final View VIEW = new View(Filter.ALL, List.of(PATH), List.of(View.Measure.RECORDS), List.of());

    private final MemoryRecords records = new MemoryRecords();
    private final List<Runnable> tasks = new ArrayList<>();

    @Test
    void aSeriesThatReachesIntoExpiredTimeBeginsLaterAndLeavesTheOthersAlone() {
        var minutes = new Series(MINUTE, MINUTE, SEALED);
        var hours = new Series(60 * MINUTE, MINUTE, START + 5 * MINUTE);
        var windows = new Windows(cubeWithExpiredRecords(), VIEW, Schema.CDN);
        windows.demand(List.of(demand(minutes), demand(hours)));
        var gone = new ArrayList<Span>();

        windows.follow(SEALED);
        runTasks();
        windows.poll(true, gone::add, new Now(0, 0));

        assertThat(windows.readySeries()).containsExactly(new Series(60 * MINUTE, MINUTE, KEPT_FROM), minutes);
        assertThat(windows.lacksSeries(SEALED)).isFalse();
        assertThat(gone).map(Span::start).containsExactly(START + 5 * MINUTE, START + 6 * MINUTE, START + 7 * MINUTE);
        assertThat(windows.containing(SEALED))
                .allMatch(outbox -> outbox.window().start() >= KEPT_FROM);
    }

    @Test
    void aDemandWithAnEndIsFollowedUntilItsLastWindowHasBeenReportedAsSealed() {
        var sliding = new Series(2 * MINUTE, MINUTE, SEALED);
        var windows = new Windows(cubeWithExpiredRecords(), VIEW, Schema.CDN);
        windows.demand(List.of(new Demand(1, VIEW, sliding, SEALED + MINUTE, 5_000, true, 0, true)));
        windows.follow(SEALED);
        windows.poll(true, _ -> {}, new Now(0, 0));

        records.seal(2, SEALED + 2 * MINUTE, new Horizon(START, KEPT_FROM, 0, 0, 0));
        windows.follow(SEALED + 2 * MINUTE);
        windows.seal(SEALED + 2 * MINUTE);
        assertThat(windows.readySeries()).containsExactly(sliding);

        windows.follow(SEALED + 2 * MINUTE);
        windows.poll(true, _ -> {}, new Now(0, 0));
        assertThat(windows.readySeries()).isEmpty();
        assertThat(windows.lacksSeries(SEALED + 2 * MINUTE)).isFalse();
    }

    private SiteCube cubeWithExpiredRecords() {
        records.seal(1, SEALED, new Horizon(START, KEPT_FROM, 0, 0, 0));
        var cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN,
                new Place("fra", "europe"),
                () -> records,
                List::of,
                new MemoryPaneStore(),
                tasks::add,
                CubeSettings.defaults()));
        cube.onReset(1, SEALED);
        cube.cut();
        return cube;
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
    }

    private static Demand demand(Series series) {
        return new Demand(VIEW, series, 5_000, true, 0, true);
    }
}
