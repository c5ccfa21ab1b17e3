package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.site.CatalogAndVoteLog;
import skycube.site.uplink.Uplink;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryOptions;
import skycube.wire.Replacement.Stage;
import skycube.wire.VoteReply;
import skycube.wire.vote.FinalWindowClaims;

/** Both hubs give each window of a replaced query the same definition, whatever fails. Times are seconds into the run. */
@Execution(CONCURRENT)
class ReplacementsTest {
    private static final String BYTES = "SELECT sum(bytes) AS total FROM requests";
    private static final int HOUR = 3_600;
    private static final int DAY = 24 * HOUR;
    private static final int SEEDS = 10;

    private TwoHubs hubs = TwoHubs.countingAll();

    @Test
    void aStreamGoesOnWithoutAGapAndEarlierWindowsKeepTheirColumns() {
        List<Answer> stream = hubs.follow(WEST, "all", OptionalLong.empty());
        long id = hubs.hub(WEST).definition("all").orElseThrow().id();
        hubs.runUntil(32);

        assertThat(replace(EAST, request(BYTES, 10))).isInstanceOf(RegistrationResult.Registered.class);
        hubs.runUntil(70);

        assertThat(stream.stream().filter(Answer::isFinal).map(ReplacementsTest::describe))
                .containsExactly("15-20 n", "20-25 n", "25-30 n", "30-35 n", "35-40 n", "40-50 total", "50-60 total");
        assertThat(hubs.hub(WEST).definition("all").orElseThrow().queryId()).isEqualTo(id);
        assertThat(hubs.read(EAST, "all", 45)).isInstanceOf(AnswerReply.NotFound.class);
    }

    @Test
    void aHubThatHearsOfNoChangeFromTheOtherMakesNoFinalUnderTheOldDefinition() {
        hubs.cut(EAST, "west");
        hubs.runUntil(40);
        List<Answer> stream = hubs.follow(WEST, "all", OptionalLong.of(at(40)));
        // A site passes the news of one hub on to the other only after a quiet spell, and there is none.
        hubs.world().timeline().every(700, () -> {
            var _ = hubs.hub(EAST)
                    .register(
                            named("q" + hubs.world().timeline().now(), COUNT, 60),
                            hubs.machine(EAST).machine().now());
        });
        hubs.runUntil(42);

        assertThat(replace(EAST, request(BYTES, 5))).isInstanceOf(RegistrationResult.Registered.class);
        hubs.runUntil(70);

        assertThat(stream.stream()
                        .filter(Answer::isFinal)
                        .map(ReplacementsTest::describe)
                        .limit(3))
                .containsExactly("40-45 n", "45-50 total", "50-55 total");
    }

    @Test
    void aProposalThatArrivesAfterTheOtherHubsFinalsIsWithdrawn() {
        assertThat(finalsAfterALateProposal(hubs)).containsOnly("35-40 n");
        assertThat(historyAt(EAST).entries())
                .hasSize(1)
                .isEqualTo(historyAt(WEST).entries());
    }

    @Test
    void sitesThatHideTheOtherHubsClaimsWouldGiveThatWindowTwoFinals() {
        var misled = new TwoHubs(new SitesHideClaims());
        misled.put(EAST, "all", COUNT);

        assertThat(finalsAfterALateProposal(misled)).contains("35-40 n", "35-40 total");
    }

    @Test
    void theOtherHubConfirmsAProposalWhoseHubHasDied() {
        hubs.runUntil(32);
        var _ = propose(
                hubs.hub(EAST), request(BYTES, 5), hubs.machine(EAST).machine().now());
        hubs.runWhile(() -> historyAt(WEST).entries().size() < 2);
        hubs.machine(EAST).kill();
        hubs.runUntil(90);

        assertThat(describe(hubs.answer(WEST, "all", 35))).isEqualTo("35-40 total");
        assertThat(hubs.isFinal(WEST, "all", 35)).isTrue();
    }

    @Test
    void anEmptiedHubDoesNotWithdrawWhatTheProposerHasConfirmed() {
        var losses = new LostMessages();
        hubs = new TwoHubs(losses);
        hubs.put(EAST, "other", "SELECT max(bytes) FROM requests");
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(32);
        hubs.machine(WEST).kill();
        hubs.cutOffOnceItHas(EAST, Stage.CONFIRMED);
        replace(EAST, request(BYTES, 5));
        hubs.machine(WEST).start();
        // West's own confirmation is lost with its disk, and only its later claims are left.
        losses.lose((from, message) -> from.equals("west") && LostMessages.hasEntries(message));
        hubs.run(40);
        hubs.restartOn(WEST, new SimulatedHubStore());
        losses.lose((_, _) -> false);
        hubs.run(60);

        assertThat(historyAt(WEST).entries()).hasSize(2);
        hubs.reconnect(EAST);
        assertThat(finalsAt(WEST, 35, 40)).containsExactly("35-40 total").isEqualTo(finalsAt(EAST, 35, 40));
    }

