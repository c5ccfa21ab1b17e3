package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Retention;
import skycube.testing.Slow;

/** When a hub calls a window expired, and that it stands by that. */
@Execution(CONCURRENT)
class ExpiredWindowsTest {
    /** The roll-up cannot answer it. */
    private static final String BY_PATH = "SELECT count(*) AS n FROM requests WHERE path LIKE '/%'";

    private static final long MINUTE = 60_000;
    private static final Retention BRIEF = new Retention(20_000, 600 * MINUTE, 6_000 * MINUTE);
    private static final long START = VirtualTimeScheduler.EPOCH + MINUTE;

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {
        /** Records would be late once a test has put the clocks forward. */
        @Override
        public boolean isIdle(String site, long time) {
            return time > START + MINUTE;
        }
    });
    private final SimulatedHub east = hubs.machine(EAST);
    private final SimulatedSite forgetful = hubs.world().sites().get(2);

    @Test
    @Slow
    void aWindowThatWasGivenUpStaysSoAfterARestart() {
        giveUpTheFirstWindow();

        restartEastAlone();

        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);
    }

    @Test
    @Slow
    void aWindowThatWasGivenUpDoesNotStopALaterQueryThatDoesWithoutTheSite() {
        giveUpTheFirstWindow();
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", VirtualTimeScheduler.EPOCH, now));

        assertOnlyALaterQueryGetsTheWindow();
    }

    @Test
    @Slow
    void aWindowThatWasGivenUpSaysNothingOfAnOlderOneThatIsMadeWhenItIsRead() {
        hubs.keepFinalsFor(Duration.ofMinutes(5));
        forgetful.expireAfter(BRIEF);
        hubs.run(1_000);
        var request = new QueryRequest(
                "q",
                "SELECT count(*) AS n FROM requests",
                MINUTE,
                30_000,
                5_000,
                false,
                OptionalLong.of(START),
                "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        read(EAST, "q", START + 30_000);
        hubs.run(15);
        assertThat(read(EAST, "q", START + 30_000)).isInstanceOf(AnswerReply.Expired.class);

        read(EAST, "q");
        hubs.run(15);

        assertIsFinal(read(EAST, "q"));
    }

    @Test
    @Slow
    void aWindowFromBeforeTheRetentionOfFinalsOutlastsItsRecordsAlthoughNobodyHasReadIt() {
        hubs.keepFinalsFor(Duration.ofMinutes(10));
        forgetful.expireAfter(new Retention(16 * MINUTE, 600 * MINUTE, 6_000 * MINUTE));
        hubs.run(900);
        var request = new QueryRequest("q", BY_PATH, MINUTE, MINUTE, 5_000, false, OptionalLong.of(START), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));

        hubs.run(300);

        assertIsFinal(read(EAST, "q"));
    }

    @Test
    void aWindowThatIsPastTheRetentionOfFinalsStaysSoAfterARestart() {
        hubs.keepFinalsFor(Duration.ofSeconds(30));
        put("q", MINUTE);
        hubs.run(150);
        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);

        east.machine().setClockOff(-2 * MINUTE);
        restartEastAlone();

        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);
    }

    @Test
    @Slow
    void aLongerRetentionDoesNotMakeADeletedFinalAgainEvenAtAnEmptiedHub() {
        hubs.keepFinalsFor(Duration.ofSeconds(30));
        put("q", MINUTE);
        hubs.run(150);
        hubs.setAllClocksOff(120 * MINUTE);
        hubs.run(60);
        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);

        hubs.keepFinalsFor(Duration.ofDays(1));
        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);

        east.kill();
        east.replaceDisk(new SimulatedHubStore());
        east.start();
        hubs.run(20);
        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);

        assertOnlyALaterQueryGetsTheWindow();
    }

    @Test
    @Slow
    void aLongerRetentionSavesAWindowThatHasBeenOpenForLongerThanTheOldOne() {
        hubs.keepFinalsFor(Duration.ofSeconds(30));
        put("q", MINUTE);
        forgetful.nodes().forEach(SimulatedNode::kill);
        hubs.run(800);

        hubs.keepFinalsFor(Duration.ofDays(1));
        forgetful.nodes().forEach(SimulatedNode::start);
        hubs.run(60);

        assertIsFinal(read(EAST, "q"));
        assertIsFinal(read(WEST, "q"));
    }

    @Test
    @Slow
    void aRetiredSiteThatStillRunsDoesNotEndAWindowThatItIsOutside() {
        forgetful.expireAfter(BRIEF);
        east.setFile(TopologyEdits.withUntil(hubs.world().layout(), "s2", START - 5_000));
        restartEast();
        put("q", 30 * MINUTE);
        hubs.run(660);
        assertThat(forgetful.leader().orElseThrow().horizon().recordsFrom()).isGreaterThan(START);
        forgetful.nodes().forEach(SimulatedNode::kill);
        forgetful.nodes().forEach(SimulatedNode::losePanes);
        hubs.run(1);
        forgetful.nodes().forEach(SimulatedNode::start);
        hubs.run(30);

        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Found.class);
        assertThat(read(WEST, "q")).isInstanceOf(AnswerReply.Found.class);
    }

    private void giveUpTheFirstWindow() {
        forgetful.expireAfter(BRIEF);
        hubs.run(660);
        put("q", MINUTE);
        hubs.run(30);
        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);
    }

    /** Its final may differ from one that the first query has shown. */
    private void assertOnlyALaterQueryGetsTheWindow() {
        List<Answer> followedBefore = hubs.follow(EAST, "q", OptionalLong.of(START));
        put("later", MINUTE);
        read(EAST, "later");
        hubs.run(30);
        List<Answer> followedAfter = hubs.follow(EAST, "q", OptionalLong.of(START));
        hubs.run(2);

        assertIsFinal(read(EAST, "later"));
        assertThat(read(EAST, "q")).isInstanceOf(AnswerReply.Expired.class);
        assertThat(followedBefore)
                .isNotEmpty()
                .noneMatch(answer -> answer.window().start() == START);
        assertThat(followedAfter)
                .isNotEmpty()
                .noneMatch(answer -> answer.window().start() == START);
    }

    private void restartEastAlone() {
        hubs.world().sites().forEach(site -> site.nodes().forEach(SimulatedNode::kill));
        hubs.machine(WEST).kill();
        restartEast();
    }

    private void restartEast() {
        east.kill();
        east.start();
        hubs.run(20);
    }

    private void put(String name, long windowMillis) {
        var request =
                new QueryRequest(name, BY_PATH, windowMillis, MINUTE, 5_000, false, OptionalLong.of(START), "test");
        assertThat(hubs.<RegistrationResult>call(EAST, (hub, now) -> hub.register(request, now)))
                .isInstanceOf(RegistrationResult.Registered.class);
    }

    private AnswerReply read(int hub, String name) {
        return read(hub, name, START);
    }

    private AnswerReply read(int hub, String name, long start) {
        return hubs.call(hub, (it, now) -> it.answer(name, start, null, now));
    }

    private static void assertIsFinal(AnswerReply lookup) {
        assertThat(lookup)
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
    }
}
