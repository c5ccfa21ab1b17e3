package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.ByteReader;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WindowCounts;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.judge.TopologyValue;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.site.LeaseRequest;
import skycube.testing.Slow;

/** Windows that wait for a site leave a hub's heap. They are still read, and still end in every way that an open window can. */
@Slow
@Execution(CONCURRENT)
class ParkingTest {
    private static final TrafficSettings LOAD = new TrafficSettings(4, 200, 0.5, false, 45);
    private static final int SITES = 4;
    private static final int AWAY = 3;
    private static final int QUERIES = 4;

    /** Each query keeps its oldest window, and those of the last half minute. The sliding one has 15 that have not ended. */
    private static final int FEW = QUERIES * 8 + 15;

    private TwoHubs hubs;
    private JudgedQueries queries;

    @Test
    void windowsLeaveTheHeapAndBecomeFinalAtTheReturn() {
        startWithSiteAwayUntil(400);
        int slots = slotsAt(EAST);
        hubs.runUntil(700);

        assertThat(slotsAt(EAST)).isLessThanOrEqualTo(slots + QUERIES);
        assertThat(counts(EAST).open()).isLessThan(FEW);
        assertThat(counts(EAST).parked()).isGreaterThan(QUERIES * 100);
        assertThat(owedAt(EAST)).isBetween(QUERIES * 122 - 15, QUERIES * 127);
        assertAllFinalAfterTheReturn();
        assertThat(storedWindowsAt(EAST)).isLessThan(FEW);
    }

    @Test
    void aParkedWindowIsReadAsItWasAndIsThenParkedAgain() {
        startWithSiteAwayUntil(190);
        List<String> names = List.of("listing", "top", "percentiles", "sliding");
        List<FullyReadAnswer> earlier = names.stream()
                .map(name -> queries.check(name, hubs.answer(EAST, name, 100)))
                .toList();
        hubs.runUntil(500);

        for (int query = 0; query < QUERIES; query++) {
            String name = names.get(query);
            String revision = earlier.get(query).answer().revision();
            for (int hub : List.of(EAST, WEST)) {
                var found = (AnswerReply.Found)
                        hubs.<AnswerReply>call(hub, (it, now) -> it.answer(name, at(100), revision, now));
                queries.check(name, found.answer()).requireNoRegressFrom(earlier.get(query), Set.of());
                assertThat(found.answer().missing()).containsExactly("s3");
            }
        }
        long parked = counts(EAST).parked();
        hubs.run(30);
        assertThat(counts(EAST).parked()).isEqualTo(parked + QUERIES * (1 + 30 / 5));
    }

    @Test
    void aNewStreamIsShownEveryParkedWindowAndThenItsFinal() {
        startWithSiteAwayUntil(600);
        List<Answer> fromNow = hubs.follow(EAST, "top", OptionalLong.empty());
        List<Answer> fromEarlier = hubs.follow(WEST, "sliding", OptionalLong.of(at(200)));
        hubs.run(20);

        assertThat(secondsOf(fromNow)).containsAll(seconds(70, 600));
        assertThat(secondsOf(fromEarlier)).containsAll(seconds(200, 600));
        assertThat(counts(EAST).open()).isLessThan(FEW);
        assertAllFinalAfterTheReturn();
        assertThat(secondsOf(fromNow.stream().filter(Answer::isFinal).toList())).containsAll(seconds(70, 600));
    }

    @Test
    void aStreamIsShownManyThousandsOfWaitingWindows() {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, SITES);
        hubs.stopSite(AWAY);
        hubs.runUntil(40);
        var request = new QueryRequest(
                "old",
                TwoHubs.COUNT + " WHERE site = 's3'",
                5_000,
                5_000,
                5_000,
                false,
                OptionalLong.of(at(-25_000)),
                "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        List<Answer> shown = hubs.follow(EAST, "old", OptionalLong.of(at(-25_000)));
        for (int second = 0; second < 60; second++) {
            hubs.run(1);
            assertThat(counts(EAST).open()).isLessThan(200);
        }

        assertThat(secondsOf(shown).stream().filter(second -> second < 0).distinct())
                .hasSize(5_000);
    }

    @Test
    void aRestartOpensNoParkedWindow() {
        startWithSiteAwayUntil(900);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.awaitServing(EAST);
        int slots = slotsAt(EAST);
        hubs.run(30);

        assertThat(slots).isLessThan(QUERIES * 35);
        assertThat(counts(EAST).timesParked()).isLessThan(QUERIES * 15);
        assertThat(counts(EAST).parked()).isGreaterThan(QUERIES * 150);
        assertAllFinalAfterTheReturn();
    }