    /** West needs nothing from the sites for the new definition, since they total its view for another query. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConfirmationThatIsLostWithItsHubsDiskHasGivenNoFinal(boolean restartsBefore) {
        var losses = new LostMessages();
        hubs = new TwoHubs(losses);
        hubs.put(EAST, "other", BYTES.replace("total", "other"));
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(32);
        losses.lose((from, message) -> from.equals("west") && LostMessages.hasEntries(message));
        var _ = propose(
                hubs.hub(EAST), request(BYTES, 5), hubs.machine(EAST).machine().now());
        hubs.runWhile(() -> hubs.world().sites().stream()
                        .flatMap(site -> site.catalog().live().stream().filter(one -> one.isAt(Stage.PROPOSED)))
                        .count()
                < 3);
        hubs.cutOff(EAST);
        hubs.run(2);
        if (restartsBefore) {
            hubs.machine(WEST).kill();
            hubs.machine(WEST).start();
        }
        hubs.runUntil(70);
        assertThat(historyAt(EAST).proposals()).hasSize(1);
        assertThat(describe(hubs.answer(WEST, "all", 35))).isEqualTo("35-40 total");
        List<String> shown = finalsAt(WEST, 30, 60);

        hubs.restartOn(WEST, new SimulatedHubStore());
        losses.lose((_, _) -> false);
        hubs.reconnect(EAST);
        hubs.run(60);

        assertThat(finalsAt(WEST, 30, 60)).hasSize(6).containsAll(shown).isEqualTo(finalsAt(EAST, 30, 60));
    }

    /** West makes the twin's finals before it hears of the proposal. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void aConfirmationThatNoQuorumHasShowsNoFinalOfATwin(boolean restarts, boolean losesDisk) {
        var losses = new LostMessages();
        hubs = new TwoHubs(losses);
        hubs.put(EAST, "twin", BYTES);
        hubs.call(EAST, (hub, now) -> hub.register(named("all", COUNT, 50), now));
        hubs.runUntil(47);
        hubs.cutOffOnceItHas(EAST, Stage.PROPOSED);
        replace(EAST, request(BYTES, 5));
        hubs.runUntil(80);
        assertThat(hubs.isFinal(WEST, "twin", 50)).isTrue();
        Hub west = hubs.hub(WEST);
        QueryDefinition query = west.definition("all").orElseThrow();
        losses.lose((from, message) -> from.equals("west")
                && LostMessages.hasEntries(message)
                && west.histories().of(query.queryId()).periods().size() > 1);
        hubs.join("east", "west");
        hubs.runWhile(() -> historyAt(WEST).periods().size() < 2);
        if (restarts) {
            hubs.run(2);
            hubs.machine(WEST).kill();
            hubs.machine(WEST).start();
            hubs.awaitServing(WEST);
        }
        List<Answer> stream = hubs.follow(WEST, "all", OptionalLong.of(at(50)));
        hubs.run(5);

        assertThat(hubs.read(WEST, "all", 50)).isInstanceOf(AnswerReply.NotYet.class);
        assertThat(stream).noneMatch(Answer::isFinal);

        if (losesDisk) {
            hubs.restartOn(WEST, new SimulatedHubStore());
        }
        losses.lose((_, _) -> false);
        hubs.reconnect(EAST);
        hubs.run(60);
        assertThat(finalsAt(WEST, 50, 55)).hasSize(1).isEqualTo(finalsAt(EAST, 50, 55));
        assertThat(stream.stream().anyMatch(Answer::isFinal)).isEqualTo(!losesDisk);
    }

    @Test
    void aHubThatStartsWithoutAnyOtherNodeStillShowsTheFinalsOfAReplacement() {
        hubs.runUntil(32);
        replace(EAST, request(BYTES, 5));
        hubs.runUntil(60);
        hubs.cutOff(WEST);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(60);

        assertThat(finalsAt(WEST, 35, 40)).containsExactly("35-40 total");
    }

    @Test
    @KnownBug(
            value = "a late proposal waits for the hub that may have made its windows final",
            failsWith = "finals meanwhile")
    void finalsGoOnWhileTheOtherHubIsAwayAfterALateProposal() {
        hubs.runUntil(32);
        hubs.cutOffOnceItHas(EAST, Stage.PROPOSED);
        replace(EAST, request(BYTES, 5));
        hubs.runUntil(80);
        hubs.machine(WEST).kill();
        hubs.reconnect(EAST);
        hubs.runUntil(240);

        assertThat(finalsAt(EAST, 30, 35)).containsExactly("30-35 n");
        assertThat(finalsAt(EAST, 180, 185)).as("finals meanwhile").hasSize(1);
    }

    @Test
    void aProposalIsNotConfirmedOverTheFinalsOfItsEmptiedProposer() {
        hubs.runUntil(32);
        var isCut = new AtomicBoolean();
        hubs.world().network().addTap((_, _, _, _) -> {
            if (!isCut.get() && historyAt(EAST).entries().size() > 1) {
                isCut.set(true);
                hubs.cut(EAST, "s0", "s1", "s2");
                hubs.cut(WEST, "s0", "s1", "s2");
            }
        });
        replace(EAST, request(BYTES, 5));
        assertThat(historyAt(WEST).proposals()).hasSize(1);
        hubs.cut(EAST, "west");
        hubs.join("east", "s0", "s1", "s2");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(60);
        assertThat(finalsAt(EAST, 35, 40)).containsExactly("35-40 n");

        hubs.cut(EAST, "s0", "s1", "s2");
        hubs.join("west", "s0", "s1", "s2");
        hubs.run(60);
        assertThat(finalsAt(WEST, 35, 40)).doesNotContain("35-40 total");
        hubs.reconnect(EAST);
        assertThat(historyAt(WEST).entries()).hasSize(1);
        assertThat(finalsAt(WEST, 35, 40)).containsExactly("35-40 n");
    }

    @Test
    void aHubReplacesAQueryWhileTheOtherAndASiteAreAway() {
        hubs.machine(WEST).kill();
        hubs.stopSite(2);
        hubs.runUntil(62);

        assertThat(replace(EAST, request(BYTES, 5))).isInstanceOf(RegistrationResult.Registered.class);
        hubs.run(30);
        hubs.machine(WEST).start();
        hubs.world().sites().get(2).nodes().forEach(node -> node.start());
        hubs.run(60);

        assertThat(finalsAt(WEST, 55, 70))
                .containsExactly("55-60 n", "60-65 n", "65-70 total")
                .isEqualTo(finalsAt(EAST, 55, 70));
    }

    @Test
    void sitesStopTotallingAnEarlierDefinitionAndStillMakeItsFinalsForHubsThatLostThem() {
        hubs.runUntil(32);
        replace(EAST, request(BYTES, 5));
        hubs.runUntil(70);
        Answer before = hubs.answer(EAST, "all", 25);

        assertThat(hubs.world()
                        .sites()
                        .getFirst()
                        .leader()
                        .orElseThrow()
                        .cube()
                        .stats()
                        .views())
                .isEqualTo(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(90);

        assertThat(finalsAt(WEST, 25, 40)).containsExactly("25-30 n", "30-35 n", "35-40 total");
        assertThat(hubs.answer(WEST, "all", 25).rows().page(0, 1))
                .isEqualTo(before.rows().page(0, 1));
    }

    @Test
    void deletingTheQueryEndsItsStreamsAndClearsAllItsDefinitionsAway() {
        replace(EAST, request(BYTES, 5));
        long id = historyAt(EAST).first().id();

        hubs.call(WEST, (hub, now) -> hub.delete("all", OptionalLong.of(id), now));
        hubs.run(30);

        assertThat(hubs.hub(EAST).histories().all()).isEmpty();
        assertThat(hubs.world().sites().getFirst().catalog().live()).isEmpty();
    }

    @Test
    void noQueryIsReplacedWhileANodeMayBeRolledBack() {
        var upgrading = new TwoHubs(new UnconfirmedRelease());
        upgrading.put(EAST, "all", COUNT);

        RegistrationResult reply = upgrading.call(EAST, (hub, now) -> propose(hub, request(BYTES, 5), now));

        assertThat(reply).isInstanceOf(RegistrationResult.UpgradeUnconfirmed.class);
    }

    @Test
    @Slow
    void aLongerKeepCoversEarlierWindowsAndAnExpiredDefinitionIsClearedAway() {
        hubs = new TwoHubs(new TestHooks() {
            @Override
            public boolean isIdle(String site, long time) {
                return time > at(10);
            }
        });
        var hourly = new QueryRequest(
                "all", COUNT, 1_000L * HOUR, 1_000L * HOUR, 5_000, false, OptionalLong.of(at(0)), "test");
        replace(EAST, keeping(hourly, 1));
        replace(EAST, keeping(request(BYTES, HOUR), 1));
        leapTo(HOUR + 600);
        replace(EAST, keeping(request(COUNT, HOUR), 1));
        leapTo(DAY + HOUR + 1_200);
        replace(EAST, keeping(request(COUNT, HOUR), 2));
        replace(EAST, keeping(request(BYTES, HOUR), 1));
        leapTo(DAY + 5 * HOUR);
        hubs.reboot(EAST);
        hubs.run(60);

        assertThat(hubs.read(EAST, "all", 0))
                .as("what had expired before the edit")
                .isInstanceOf(AnswerReply.Expired.class);
        assertThat(describe(hubs.answer(EAST, "all", HOUR))).isEqualTo("3600-7200 total");
        int definitions = historyAt(EAST).periods().size();
        leapTo(2 * DAY + 4 * HOUR);

        assertThat(hubs.read(WEST, "all", HOUR)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(historyAt(WEST).periods()).hasSize(definitions - 1);
        assertThat(describe(hubs.answer(WEST, "all", 6 * HOUR))).isEqualTo("21600-25200 n");
    }

    /** {@code skycube simulate --edits} runs more seeds. */
    @Test
    @Slow
    void everyPromiseHoldsWhileAQueryIsReplacedAmidRandomFaults() {
        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .parallel()
                        .mapToObj(seed ->
                                Simulation.runWithEdits(Scenario.of(seed), TestHooks.UNTOUCHED, (_, _, _) -> {}))
                        .flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
    }

