package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;
import static skycube.site.views.ThreeCubes.MINUTE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.views.ThreeCubes.Node;

/** The hubs stop making progress after ten minutes. The long-term roll-up cannot answer the view, which is by path. */
class RetainedTotalsTest {
    private static final View BY_PATH =
            new View(Filter.all(), List.of(Draws.column("path")), List.of(View.Measure.RECORDS), List.of());
    private static final View BY_STATUS = new View(
            Filter.all(),
            List.of(Draws.column("path"), Draws.column("status")),
            List.of(View.Measure.RECORDS),
            List.of());
    private static final long STUCK_AT = START + 10 * MINUTE;
    private static final Span WINDOW = new Span(STUCK_AT + 20_000, STUCK_AT + 80_000);

    private final ThreeCubes site = new ThreeCubes();
    private final Node leader = site.nodes.get(0);
    private final Node second = site.nodes.get(1);
    private final Node third = site.nodes.get(2);

    RetainedTotalsTest() {
        site.demands = List.of(new ViewDemand(BY_PATH, new WindowSeries(MINUTE, 20_000, START), 5_000, true, 0, true));
        site.nodes.forEach(Node::start);
        site.live(10 * MINUTE);
    }

    @Test
    void totalsAreRetainedOnlyWhileAHubIsBehind() {
        assertThat(leader.cube.stats().retainedBytes()).isZero();
        fallBehind();
        assertThat(site.records.keptFrom()).isGreaterThan(site.sealedBefore - 4 * MINUTE);
        assertThat(third.cube.stats().retainedBytes()).isPositive();

        site.neededFrom = Long.MAX_VALUE;
        site.live(3 * MINUTE);
        assertThat(site.nodes).allMatch(node -> node.cube.stats().retainedBytes() == 0);
        assertThat(site.failureOf(leader, BY_PATH, WINDOW)).isInstanceOf(ExpiredException.class);
    }

    @Test
    void aNodeThatTakesNoEntriesDeletesThoseThatHaveExpiredAtItsPeers() {
        fallBehind();
        long bytes = third.cube.stats().retainedBytes();

        third.cube.expireRetainedTotals(STUCK_AT + 10 * MINUTE + 5_000);
        site.live(5_000);

        assertThat(third.cube.stats().retainedBytes()).isLessThan(bytes);
        assertThat(retainedFile(third)).startsWith("retained-" + (STUCK_AT + 10 * MINUTE));
    }

    @Test
    void theyBeginInTheMiddleOfAMinuteIfItsFirstRecordsHadExpired() {
        site.live(20_000);
        long keptFrom = site.records.keptFrom();
        assertThat(keptFrom % MINUTE).isNotZero();
        site.neededFrom = 0;
        site.live(20 * MINUTE);

        site.nodes.forEach(this::replaceDisk);
        site.assertAnswers(third, BY_PATH, new Span(keptFrom, keptFrom + MINUTE));
    }

    @Test
    void recordsWaitUntilASecondNodeHasTheirTotals() {
        site.neededFrom = STUCK_AT;
        third.isUp = false;
        second.disk = new MemoryPaneStore();
        second.startOn(new FullDisk());
        site.live(20 * MINUTE);

        assertThat(site.records.keptFrom()).isLessThanOrEqualTo(STUCK_AT);
    }

    @Test
    void aQueryThatCameAfterAMinutesTotalsIsNotLoadedFromRecordsThatAreAboutToGo() {
        site.neededFrom = STUCK_AT;
        third.isUp = false;
        second.disk = new MemoryPaneStore();
        second.startOn(new FullDisk());
        site.live(5 * MINUTE);
        leader.cube.cut();

        var known = leader.cube.load(BY_PATH, WINDOW);
        var added = leader.cube.load(BY_STATUS, WINDOW);
        site.runTasks();

        assertThat(known).isCompleted();
        assertThat(added).isCompletedExceptionally();
        assertThat(added.exceptionNow()).isInstanceOf(ExpiredException.class);
    }

    @Test
    void aQueryThatComesWhileAMinuteIsTotalledIsAmongItsTotals() {
        site.neededFrom = STUCK_AT;
        site.live(3 * MINUTE + 20_000);
        assertThat(leader.cube.stats().retainedBytes()).isZero();
        site.duringNextScan = () ->
                site.demand(new ViewDemand(BY_STATUS, new WindowSeries(MINUTE, 20_000, START), 5_000, true, 0, true));
        site.live(20 * MINUTE);

        replaceDisk(second);
        site.assertAnswers(second, BY_STATUS, WINDOW);
    }

    @Test
    void aNodeThatLacksAFileDoesNotCallItsWindowExpiredWhileAnotherMayHaveIt() {
        fallBehind();
        replaceDisk(second);
        leader.isUp = false;
        String file = retainedFile(second);
        second.disk.delete(file);
        third.disk.delete(retainedFile(third));
        third.start();
        second.start();
        site.runTasks();

        assertThat(second.isHealthy()).isFalse();
        assertThat(site.failureOf(second, BY_PATH, WINDOW)).isInstanceOf(RollUpPendingException.class);

        leader.start();
        second.cube.retryRollUp();
        site.runTasks();
        assertThat(second.isHealthy()).isTrue();
        site.assertAnswers(second, BY_PATH, WINDOW);
    }

    @Test
    void aDamagedFileIsCopiedAgain() throws IOException {
        fallBehind();
        replaceDisk(second);
        for (int offset = 0; offset < 2_000; offset += 97) {
            second.flipBit(retainedFile(second), offset);
            site.assertAnswers(second, BY_PATH, new Span(STUCK_AT, STUCK_AT + MINUTE));
        }
    }

    private void fallBehind() {
        site.neededFrom = STUCK_AT;
        site.live(20 * MINUTE);
    }

    /** The new disk also lacks the ordinary panes, which could otherwise answer. */
    private void replaceDisk(Node node) {
        node.disk = new MemoryPaneStore();
        node.start();
        site.runTasks();
        assertThat(node.isHealthy()).isTrue();
    }

    private static String retainedFile(Node node) {
        return node.disk.list().tailMap("retained-" + STUCK_AT).firstKey();
    }
}
