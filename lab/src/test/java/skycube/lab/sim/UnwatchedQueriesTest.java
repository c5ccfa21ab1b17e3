package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.FleetMessage;
import skycube.wire.FlowMessage.Watched;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.QueryOptions;

/** Each cluster has one query "q", with windows of a minute and a refresh of a second. */
class UnwatchedQueriesTest {
    private static final String LISTING = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";

    /** What the hubs have told s0 of the watched views. */
    private final List<Watched> told = new ArrayList<>();

    /** How many reports s0 has sent. */
    private long reports;

    @Test
    void anUnreadQueryIsReportedSeldomAndOneOnDemandOnlyWithItsSeal() {
        assertThat(reportsInAMinuteOf(cluster(COUNT, false))).isBetween(10L, 11L);
        assertThat(reportsInAMinuteOf(cluster(COUNT, true))).isEqualTo(1);
    }

    @Test
    void aQueryIsWatchedForTwoMinutesAfterARead() {
        TwoHubs hubs = cluster(COUNT, true);
        hubs.answer(WEST, "q", 60);
        hubs.run(58);

        assertThat(reportsInAMinuteOf(hubs)).isEqualTo(60);
        hubs.run(15);
        assertThat(reportsInAMinuteOf(hubs)).isEqualTo(1);
    }

    @Test
    void sitesReportEverythingUntilTheFormatIsConfirmed() {
        TwoHubs hubs = cluster(new UnconfirmedRelease(), COUNT, false);

        assertThat(reportsInAMinuteOf(hubs)).isEqualTo(60);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstReaderOfAListingThatWasWithheldGetsItExactWithinTwoSeconds(boolean isOnDemand) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 1, new TrafficSettings(1_000, 50_000, 0.7, false, 45));
        put(hubs, "q", LISTING, isOnDemand);
        hubs.runUntil(105);
        long askedAt = hubs.world().timeline().now();

        Answer first = hubs.answer(WEST, "q", 60);