    /** East is cut off just as it has proposed. It first comes back to the sites alone, and then to west. */
    private static List<String> finalsAfterALateProposal(TwoHubs hubs) {
        hubs.runUntil(32);
        hubs.cutOffOnceItHas(EAST, Stage.PROPOSED);
        RegistrationResult reply = hubs.call(EAST, (hub, now) -> propose(hub, request(BYTES, 5), now));
        assertThat(reply).isInstanceOf(RegistrationResult.Unconfirmed.class);
        hubs.runUntil(80);
        List<Answer> west = hubs.follow(WEST, "all", OptionalLong.of(at(35)));
        List<Answer> east = hubs.follow(EAST, "all", OptionalLong.of(at(35)));
        hubs.run(1);
        hubs.machine(WEST).kill();
        hubs.reconnect(EAST);
        hubs.machine(WEST).start();
        hubs.run(60);
        return List.of(west, east).stream()
                .map(stream -> stream.stream()
                        .filter(answer -> answer.isFinal() && answer.window().start() == at(35))
                        .findFirst())
                .map(answer -> answer.map(ReplacementsTest::describe).orElse("no final"))
                .toList();
    }

    private RegistrationResult replace(int at, QueryRequest request) {
        return hubs.call(at, (hub, now) -> propose(hub, request, now));
    }

