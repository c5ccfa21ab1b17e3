package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;

/** Questions, queries and sites that are gone leave nothing behind in a hub's memory. */
@Execution(CONCURRENT)
class LeftoversTest {
    private static final String TOP =
            "SELECT domain, count(*) AS n FROM requests GROUP BY domain ORDER BY n DESC LIMIT 1";
    private static final String MARK = "SiteViewCoverage$Mark";
    private static final String SLOT = "WindowCache$Slot";

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @BeforeEach
    void putQuery() {
        hubs.put(EAST, "top", TOP);
        hubs.run(120);
    }

    @Test
    @Slow
    void oneShotQuestionsLeaveNoBookmarks() {
        for (int question = 1; question <= 24; question++) {
            ask(TOP, new Span(at(5 * question), at(5 * question + 5)));
            ask(TOP, new Span(at(0), at(5 * question)));
        }
        hubs.run(60);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(objectsOf(hub)).containsEntry(MARK, 3);
        }
    }

    @Test
    @Slow
    void oneShotQuestionsOfOtherViewsLeaveNothingOfThoseViews() {
        Map<String, Integer> before = objectsOf(EAST);
        for (int question = 0; question < 10; question++) {
            ask(TOP.replace("GROUP", "WHERE bytes > " + question + " GROUP"), new Span(at(0), at(100)));
        }
        hubs.run(700);

        Map<String, Integer> after = objectsOf(EAST);
        assertThat(List.of("SiteViewCoverage", "ViewCoverage", "ByteMeter", "BacklogForecast$Past", "SiteOrderTracker"))
                .allSatisfy(kind -> assertThat(after.getOrDefault(kind, 0))
                        .as(kind)
                        .isLessThanOrEqualTo(Math.max(3, before.getOrDefault(kind, 0))));
    }

    @Test
    @Slow
    void aViewThatOnlyQuestionsUseKeepsOnlyItsLastBookmarks() {
        String sql = TOP.replace("GROUP", "WHERE bytes > 0 GROUP");
        for (int question = 1; question <= 20; question++) {
            ask(sql, new Span(at(0), at(5 * question)));
            hubs.run(3);
            assertThat(objectsOf(WEST).get(MARK)).isLessThanOrEqualTo(6);
        }
    }

    @Test
    void aDeletedQueryLeavesNoBookmarksInAViewThatLivesOn() {
        var minute = new QueryRequest("minute", TOP, 60_000, 60_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(minute, now));
        hubs.run(90);
        hubs.call(EAST, (hub, now) -> hub.delete("minute", OptionalLong.empty(), now));
        hubs.run(30);

        assertThat(objectsOf(EAST)).containsEntry(MARK, 3);
    }

    /** If the write-off begins after the site's last seal, the windows in between wait for the site for good. */
    @ParameterizedTest
    @ValueSource(ints = {120, 150})
    @Slow
    void aWrittenOffSiteLeavesNoSlotForEachWindow(int fromSecond) {
        stopSite();
        hubs.run(30);
        assertThat(hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff("s2", at(fromSecond), now)))
                .isInstanceOf(ChangeOutcome.Made.class);

        assertThatSlotsLevelOff();
    }

    @Test
    @Slow
    void aRetiredSiteLeavesNeitherSlotsNorBookmarks() {
        var machine = hubs.machine(EAST);
        machine.kill();
        machine.setFile(TopologyEdits.withUntil(hubs.world().layout(), "s2", at(170)));
        machine.start();
        hubs.run(60);
        stopSite();

        assertThatSlotsLevelOff();
        assertThat(objectsOf(WEST)).containsEntry("SiteViewCoverage", 2);
    }

    @Test
    @Slow
    void aSiteThatWasLeftOutOfTheTurnsAnswersForItsPastWhenItRunsAgain() {
        stopSite();
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(120), now));
        hubs.run(120);
        assertThat(objectsOf(EAST)).containsEntry("SiteViewCoverage", 2);

        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::start);
        hubs.run(60);

        ask(TOP, new Span(at(0), at(100)));
    }

    private void assertThatSlotsLevelOff() {
        hubs.run(120);
        int slots = objectsOf(WEST).get(SLOT);
        hubs.run(300);
        assertThat(objectsOf(WEST).get(SLOT)).isLessThanOrEqualTo(slots + 2);
    }

    private void stopSite() {
        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::kill);
    }

    private void ask(String sql, Span span) {
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.lookBack(sql, span, 20_000, now)))
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
    }

    private Map<String, Integer> objectsOf(int hub) {
        return Footprints.objectsOf(hubs.hub(hub), "skycube.hub");
    }

    private static long at(int second) {
        return VirtualTimeScheduler.EPOCH + 1_000L * second;
    }
}
