package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.TestHooks;
import skycube.outer.UnansweredException;
import skycube.sql.Row;
import skycube.testing.Slow;

/** An answer that is made from several parts, or from other answers, keeps the promises of a plain one. Times are seconds into the simulation. */
class WholeAnswersTest {
    /** Its first read is final without s1. */
    private static final String TWO_READS =
            "FROM (SELECT count(*) AS near FROM requests WHERE site <> 's1'), (SELECT sum(bytes) AS volume FROM requests)";

    private static final OptionalLong NOW = OptionalLong.empty();

    private TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 5);
    private SimulatedSqlClient east = new SimulatedSqlClient(hubs.world(), EAST);
    private SimulatedSqlClient west = new SimulatedSqlClient(hubs.world(), WEST);

    @Test
    @Slow
    void aWriteOffBetweenTheFinalsOfTwoPartsTakesTheSiteOutOfBoth() throws Exception {
        makeOnlyTheFirstPartFinalAndWriteOffS2();
        hubs.run(10);

        Answer open = east.read("q", at(40), null);
        assertThat(open.exact()).isFalse();
        assertThat(open.sites()).extracting(Answer.Coverage::site).doesNotContain("s2");
        assertThat(finalsOnceS1IsBack())
                .allSatisfy(answer -> assertThat(answer.writtenOff()).containsExactly("s2"));
    }

    @Test
    @Slow
    void aLossBetweenTheFinalsOfTwoPartsTakesItsRecordsOutOfBoth() throws Exception {
        SimulatedLog copy = hubs.world().sites().get(2).log().copy();
        makeOnlyTheFirstPartFinal();
        hubs.restartSiteOn(2, copy);
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s2", now));

        assertThat(finalsOnceS1IsBack())
                .allMatch(answer -> answer.sites().get(2).dataLoss());
    }

    @Test
    @Slow
    void aStandInIsNotTakenForTheFinalByAStreamOrAfterARevision() throws Exception {
        makeOnlyTheFirstPartFinalAndWriteOffS2();
        hubs.join("s1", "east", "west");
        hubs.run(60);
        hubs.separate("s3", "east", "west");
        var answers = new ArrayDeque<Answer>();
        String revision = east.read("q", at(40), null).revision();
        assertThatThrownBy(() -> east.read("q", at(40), revision)).isInstanceOf(UnansweredException.class);

        east.followUntilFinal("q", at(40), answers::add);
        east.pause(1_000);
        assertThat(answers.remove().isFinal()).isFalse();
        hubs.join("s3", "east", "west");
        hubs.run(60);

        Answer next = answers.poll();
        assertThat(next).as("the stream's next answer").isNotNull().matches(Answer::isFinal);
    }

    @Test
    void aQueryThatIsAddedWhileASiteIsDownIsExactWithoutIt() throws Exception {
        hubs.put(EAST, "older", TwoHubs.COUNT);
        hubs.runUntil(30);
        hubs.stopSite(2);
        hubs.runUntil(50);
        east.put("q", TWO_READS, 5_000, NOW);
        hubs.runUntil(130);

        Answer answer = east.read("q", at(110), null);

        assertThat(answer.missing()).containsExactly("s2");
        assertIsTheTruth(answer);
    }

    @Test
    void anotherQuerysRefreshLeavesOpenAnswersExact() throws Exception {
        east.put("q", TWO_READS, 60_000, NOW);
        hubs.call(
                EAST,
                (hub, now) -> hub.register(
                        new QueryRequest("quick", TwoHubs.COUNT, 60_000, 60_000, 1_000, false, NOW, "test"), now));
        hubs.runUntil(70);

        for (int read = 0; read < 12; read++) {
            assertIsTheTruth(east.read("q", at(60), null));
            east.pause(1_300);
        }
    }

    @Test
    @Slow
    void aQuestionAboutAnswersLacksWhatTheWindowsLackThatItReads() throws Exception {
        hubs.put(EAST, "none", TwoHubs.COUNT + " WHERE status = 1 GROUP BY domain");
        hubs.runUntil(42);
        hubs.stopSite(2);
        hubs.runUntil(80);
        var span = new Span(at(25), at(60));
        String sum = "SELECT sum(n) FROM answers.none a";

        assertThat(east.askOnce(sum, span).missing()).containsExactly("s2");
        assertThat(east.askOnce(sum + " WHERE final OR n > 0", span).missing()).containsExactly("s2");
        for (String whole : List.of("a.final AND n > 0", "missing_sites = 0", "epoch_ms(window_end) <= " + at(30))) {
            Answer answer = east.askOnce(sum + " WHERE " + whole, span);
            assertThat(answer.missing()).isEmpty();
            assertThat(answer.sites()).hasSize(5).allMatch(Answer.Coverage::complete);
        }
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(30), now));
        hubs.run(20);
        assertThat(east.askOnce(sum + " WHERE final", span).writtenOff()).containsExactly("s2");
    }

    @Test
    @Slow
    void aSiteThatHasReturnedIsMissingFromAWindowOfTheTableUntilItsBacklogHasCrossed() throws Exception {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        hubs.runUntil(30);
        hubs.separate("s2", "east", "west");
        hubs.runUntil(400);
        hubs.join("s2", "east", "west");
        hubs.runWhile(() -> hubs.answer(EAST, "all", 40).missing().contains("s2"));
        hubs.separate("s2", "east", "west");
        assertThat(hubs.answer(EAST, "all", 40).missing()).isEmpty();

        Answer answer = east.askOnce("SELECT missing_sites FROM answers.\"all\"", new Span(at(40), at(45)));

        assertThat(answer.missing()).containsExactly("s2");
        assertThat(answer.rows().page(0, 1).getFirst().values().getFirst().shown())
                .isEqualTo(1L);
    }

    /** It takes six sites for a quorum to remain without those two. */
    private void makeOnlyTheFirstPartFinalAndWriteOffS2() throws InterruptedException {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, 6);
        east = new SimulatedSqlClient(hubs.world(), EAST);
        west = new SimulatedSqlClient(hubs.world(), WEST);
        makeOnlyTheFirstPartFinal();
        hubs.stopSite(2);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(30), now));
    }

    private void makeOnlyTheFirstPartFinal() throws InterruptedException {
        east.put("q", TWO_READS, 5_000, NOW);
        hubs.runUntil(30);
        hubs.separate("s1", "east", "west");
        hubs.runUntil(70);
    }

    private List<Answer> finalsOnceS1IsBack() throws InterruptedException {
        hubs.join("s1", "east", "west");
        hubs.run(60);
        List<Answer> finals = List.of(
                east.read("q", at(40), null),
                west.read("q", at(40), null),
                west.askOnce(TWO_READS, new Span(at(40), at(45))));
        assertThat(finals).allMatch(Answer::isFinal).allSatisfy(this::assertIsTheTruth);
        return finals;
    }

    private void assertIsTheTruth(Answer answer) {
        List<LoggedRequest> hits = answer.sites().stream()
                .flatMap(site ->
                        hubs
                                .producer(site.site().charAt(1) - '0')
                                .history()
                                .hits(answer.window(), site.through())
                                .stream())
                .toList();
        assertThat(answer.exact()).isTrue();
        assertThat(answer.rows().page(0, 1).getFirst().values())
                .extracting(Row.Value::shown)
                .containsExactly(
                        hits.stream()
                                .filter(hit -> !hit.place().site().equals("s1"))
                                .count(),
                        hits.stream().mapToLong(LoggedRequest::bytes).sum());
    }
}