    private static CompletableFuture<RegistrationResult> propose(Hub hub, QueryRequest request, Now now) {
        return hub.register(request, () -> {}, _ -> true, now);
    }

    private static QueryRequest request(String sql, int seconds) {
        return named("all", sql, seconds);
    }

    private static QueryRequest named(String name, String sql, int seconds) {
        return new QueryRequest(
                name, sql, 1_000L * seconds, 1_000L * seconds, 5_000, false, OptionalLong.empty(), "test");
    }

    private static QueryRequest keeping(QueryRequest request, int days) {
        return request.withOptions(new QueryOptions(false, OptionalLong.of(1_000L * DAY * days)));
    }

    private QueryHistory historyAt(int hub) {
        QueryDefinition query = hubs.hub(hub).definition("all").orElseThrow();
        return hubs.hub(hub).historyOf(query);
    }

    private List<String> finalsAt(int hub, int from, int to) {
        return IntStream.iterate(from, second -> second < to, second -> second + 5)
                .mapToObj(second -> hubs.answer(hub, "all", second))
                .filter(Answer::isFinal)
                .map(ReplacementsTest::describe)
                .toList();
    }

    private void leapTo(int second) {
        hubs.setAllClocksOff(at(second) - hubs.world().timeline().now());
        hubs.run(120);
    }

    private static String describe(Answer answer) {
        return "%d-%d %s"
                .formatted(
                        (answer.window().start() - at(0)) / 1_000,
                        (answer.window().end() - at(0)) / 1_000,
                        answer.columns().getFirst());
    }

    /** A planted bug. */
    private static final class SitesHideClaims implements TestHooks {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            return Tampering.replace(
                    parts,
                    CatalogAndVoteLog.class,
                    Tampering.changing(
                            CatalogAndVoteLog.class,
                            parts.catalog(),
                            "vote",
                            (CompletableFuture<VoteReply> real) ->
                                    real.thenApply(reply -> reply instanceof VoteReply.Vote vote
                                            ? new VoteReply.Vote(
                                                    vote.id(),
                                                    vote.verdict(),
                                                    vote.version(),
                                                    vote.promised(),
                                                    vote.accepted(),
                                                    FinalWindowClaims.NONE)
                                            : reply)));
        }
    }
}
