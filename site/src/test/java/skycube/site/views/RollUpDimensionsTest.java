package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;
import static skycube.site.views.ThreeCubes.BY_DOMAIN;
import static skycube.site.views.ThreeCubes.HOUR;
import static skycube.site.views.ThreeCubes.MINUTE;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.views.ThreeCubes.Node;
import skycube.testing.KnownBug;

class RollUpDimensionsTest {
    private static final View COUNT = new View(Filter.all(), List.of(), List.of(View.Measure.RECORDS), List.of());
    private static final View BY_SECTION =
            new View(Filter.all(), List.of(Draws.column("section")), List.of(View.Measure.RECORDS), List.of());
    private static final Span FIRST_MINUTE = new Span(START, START + MINUTE);
    private static final Span FIRST_HOUR = new Span(START, START + HOUR);

    private final ThreeCubes site = new ThreeCubes();

    @Test
    void aDimensionThatIsLeftOutEndsWithItsRecords() {
        leaveOut(Set.of("domain"), false);
        site.live(HOUR + 5 * MINUTE);
        site.rollUp = RollUpDimensions.ALL;

        assertOnlyDomainsAreGone(FIRST_MINUTE);
        assertOnlyDomainsAreGone(FIRST_HOUR);
    }

    @Test
    void withoutAnyDimensionTheTotalsRemain() {
        leaveOut(Set.of("domain", "path", "status"), false);
        site.live(HOUR + 5 * MINUTE);

        site.nodes.forEach(node -> site.assertAnswers(node, COUNT, FIRST_HOUR));
    }

    @Test
    void leavingOutHidesWhatOlderFilesHoldAndDestroysNothing() {
        site.live(HOUR + 5 * MINUTE);
        leaveOut(Set.of("domain"), false);
        site.live(5 * MINUTE);
        assertOnlyDomainsAreGone(FIRST_HOUR);

        site.rollUp = RollUpDimensions.ALL;

        site.nodes.forEach(node -> site.assertAnswers(node, BY_DOMAIN, FIRST_HOUR));
    }

    @Test
    void erasingTakesTheDimensionOutOfOlderFilesAtEveryNode() {
        site.live(HOUR + 5 * MINUTE);
        leaveOut(Set.of("domain"), true);
        site.live(MINUTE);
        site.rollUp = RollUpDimensions.ALL;
        site.nodes.forEach(Node::start);
        site.runTasks();

        assertOnlyDomainsAreGone(FIRST_MINUTE);
        assertOnlyDomainsAreGone(FIRST_HOUR);
        assertThat(site.nodes)
                .allMatch(node -> node.isHealthy() && node.cube.stats().rollUpLost() == 0);
    }

    @Test
    @KnownBug(
            value = "a file that no node can mend keeps an erased dimension until it expires",
            failsWith = "the damaged file")
    void erasingAlsoReachesAFileThatIsDamagedAlikeAtEveryNode() throws IOException {
        site.live(10 * MINUTE);
        Node node = site.nodes.getFirst();
        String file = node.fileOf(FIRST_MINUTE);
        for (Node each : site.nodes) {
            each.flipBit(each.fileOf(FIRST_MINUTE), 3);
        }
        byte[] damaged = node.read(file);

        leaveOut(Set.of("domain"), true);
        site.nodes.forEach(Node::start);
        site.live(10 * MINUTE);

        assertThat(node.disk.list().containsKey(file) && Arrays.equals(node.read(file), damaged))
                .as("whether the damaged file is as it was")
                .isFalse();
    }

    @Test
    void anHourKeepsWhatAllItsMinutesHaveAndSurvivesALostDisk() {
        leaveOut(Set.of("domain"), false);
        site.live(30 * MINUTE);
        site.rollUp = RollUpDimensions.ALL;
        site.live(35 * MINUTE);
        site.nodes.getLast().disk = new MemoryPaneStore();
        site.nodes.getLast().start();
        site.runTasks();

        assertOnlyDomainsAreGone(FIRST_HOUR);
        var later = new Span(START + 31 * MINUTE, START + HOUR);
        site.nodes.forEach(node -> site.assertAnswers(node, BY_DOMAIN, later));
        assertThat(site.nodes)
                .allMatch(node -> node.isHealthy() && node.cube.stats().rollUpLost() == 0);
    }

    private void leaveOut(Set<String> names, boolean erases) {
        site.rollUp = RollUpDimensions.of(
                Schema.CDN, field -> !names.contains(field.name()), field -> erases && names.contains(field.name()));
    }

    private void assertOnlyDomainsAreGone(Span span) {
        for (Node node : site.nodes) {
            assertThat(site.failureOf(node, BY_DOMAIN, span)).isInstanceOf(ExpiredException.class);
            site.assertAnswers(node, BY_SECTION, span);
        }
    }
}
