package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.SiteLocation;
import skycube.hub.Hub;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;
import skycube.wire.VoteRequest;

/** How a hub starts, confirms changes of the fleet, and is removed from it. */
@Execution(CONCURRENT)
class HubMembershipTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final ClusterLayout.Site ADDED =
            new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(90), Long.MAX_VALUE);

    private final List<String> refusals = new ArrayList<>();
    private final LostMotions motions = new LostMotions();
    private TwoHubs hubs;

    @BeforeEach
    void startCluster() {
        hubs = new TwoHubs(motions);
        hubs.world().hubs().forEach(hub -> hub.onRefusal(refusal -> refusals.add(refusal.getMessage())));
        hubs.put(EAST, "all", COUNT);
        runUntil(20);
    }

    @ParameterizedTest(name = "it is empty: {0}")
    @ValueSource(booleans = {false, true})
    void aHubOnAnEmptyOrOldDiskDoesNotServeUntilItHasHeardSomebody(boolean isEmpty) {
        SimulatedHubStore replacement =
                isEmpty ? new SimulatedHubStore() : hubs.machine(WEST).copyOfDisk();
        hubs.put(EAST, "later", COUNT);
        hubs.cutOff(WEST);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).replaceDisk(replacement);
        hubs.machine(WEST).start();
        hubs.run(30);
        restart(WEST, file -> file);
        hubs.run(30);
        assertThat(hubs.machine(WEST).waitingFor()).get().asString().contains("the other hub or any site");

        mend("west", "s1");
        hubs.run(20);

        assertThat(hubs.hub(WEST).query("later")).isPresent();
    }

    @Test
    void aHubOnItsCurrentDiskGivesItsFinalsAlthoughItHearsNobody() {
        runUntil(40);
        hubs.cutOff(WEST);
        restart(WEST, file -> file);
        hubs.run(10);

        assertThat(answer(WEST, "all", 25).isFinal()).isTrue();
    }

    @Test
    void twoEmptyHubsThatHearOnlyEachOtherServe() {
        hubs.world().sites().forEach(site -> site.nodes().forEach(SimulatedNode::kill));
        emptyBothHubs();
        hubs.run(10);

        assertThat(hubs.world().hubs()).allMatch(hub -> hub.serving().isPresent());
    }

    @Test
    void aRestartedHubStillNamesASiteThatHasLongBeenSilent() {
        putMinutes();
        runUntil(70);
        site(1).nodes().forEach(SimulatedNode::kill);
        runUntil(90);

        restart(WEST, file -> file);
        hubs.run(9);

        assertThat(sitesOf(answer(WEST, "minute", 60))).contains("s1");
        assertThat(answer(WEST, "minute", 60).missing()).containsExactly("s1");
    }

    @Test
    @Slow
    void aRestartedHubDoesNotNameASiteThatWasHeardWithinFifteenSeconds() {
        putMinutes();
        runUntil(90);
        site(1).nodes().forEach(SimulatedNode::kill);

        restart(WEST, file -> file);
        hubs.run(9);

        assertThat(answer(WEST, "minute", 60).missing()).isEmpty();
    }

    @ParameterizedTest(name = "only the other hub reaches the sites: {0}")
    @ValueSource(booleans = {false, true})
    void aWriteOffIsConfirmedOnlyOnceASiteHasIt(boolean isCutFromSites) {
        if (isCutFromSites) {
            List.of("s0", "s1", "s2").forEach(site -> cut("east", site));
            hubs.run(20);
        }
        holdBackFromSites(true);
        var outcome = hubs.hub(EAST)
                .writeOff("s1", at(60), hubs.machine(EAST).machine().now());
        hubs.run(1);
        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
        assertThat(outcome).isNotDone();

        holdBackFromSites(false);
        hubs.run(3);

        assertThat(outcome).isCompletedWithValue(new ChangeOutcome.Made());
    }

    @Test
    void aWriteOffChangesNothingWhileNoSiteIsWithinReach() {
        List.of("s0", "s1", "s2").forEach(site -> {
            cut("east", site);
            cut("west", site);
        });
        hubs.run(20);

        assertThat(writeOff(EAST, "s1", 60))
                .isInstanceOfSatisfying(
                        ChangeOutcome.Unsettled.class,
                        outcome -> assertThat(outcome.reason()).contains("nothing has changed", "2 of the 3 sites"));
        hubs.reconnect(EAST);
        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
    }

    @Test
    void aHubServesAfterAnEditOnlyOnceASiteHasIt() {
        hubs.machine(WEST).kill();
        site(1).nodes().forEach(SimulatedNode::kill);
        runUntil(30);
        restart(EAST, file -> TopologyEdits.withHubs(file, List.of("east")));
        while (hubs.machine(EAST).serving().isEmpty() && hubs.world().timeline().now() < at(60)) {
            hubs.world().timeline().runFor(1);
        }

        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");
        assertThat(hubs.world().sites())
                .anyMatch(site -> site.catalog().has(hubs.hub(EAST).fleet()));
    }

    @ParameterizedTest(name = "it has reported only to the hub that is not asked: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void aSiteThatHasReportedCannotBeginLater(boolean isHiddenFromEast) {
        putMinutes();
        restart(EAST, file -> TopologyEdits.with(file, ADDED));
        runUntil(40);
        if (isHiddenFromEast) {
            hubs.machine(EAST).kill();
        }
        SimulatedSite added = hubs.world().addSite(ADDED, hubs.machine(EAST).file());
        runUntil(65);
        assertThat(sitesOf(answer(WEST, "minute", 60))).contains("n0");
        added.nodes().forEach(SimulatedNode::kill);
        if (isHiddenFromEast) {
            hubs.machine(EAST).start();
        }

        restart(EAST, file -> TopologyEdits.withSince(file, "n0", at(130)));
        runUntil(80);

        assertThat(refusals).singleElement().asString().contains("n0 has reported already");
        assertThat(sitesOf(answer(WEST, "minute", 60))).contains("n0");
    }

    @Test
    void aSiteIsNotShownWhileALaterSinceForItIsInDoubt() {
        putMinutes();
        restart(EAST, file -> TopologyEdits.with(file, ADDED));
        runUntil(40);
        motions.lose(VoteRequest.Fence.class);
        hubs.world().network().addTap((_, _, message, _) -> {
            if (MessageCodec.decode(message) instanceof FleetMessage.Proposal
                    && hubs.machine(WEST).machine().isUp()) {
                hubs.world().timeline().after(0, hubs.machine(WEST)::kill);
            }
        });
        restart(EAST, file -> TopologyEdits.withSince(file, "n0", at(130)));
        runUntil(50);

        hubs.world().addSite(ADDED, hubs.machine(EAST).file());
        runUntil(75);

        assertThat(sitesOf(answer(EAST, "minute", 60))).containsExactly("s0", "s1", "s2");
    }

    @Test
    @Slow
    void aSiteThatHasNotReportedCanBeginLater() {
        restart(EAST, file -> TopologyEdits.with(file, ADDED));
        runUntil(40);

        restart(EAST, file -> TopologyEdits.withSince(file, "n0", at(130)));
        runUntil(60);

        assertThat(hubs.hub(WEST).fleet().site("n0").orElseThrow().since()).isEqualTo(at(130));
    }

    /** Only the hub with the lesser name dials for a session, so both are tried. */
    @ParameterizedTest
    @ValueSource(ints = {EAST, WEST})
    @Slow
    void aRemovedHubThatNoSiteDialsLearnsOfItsRemovalBeforeItServes(int removed) {
        SimulatedHub returning = hubs.machine(removed);
        returning.kill();
        List.of("s0", "s1", "s2").forEach(site -> cut(returning.name(), site));
        runUntil(30);
        restart(
                1 - removed,
                file -> TopologyEdits.withHubs(
                        file, List.of(hubs.machine(1 - removed).name())));
        runUntil(50);

        returning.start();
        for (int second = 0; second < 20; second++) {
            hubs.run(1);
            assertThat(returning.serving()).isEmpty();
        }

        assertThat(returning.waitingFor())
                .get()
                .asString()
                .contains("It was removed")
                .doesNotContain("may differ");
    }

    @Test
    @Slow
    void aRemovedHubToWhichASiteStillReportsMakesNoFinalThatAnAddedSiteWouldChange() {
        hubs.put(EAST, "new", COUNT + " WHERE site IN ('s1', 'n0')");
        hideWestWithSiteOne();
        removeWest();

        restart(EAST, file -> TopologyEdits.with(file, ADDED));
        runUntil(120);
        assertThat(answer(EAST, "new", 95).missing()).contains("n0");
        assertThat(answer(WEST, "new", 95).isFinal()).isFalse();

        mend("east", "s1");
        runUntil(135);
        assertThat(hubs.machine(WEST).serving()).isEmpty();
    }

    @Test
    @Slow
    void aHubThatLearnsOfItsRemovalGivesNoAnswerThatItHasAtHand() {
        hubs.cutOff(WEST);
        removeWest();
        Hub west = hubs.hub(WEST);
        west.follow(
                "all",
                OptionalLong.empty(),
                null,
                onRemoval(new AtomicBoolean()),
                hubs.machine(WEST).machine().now());
        runUntil(62);
        assertThat(west.peek("all", at(60), hubs.machine(WEST).machine().now())).isPresent();

        mend("west", "s0");
        while (west.waitingFor().isEmpty() && hubs.world().timeline().now() < at(90)) {
            hubs.world().timeline().runFor(10);
        }

        assertThat(west.waitingFor()).isPresent();
        assertThat(west.peek("all", at(60), hubs.machine(WEST).machine().now())).isEmpty();
    }

    @Test
    @Slow
    void onceAllSitesHaveStoredARemovalOneThatIsDownHoldsUpNoEdit() {
        hubs.machine(WEST).kill();
        removeWest();
        site(1).nodes().forEach(SimulatedNode::kill);

        restart(EAST, file -> TopologyEdits.with(file, ADDED));
        runUntil(70);

        assertThat(hubs.hub(EAST).fleet().site("n0")).isPresent();
    }

    @Test
    @Slow
    void aHiddenHubWithoutSitesMakesNoFinalThatAnAddedSiteWouldChange() {
        hubs.put(EAST, "new", COUNT + " WHERE site = 'n0'");
        hubs.cutOff(WEST);
        removeWest();

        restart(EAST, file -> TopologyEdits.with(file, ADDED));
        runUntil(120);

        assertThat(answer(EAST, "new", 95).missing()).containsExactly("n0");
        assertThat(answer(WEST, "new", 95).isFinal()).isFalse();
    }

    /** East gets the very same bytes as when the two are dead, and must go on. So it is west that has to make no final. */
    @Test
    @Slow
    void theRemainingHubCannotTellAHiddenHubAndSiteFromLostOnes() {
        List<String> whenLost = giveUpWestAndSiteOne(true);
        startCluster();
        List<String> whenHidden = giveUpWestAndSiteOne(false);

        assertThat(whenHidden).isNotEmpty().isEqualTo(whenLost);
        assertThat(answer(EAST, "one", 60).isFinal()).isTrue();
        assertThat(answer(EAST, "one", 60).writtenOff()).containsExactly("s1");
        assertThat(answer(WEST, "one", 60).isFinal()).isFalse();
        assertThat(sitesOf(answer(WEST, "one", 60))).containsExactly("s1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "s0"})
    @Slow
    void aHiddenHubThatIsHeardAgainStopsAnsweringAndNamesTheWindowsInDoubt(String heardBy) {
        giveUpWestAndSiteOne(false);
        Hub west = hubs.hub(WEST);
        var isDisconnected = new AtomicBoolean();
        west.follow(
                "all",
                OptionalLong.empty(),
                null,
                onRemoval(isDisconnected),
                hubs.machine(WEST).machine().now());
        answer(WEST, "all", 60);

        mend("west", heardBy);
        hubs.run(12);

        assertThat(isDisconnected).isTrue();
        assertThat(west.peek("all", at(60), hubs.machine(WEST).machine().now())).isEmpty();
        restart(WEST, file -> file);
        hubs.run(1);
        assertThat(hubs.machine(WEST).waitingFor())
                .get()
                .asString()
                .contains("It was removed", "windows that end after " + Instant.ofEpochMilli(at(25)), "may differ");
    }

    /** Returns all that was sent to east and could reach it. */
    private List<String> giveUpWestAndSiteOne(boolean areLost) {
        hubs.put(EAST, "one", COUNT + " WHERE site = 's1'");
        hideWestWithSiteOne();
        var received = new ArrayList<String>();
        hubs.world().network().addTap((from, to, message, now) -> {
            if (to.equals("east") && !from.equals("west") && !from.equals("s1")) {
                received.add(now + " " + from + " " + Arrays.hashCode(message));
            }
        });
        hubs.run(15);
        if (areLost) {
            hubs.machine(WEST).kill();
            site(1).nodes().forEach(SimulatedNode::kill);
        }
        removeWest();
        assertThat(writeOff(EAST, "s1", 25)).isInstanceOf(ChangeOutcome.Made.class);
        runUntil(90);
        return List.copyOf(received);
    }

    private void hideWestWithSiteOne() {
        List.of("east", "s0", "s2").forEach(other -> cut("west", other));
        cut("east", "s1");
    }

    private void removeWest() {
        runUntil(40);
        restart(EAST, file -> TopologyEdits.withHubs(file, List.of("east")));
        runUntil(55);
        Fleet fleet = hubs.hub(EAST).fleet();
        assertThat(fleet.hubNames()).containsExactly("east");
    }

    private static AnswerFollower onRemoval(AtomicBoolean flag) {
        return new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {}

            @Override
            public void onEnd() {}

            @Override
            public void onDisconnect() {
                flag.set(true);
            }

            @Override
            public boolean isOpen() {
                return !flag.get();
            }
        };
    }

    private void holdBackFromSites(boolean holds) {
        for (SimulatedHub hub : hubs.world().hubs()) {
            for (String site : List.of("s0", "s1", "s2")) {
                if (holds) {
                    hubs.world().network().cut(hub.name(), site);
                } else {
                    hubs.world().network().mend(hub.name(), site);
                }
            }
        }
    }

    private void emptyBothHubs() {
        for (SimulatedHub hub : hubs.world().hubs()) {
            hub.kill();
            hub.replaceDisk(new SimulatedHubStore());
        }
        hubs.world().hubs().forEach(SimulatedHub::start);
    }

    private void putMinutes() {
        var minute = new QueryRequest("minute", COUNT, 60_000, 60_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(minute, now));
    }

    private void cut(String one, String other) {
        hubs.world().network().cut(one, other);
        hubs.world().network().cut(other, one);
    }

    private void mend(String one, String other) {
        hubs.world().network().mend(one, other);
        hubs.world().network().mend(other, one);
    }

    private void restart(int number, UnaryOperator<ClusterLayout> edit) {
        SimulatedHub hub = hubs.machine(number);
        hub.kill();
        hub.setFile(edit.apply(hub.file()));
        hub.start();
    }

    private ChangeOutcome writeOff(int hub, String site, int fromSecond) {
        return hubs.call(hub, (it, now) -> it.writeOff(site, at(fromSecond), now));
    }

    private SimulatedSite site(int number) {
        return hubs.world().sites().get(number);
    }

    private Answer answer(int hub, String query, int second) {
        return ((AnswerReply.Found) hubs.call(hub, (it, now) -> it.answer(query, at(second), null, now))).answer();
    }

    private static List<String> sitesOf(Answer answer) {
        return answer.sites().stream().map(Answer.Coverage::site).toList();
    }

    private void runUntil(int second) {
        VirtualTimeScheduler timeline = hubs.world().timeline();
        timeline.runFor(Math.max(0, at(second) - timeline.now()));
    }

    private static long at(int second) {
        return VirtualTimeScheduler.EPOCH + 1_000L * second;
    }
}