    @Test
    void untilTheReleaseIsConfirmedNothingNewIsStoredAndARestartParksAgain() {
        start(new UnconfirmedRelease());
        leave(AWAY);
        hubs.runUntil(900);
        hubs.machine(EAST).disk().scan(StoreTable.QUERY_PROGRESS.prefix(), (_, value) -> {
            var in = new ByteReader(value);
            var _ = in.signed();
            assertThat(in.remaining()).as("what follows the time").isEqualTo(1);
        });
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(60);

        assertThat(counts(EAST).open()).isLessThan(FEW);
        assertThat(counts(EAST).parked()).isGreaterThan(QUERIES * 150);
        assertAllFinalAfterTheReturn();
    }

    @Test
    void aHubThatLosesItsDiskParksAgain() {
        startWithSiteAwayUntil(300);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(120);

        assertThat(counts(WEST).open()).isLessThan(FEW);
        assertThat(counts(WEST).parked()).isGreaterThan(QUERIES * 55);
        assertAllFinalAfterTheReturn();
    }

    @Test
    void aWriteOffMakesParkedWindowsFinalWithoutTheSitesShare() {
        startWithSiteAwayUntil(400);
        hubs.producer(AWAY).history().onMembershipChange();
        queries.judge().onAsked(List.of(TopologyValue.writeOff("s3", at(60))));
        hubs.call(EAST, (hub, now) -> hub.writeOff("s3", at(60), now));
        hubs.run(60);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(counts(hub).parked()).isZero();
            assertThat(counts(hub).open()).isLessThan(FEW);
            assertThat(hubs.answer(hub, "top", 200).writtenOff()).containsExactly("s3");
        }
        queries.assertFinalAndRightUpTo(400);
    }

    @Test
    void finalsThatTheOtherHubMadeMeanwhileAreCopied() {
        startWithSiteAwayUntil(400);
        hubs.cutOff(WEST);
        hubs.join("s3", "east");
        hubs.run(60);
        hubs.separate("s3", "east");
        hubs.join("west", "east", "s0", "s1", "s2");
        hubs.run(60);

        queries.assertFinalAndRightUpTo(440);
        assertThat(counts(WEST).parked()).isLessThan(QUERIES * 15);
    }

    @Test
    void deletedQueriesLeaveNoTotalsOnTheDisk() {
        startWithSiteAwayUntil(400);
        assertThat(storedWindowsAt(EAST)).isGreaterThan(QUERIES * 60);
        for (String name : hubs.hub(EAST).definitions().keySet()) {
            hubs.call(EAST, (hub, now) -> hub.delete(name, OptionalLong.empty(), now));
        }
        hubs.run(180);

        assertThat(counts(EAST).parked()).isZero();
        assertThat(slotsAt(EAST)).isLessThan(FEW);
        hubs.machine(EAST).disk().scan(StoreTable.WINDOW_ENTRIES.prefix(), (_, _) -> fail("totals are left"));
    }

    @Test
    void aParkedWindowOutlastsTheRetentionOfFinals() {
        start(new FiveMinuteFinals());
        leave(AWAY);
        hubs.runUntil(600);
        assertThat(hubs.answer(EAST, "listing", 100).missing()).containsExactly("s3");
        hubs.join("s3", "east", "west");
        hubs.run(60);

        assertThat(counts(EAST).parked()).isZero();
        assertThat(owedAt(EAST)).isZero();
    }

    /** The top list needs the first site again after the second has come back, and by then the first has gone. */
    @Test
    void windowsBecomeFinalAlthoughTheSitesAreNeverAllInReach() {
        start(TestHooks.UNTOUCHED);
        for (int turn = 0; turn < 16; turn++) {
            leave(turn % SITES);
            hubs.run(20);
            hubs.join("s" + (turn + SITES - 1) % SITES, "east", "west");
            hubs.run(50);
        }

        queries.assertFinalAndRightUpTo(400);
    }

    @Test
    void aFloodedWindowThatWasParkedIsMergedFromItsTail() {
        start(new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return new HubDependencies(
                        parts.layout(),
                        parts.name(),
                        parts.store(),
                        parts.signer(),
                        parts.dialer(),
                        parts.codec(),
                        parts.workers(),
                        parts.random(),
                        parts.memoryBytes(),
                        new HubCapacity(1_000, Long.MAX_VALUE),
                        parts.finalsMillis());
            }
        });
        queries.put("names", JudgedQueries.LISTING_OF_DOMAINS, 30, 30);
        leave(AWAY);
        hubs.world().network().setRate("s0", "east", 2_000);
        hubs.producer(0).setFlood(200);
        hubs.run(90);
        hubs.producer(0).setFlood(0);
        hubs.world().network().setRate("s0", "east", 2_500_000);
        hubs.runUntil(400);

        assertThat(hubs.hub(EAST).windowCounts().parked()).isGreaterThan(QUERIES * 55);
        assertThat(counts(EAST).open()).isLessThan(FEW + 3);
        assertAllFinalAfterTheReturn();
    }

    @Test
    void windowsThatASilentProducerHoldsAreParkedAndARuleStillGetsTheirNewTotals() {
        start(TestHooks.UNTOUCHED);
        var site = hubs.world().sites().getFirst();
        site.changeLease(new LeaseRequest.Renew("shipper", 0, at(70), "edge", at(70)));
        List<Answer> shown = followAsRule("listing");
        hubs.runUntil(500);
        assertThat(counts(EAST).parked()).isGreaterThan(QUERIES * 60);

        var history = hubs.producer(0).history();
        List<LoggedRequest> hits =
                List.of(LOAD.hit(at(201), history.place(), hubs.world().random()));
        var receipt = site.save(null, Producer.batch(hits)).orElseThrow();
        history.add(receipt, hits, at(500));
        hubs.run(15);
        Answer newest = shown.reversed().stream()
                .filter(answer -> answer.window().start() == at(200))
                .findFirst()
                .orElseThrow();
        assertThat(queries.check("listing", newest).through("s0")).isGreaterThanOrEqualTo(receipt.position());

        site.changeLease(new LeaseRequest.End("shipper"));
        hubs.run(30);
        queries.assertFinalAndRightUpTo(500);
    }

    private void start(TestHooks hooks) {
        hubs = new TwoHubs(hooks, SITES, LOAD);
        queries = new JudgedQueries(hubs);
        queries.put("listing", JudgedQueries.LISTING, 5, 5);
        queries.put("top", JudgedQueries.TOP, 5, 5);
        queries.put("percentiles", JudgedQueries.PERCENTILES, 5, 5);
        queries.put("sliding", JudgedQueries.SLIDING_LISTING, 75, 5);
        hubs.runUntil(70);
    }

    private void startWithSiteAwayUntil(int second) {
        start(TestHooks.UNTOUCHED);
        leave(AWAY);
        hubs.runUntil(second);
    }

    private void leave(int site) {
        hubs.separate("s" + site, "east", "west");
    }

    private void assertAllFinalAfterTheReturn() {
        int returnedAt = (int) ((hubs.world().timeline().now() - at(0)) / 1_000);
        hubs.join("s3", "east", "west");
        hubs.run(90);
        queries.assertFinalAndRightUpTo(returnedAt);
        assertThat(owedAt(EAST) + owedAt(WEST)).isZero();
    }

    private List<Answer> followAsRule(String query) {
        var shown = new ArrayList<Answer>();
        var follower = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                shown.add(answer);
            }

            @Override
            public boolean needsEveryPosition() {
                return false;
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return true;
            }
        };
        hubs.hub(EAST)
                .follow(
                        query,
                        OptionalLong.empty(),
                        null,
                        follower,
                        hubs.machine(EAST).machine().now());
        return shown;
    }

    private WindowCounts counts(int hub) {
        return hubs.hub(hub).windowCounts();
    }

    private int owedAt(int hub) {
        return hubs.status(hub).sites().get(AWAY).windowsOwed();
    }

    private int slotsAt(int hub) {
        return Footprints.objectsOf(hubs.hub(hub), "skycube.hub").getOrDefault("WindowCache$Slot", 0);
    }

    private int storedWindowsAt(int hub) {
        var keys = new ArrayList<byte[]>();
        hubs.machine(hub).disk().scan(StoreTable.WINDOW_INDEX.prefix(), (key, _) -> keys.add(key));
        return keys.size();
    }

    private static List<Integer> secondsOf(List<Answer> answers) {
        return answers.stream()
                .map(answer -> (int) ((answer.window().start() - at(0)) / 1_000))
                .toList();
    }

    private static List<Integer> seconds(int from, int before) {
        return IntStream.iterate(from, second -> second < before, second -> second + 5)
                .boxed()
                .toList();
    }
}