        assertThat(hubs.world().timeline().now() - askedAt).isLessThanOrEqualTo(2_000);
        assertThat(first.exact()).isTrue();
        assertThat(first.rows().count()).isGreaterThan(10_000);
        assertThat(first.missing()).isEmpty();
        assertThat(first.sites()).allMatch(site -> site.degradedBy().isEmpty());
    }

    @Test
    void anUnreadListingWhoseGroupsAreAllLargeStillCostsUnderHalf() {
        assertThat(bytesOfFlatListing(false)).isLessThan(bytesOfFlatListing(true) / 2);
    }

    @Test
    void aSiteThatDoesNotReplyToAFirstReaderIsMissingOnlyIfTheQueryIsOnDemand() {
        TwoHubs hubs = cluster(COUNT, true);
        put(hubs, "usual", LISTING, false);
        hubs.runUntil(125);
        hubs.separate("s2", "east", "west");

        assertThat(hubs.answer(EAST, "q", 120).missing()).containsExactly("s2");
        assertThat(hubs.answer(EAST, "usual", 120).missing()).isEmpty();
    }

    @Test
    void aFirstReaderWhoseWindowTheRepliesCompleteIsNotGivenTheAnswerFromBeforeThem() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        var request = new QueryRequest("q", COUNT, 60_000, 60_000, 5_000, false, OptionalLong.empty(), "test")
                .withOptions(new QueryOptions(true, OptionalLong.empty()));
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.runUntil(124);
        var isClaimStuck = new AtomicBoolean();
        hubs.world().network().addTap((_, _, bytes, _) -> {
            if (MessageCodec.decode(bytes) instanceof FleetMessage.ToVoter && !isClaimStuck.getAndSet(true)) {
                hubs.cut(EAST, "s0", "s1", "s2");
                hubs.cut(WEST, "s0", "s1", "s2");
            }
        });

        Answer first = hubs.answer(EAST, "q", 60);

        assertThat(isClaimStuck).isTrue();
        assertThat(hubs.world().timeline().now()).isLessThanOrEqualTo(TwoHubs.at(126));
        assertThat(first.missing()).isEmpty();
    }

    @Test
    void aReaderWakesASiteThatReachesOnlyTheOtherHub() {
        TwoHubs hubs = cluster(COUNT, true);
        hubs.separate("s0", "west");
        hubs.runUntil(110);

        assertThat(hubs.answer(WEST, "q", 60).missing()).isEmpty();
    }

    @Test
    void whatALostHubWatchedStaysWatchedAlsoForANewLeader() {
        TwoHubs hubs = cluster(COUNT, true);
        hubs.follow(WEST, "q", OptionalLong.empty());
        hubs.run(2);
        hubs.machine(WEST).kill();
        hubs.world().sites().getFirst().leader().orElseThrow().kill();
        hubs.run(20);

        assertThat(reportsInAMinuteOf(hubs)).isEqualTo(60);
    }

    @Test
    void aReaderOfATopListDoesNotWakeAListingOfTheSameView() {
        TwoHubs hubs = cluster(LISTING + " ORDER BY n DESC LIMIT 1", false);
        put(hubs, "all", LISTING, false);
        hubs.runUntil(125);
        hubs.answer(EAST, "q", 120);
        told.clear();
        hubs.answer(EAST, "all", 120);
        hubs.run(1);

        assertThat(told).isNotEmpty().allMatch(change -> change.added().size() == 1);
    }

    @Test
    void theFirstReaderOfATopListWaitsForTheSitesThoughTheyReportItsViewForASlowerListing() {
        TwoHubs hubs = cluster(LISTING + " ORDER BY n DESC LIMIT 1", false);
        var slower = new QueryRequest("all", LISTING, 60_000, 60_000, 10_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(slower, now));
        hubs.keepWatched(EAST, "all");
        hubs.runUntil(135);
        reports = 0;
        hubs.runWhile(() -> reports == 0);
        hubs.run(3);
        long saved = hubs.world().sites().getFirst().log().position();
        hubs.run(2);

        assertThat(hubs.answer(EAST, "q", 120).sites().getFirst().through()).isGreaterThanOrEqualTo(saved);
    }

    @Test
    void aSiteIsToldOfWatchedViewsInAFewBytesEachAndOnlyOnce() {
        TwoHubs hubs = cluster(COUNT, false);
        IntStream.range(0, 50).forEach(n -> put(hubs, "q" + n, COUNT + " WHERE status <> " + n, false));
        told.clear();
        IntStream.range(0, 50).forEach(n -> hubs.follow(EAST, "q" + n, OptionalLong.empty()));
        hubs.run(150);

        assertThat(told.stream().map(message -> MessageCodec.encode(message).length))
                .hasSize(2)
                .allMatch(bytes -> bytes < 4 * 50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnreadWindowIsFinalAsEarlyAsOneThatIsFollowed(boolean isOnDemand) {
        TwoHubs followed = cluster(LISTING, isOnDemand);
        followed.follow(EAST, "q", OptionalLong.empty());

        assertThat(finalAt(cluster(LISTING, isOnDemand))).isLessThanOrEqualTo(finalAt(followed) + 300);
    }

    @Test
    void noSiteCountsAsDegradedForWantOfReaders() {
        TwoHubs hubs = cluster(COUNT, false);

        assertThat(hubs.status(EAST).sites()).allMatch(site -> site.degradedBy().isEmpty());
    }

    @Test
    void aNewStreamGetsEveryOpenWindowWithinTwoSecondsThoughWideAnswersAreHeldBack() {
        TwoHubs hubs = clusterWithWideBounds(5_000);

        for (int second = 80; second < 125; second += 2) {
            hubs.runUntil(second);
            List<Answer> streamed = hubs.follow(EAST, "q", OptionalLong.empty());
            hubs.run(2);

            int newest = second / 5 * 5;
            assertThat(streamed.stream().map(answer -> answer.window().start()))
                    .containsAll(IntStream.range(0, 12)
                            .mapToObj(slides -> TwoHubs.at(newest - 5 * slides))
                            .toList());
        }
    }

    /** Only the other hub has watched the query. The sites' reports are spread over each second, and none narrows the bounds. */
    @Test
    void aReaderWaitsUnderTwoSecondsForTheOnlyAnswerThoughItIsWide() {
        TwoHubs hubs = clusterWithWideBounds(1_000);
        hubs.world().sites().getFirst().nodes().forEach(node -> node.machine().setClockOff(500));
        hubs.runUntil(82);

        var replies = IntStream.range(0, 12)
                .mapToObj(slides -> hubs.hub(WEST)
                        .answer(
                                "q",
                                TwoHubs.at(80 - 5 * slides),
                                null,
                                hubs.machine(WEST).machine().now()))
                .toList();
        hubs.world().timeline().runFor(1_950);

        assertThat(replies).allMatch(reply -> reply.getNow(null) instanceof AnswerReply.Found);
    }

    /** In this seed, the reader comes back to a top list that has stayed watched, while its next answer is held back. */
    @Slow
    @Test
    @KnownBug(value = "an answer is held for as long as the 15 s allow", failsWith = "the first answer for q0")
    void aReaderWhoComesBackGetsAnAnswerAsFreshAsItsRefreshThoughTheNextIsWide() {
        Scenario scenario = ReaderVisits.in(SlidingQueryScenarios.withManySlides(Scenario.of(116)));

        assertThat(Simulation.run(scenario.withSlowTakeovers()).report()).isEmpty();
    }

    /** {@code skycube simulate --visits} runs more seeds. */
    @Slow
    @Test
    void everyPromiseHoldsThroughRandomFaultsWhileReadersComeAndGo() {
        assertSeedsPass(10, Scenario::of);
        assertSeedsPass(3, Scenario::operated);
        assertSeedsPass(2, seed -> SlidingQueryScenarios.in(Scenario.of(seed)));
    }

    /** In this seed, a site that is short of memory stops following a window just before its first reader comes. */
    @Slow
    @Test
    void aSiteThatHasRepliedIsNotMissingFromAWindowThatItNoLongerFollows() {
        assertThat(Simulation.run(ReaderVisits.in(BundleScenarios.in(Scenario.of(6))))
                        .report())
                .isEmpty();
    }

    /** In this seed, both sites are short of memory, and stop following a running window just after its first reader has come. */
    @Slow
    @Test
    @KnownBug(value = "a first reader does not wait for a dropped window", failsWith = "the first answer for q1")
    void aFirstReaderWaitsForAWindowThatTheSitesMustBeAskedFor() {
        assertThat(Simulation.run(ReaderVisits.in(Scenario.of(9_510_044))).report())
                .isEmpty();
    }

    private static void assertSeedsPass(int seeds, LongFunction<Scenario> draw) {
        assertThat(LongStream.rangeClosed(1, seeds)
                        .parallel()
                        .mapToObj(seed -> Simulation.run(ReaderVisits.in(draw.apply(seed))))
                        .flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
    }

    private TwoHubs cluster(String sql, boolean isOnDemand) {
        return cluster(TestHooks.UNTOUCHED, sql, isOnDemand);
    }

    /** It has run until second 70. */
    private TwoHubs cluster(TestHooks hooks, String sql, boolean isOnDemand) {
        var decoders = new HashMap<FrameChainId, FrameCodec.Decoder>();
        var decoded = new HashSet<List<?>>();
        var hubs = new TwoHubs(new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return hooks.hub(parts);
            }

            @Override
            public void onSend(String from, String to, byte[] bytes, long now) {
                Message message = MessageCodec.decode(bytes);
                if (to.equals("s0") && message instanceof Watched change) {
                    told.add(change);
                } else if (from.equals("s0")
                        && message instanceof EncodedFrame frame
                        && frame.frame().length > 0
                        && decoded.add(List.of(frame.chain(), frame.number()))) {
                    reports += decoders.computeIfAbsent(frame.chain(), _ -> FrameCodec.STANDARD.decoder())
                            .decode(frame.frame())
                            .reports()
                            .size();
                }
            }
        });
        put(hubs, "q", sql, isOnDemand);
        hubs.runUntil(70);
        return hubs;
    }

    private static void put(TwoHubs hubs, String name, String sql, boolean isOnDemand) {
        var request = new QueryRequest(name, sql, 60_000, 60_000, 1_000, false, OptionalLong.empty(), "test")
                .withOptions(new QueryOptions(isOnDemand, OptionalLong.empty()));
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }

    /** Its query is watched, and slides. Each report brings new groups that could have the highest mean. */
    private static TwoHubs clusterWithWideBounds(long refreshMillis) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, new TrafficSettings(40, 30, 0, false, 45));
        String sql =
                "SELECT path, domain, avg(latency_us) AS mean, count(*) FILTER (WHERE status >= 500) / count(*) AS error_rate, sum(bytes) FILTER (WHERE status >= 500) AS error_bytes FROM requests GROUP BY path, domain ORDER BY mean DESC LIMIT 1";
        var request = new QueryRequest("q", sql, 60_000, 5_000, refreshMillis, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.keepWatched(EAST, "q");
        return hubs;
    }

    private static long bytesOfFlatListing(boolean isRead) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2, new TrafficSettings(1_000, 1_500, 0, false, 45));
        put(hubs, "q", "SELECT domain, sum(bytes) AS n FROM requests GROUP BY domain", false);
        if (isRead) {
            hubs.follow(EAST, "q", OptionalLong.empty());
        }
        hubs.runUntil(130);
        LongSupplier carried = () -> hubs.world().network().way("s0", "east").carriedBytes()
                + hubs.world().network().way("east", "s0").carriedBytes();
        long before = carried.getAsLong();
        hubs.run(60);
        return carried.getAsLong() - before;
    }

    private long reportsInAMinuteOf(TwoHubs hubs) {
        reports = 0;
        hubs.run(60);
        return reports;
    }

    /** When east has made the second minute final. It finds that out without reading the query. */
    private static long finalAt(TwoHubs hubs) {
        hubs.runUntil(121);
        hubs.runWhile(() -> hubs.hub(EAST).windowCounts().open() > 1);
        assertThat(hubs.world().timeline().now()).isBetween(TwoHubs.at(122), TwoHubs.at(130));
        return hubs.world().timeline().now();
    }
}
