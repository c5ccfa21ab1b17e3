package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetMessage;
import skycube.wire.FleetSite;
import skycube.wire.FlowMessage;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.VoteRequest;

/** The site s1 goes from the region r0, which it shares with s0, to r1, where s2 is. */
@Execution(CONCURRENT)
class RegionChangesTest {
    private static final long WINDOW_MILLIS = 20_000;
    private static final long SLIDE_MILLIS = 5_000;
    private static final String COUNT = "SELECT count(*) AS n FROM requests WHERE site = 's1'";
    private static final String LABELLED =
            "SELECT region, count(*) AS n, count(*) FILTER (WHERE region = 'r0') AS in_r0"
                    + " FROM requests WHERE site = 's1' GROUP BY region";
    private static final String IN_R1 = "SELECT site, count(*) AS n FROM requests WHERE region = 'r1' GROUP BY site";

    private final LostMotions motions = new LostMotions();
    private final TwoHubs hubs = new TwoHubs(motions);
    private final ClusterLayout founded = hubs.world().layout();
    private final ClusterLayout moved = TopologyEdits.withOtherRegion(founded, "s1");

    @BeforeEach
    void putQueries() {
        put("count", COUNT, OptionalLong.empty());
        put("labelled", LABELLED, OptionalLong.empty());
        put("in-r1", IN_R1, OptionalLong.empty());
        hubs.run(20);
    }

    @Test
    @Slow
    void eachSlidingWindowGoesByTheRegionAtItsStart() {
        long askedAt = now();
        restart(EAST, moved);
        long from = changes().getFirst().from();
        hubs.run(70);

        assertThat(from).isBetween(askedAt + 10_000, askedAt + 20_000);
        assertFinals("r0", from - WINDOW_MILLIS, from);
        assertFinals("r1", from, from + 30_000);
    }

    @Test
    @Slow
    void aSiteThatWasCutOffMeanwhileIsCountedUnderItsNewRegion() {
        List.of("east", "west").forEach(hub -> {
            hubs.world().network().cut("s1", hub);
            hubs.world().network().cut(hub, "s1");
        });
        restart(EAST, moved);
        long from = changes().getFirst().from();
        hubs.run(25);
        List.of("east", "west").forEach(hub -> {
            hubs.world().network().mend("s1", hub);
            hubs.world().network().mend(hub, "s1");
        });
        hubs.run(70);

        assertFinals("r0", from - WINDOW_MILLIS, from);
        assertFinals("r1", from, from + 40_000);
    }

    @Test
    @Slow
    void emptiedHubsWithEitherFileRemakeTheFinalsOfAChangeAndItsReversal() {
        restart(EAST, moved);
        hubs.run(10);
        restart(EAST, founded);
        List<FleetSite.RegionChange> changes = changes();
        hubs.run(60);
        hubs.world().hubs().forEach(SimulatedHub::kill);
        hubs.world().hubs().forEach(hub -> hub.replaceDisk(new SimulatedHubStore()));
        hubs.machine(WEST).setFile(moved);
        hubs.world().hubs().forEach(SimulatedHub::start);
        hubs.run(60);

        assertThat(changes()).isEqualTo(changes).hasSize(2);
        assertFinals(
                "r0", changes.getFirst().from() - 10_000, changes.getFirst().from());
        assertFinals("r1", changes.getFirst().from(), changes.getLast().from());
        assertFinals("r0", changes.getLast().from(), changes.getLast().from() + 10_000);
    }

    @Test
    @Slow
    void aQuestionAboutThePastGoesByTheRegionsOfItsTime() {
        restart(EAST, moved);
        long from = changes().getFirst().from();
        hubs.run(60);
        String sql = LABELLED.replace("AS n", "AS records").replace("'r0')", "'r0' AND bytes >= 0)");
        put("later", sql, OptionalLong.of(from - 10_000));
        hubs.run(20);

        for (long start = from - 10_000; start < from + 10_000; start += SLIDE_MILLIS) {
            var span = new Span(start, start + WINDOW_MILLIS);
            var expected = rowsOfFinal(EAST, "labelled", start);
            assertThat(rowsOfFinal(WEST, "later", start)).isEqualTo(expected);
            assertThat(rowsOf(hubs.call(
                            WEST, (hub, now) -> hub.lookBack(sql.replace(">= 0", "<> 1"), span, 20_000, now))))
                    .isEqualTo(expected);
            assertThat(expected.getFirst().getFirst()).isEqualTo(start < from ? "r0" : "r1");
        }
    }

    @Test
    @Slow
    void theRegionInASiteNodesFileChangesNothingBeforeOrAfter() {
        List<SimulatedNode> nodes = hubs.world().sites().get(1).nodes();
        nodes.forEach(node -> node.restartWith(moved));
        hubs.run(20);
        assertThat(changes()).isEmpty();
        restart(EAST, moved);
        long from = changes().getFirst().from();
        hubs.run(20);
        nodes.forEach(node -> node.restartWith(founded));
        hubs.run(60);

        assertThat(nodes).allMatch(node -> node.machine().isUp());
        assertFinals("r0", from - 40_000, from);
        assertFinals("r1", from, from + 30_000);
    }

    @Test
    void aHubThatMissedAChangeAndItsReversalDoesNotRepeatTheChange() {
        restart(EAST, moved);
        restart(EAST, founded);

        restart(WEST, moved);

        assertThat(changes()).map(FleetSite.RegionChange::region).containsExactly("r1", "r0");
        assertThat(hubs.hub(WEST).status(hubs.machine(WEST).machine().now()).warnings())
                .singleElement()
                .asString()
                .contains("it is outdated", "the region of s1");
    }

    @Test
    @Slow
    void aChangeWaitsForTheOtherHubAndHoldsFromAfterItsReturn() {
        hubs.machine(WEST).kill();
        restart(EAST, moved);
        hubs.run(30);
        assertThat(changes()).isEmpty();
        long returnedAt = now();
        hubs.machine(WEST).start();
        hubs.run(80);

        long from = changes().getFirst().from();
        assertThat(from).isGreaterThanOrEqualTo(returnedAt + 10_000);
        assertFinals("r0", from - 50_000, from);
        assertFinals("r1", from, from + 10_000);
    }

    @Test
    @Slow
    void aHubThatIsCutOffBeforeItLearnsTheOutcomeMakesNoFinalUnderTheOldRegion() {
        hubs.put(EAST, "nowhere", "SELECT count(*) AS n FROM requests WHERE region = 'r1' AND site = 's1'");
        List<String> others = List.of("west", "s0", "s1", "s2");
        var isProposed = new AtomicBoolean();
        hubs.world().network().addTap((_, _, message, _) -> {
            if (MessageCodec.decode(message) instanceof FleetMessage.Proposal && !isProposed.getAndSet(true)) {
                others.forEach(other -> hubs.world().network().cut(other, "east"));
            }
        });
        restart(EAST, moved);
        hubs.run(60);
        long from = hubs.hub(WEST)
                .fleet()
                .site("s1")
                .orElseThrow()
                .regionChanges()
                .getFirst()
                .from();
        assertThat(changes()).isEmpty();
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.answer("nowhere", from, null, now)))
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isFalse());

        others.forEach(other -> hubs.world().network().mend(other, "east"));
        hubs.run(60);

        assertThat(rowsOfFinal(EAST, "nowhere", from)).isEqualTo(rowsOfFinal(WEST, "nowhere", from));
        assertFinals("r0", from - 10_000, from);
        assertFinals("r1", from, from + 30_000);
    }

    @Test
    void aHubThatIsInDoubtDoesNotTellASiteThatItHasTheWholeCatalog() {
        motions.lose(VoteRequest.Fence.class);
        var isProposed = new AtomicBoolean();
        var hasWholeCatalog = new AtomicBoolean(true);
        hubs.world().network().addTap((from, to, bytes, _) -> {
            Message message = MessageCodec.decode(bytes);
            if (message instanceof FleetMessage.Proposal && !isProposed.getAndSet(true)) {
                hubs.world().timeline().after(0, hubs.machine(WEST)::kill);
            } else if (message instanceof FlowMessage.FlowControl flowControl
                    && from.equals("east")
                    && to.equals("s1")) {
                hasWholeCatalog.set(flowControl.knowsAllQueries());
            }
        });
        restart(EAST, moved);
        hubs.run(30);
        assertThat(hasWholeCatalog).isFalse();

        motions.loseNone();

        hubs.machine(WEST).start();
        hubs.run(30);
        assertThat(hasWholeCatalog).isTrue();
    }

    @Test
    @Slow
    void aHubThatDoesNotKnowTheOutcomeNamesTheSitesThatDependOnItAsMissing() {
        motions.lose(VoteRequest.Fence.class);
        put("by-region", "SELECT region, count(*) AS n FROM requests GROUP BY region", OptionalLong.empty());
        var from = new AtomicLong();
        hubs.world().network().addTap((_, _, message, _) -> {
            if (MessageCodec.decode(message) instanceof FleetMessage.Proposal proposal && from.get() == 0) {
                from.set(proposal.next()
                        .site("s1")
                        .orElseThrow()
                        .regionChanges()
                        .getFirst()
                        .from());
                hubs.world().timeline().after(0, hubs.machine(WEST)::kill);
            }
        });
        restart(EAST, moved);
        hubs.run(30);

        assertThat(changes()).isEmpty();
        assertThat(answer("by-region", from.get() - SLIDE_MILLIS).missing()).isEmpty();
        assertThat(answer("count", from.get()).missing()).isEmpty();
        assertThat(answer("by-region", from.get()).sites())
                .map(Answer.Coverage::site)
                .containsExactly("s0", "s2");
        for (String query : List.of("by-region", "labelled", "in-r1")) {
            assertThat(answer(query, from.get()).missing()).as(query).containsExactly("s1");
        }

        hubs.machine(WEST).start();
        hubs.run(80);

        assertThat(changes()).as("the proposal came too late").isEmpty();
        assertFinals("r0", from.get() - 10_000, from.get() + 10_000);
    }

    @Test
    @Slow
    void hubsThatAreEmptiedDuringTheVoteLearnFromTheVotersWhatIsInDoubt() {
        emptyHubsOnceAcceptedBy("s0", "s1", "s2");

        long window = assertRegionStaysInDoubtAt(EAST);
        motions.loseNone();
        hubs.run(60);

        assertFinals("r1", window, window + 10_000);
    }

    @Test
    @Slow
    void aHubThatIsEmptiedAfterItsConsentLearnsFromTheOtherWhatIsInDoubt() {
        motions.lose(VoteRequest.Fence.class);
        restart(EAST, moved);
        hubs.run(20);
        hubs.restartOn(WEST, new SimulatedHubStore());

        assertRegionStaysInDoubtAt(WEST);
    }

    @Test
    void aProposalLapsesIfAnEmptiedHubHasShownAnswersWithoutKnowingOfIt() {
        List.of("count", "labelled", "in-r1")
                .forEach(name -> hubs.call(EAST, (hub, now) -> hub.delete(name, OptionalLong.empty(), now)));
        motions.lose(VoteRequest.Fence.class);
        restart(EAST, moved);
        hubs.separate("west", "east");
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(30);
        long askedAt = now();

        motions.loseNone();
        hubs.run(10);
        hubs.join("west", "east");
        hubs.run(30);

        assertThat(changes()).singleElement().matches(change -> change.from() > askedAt);
    }

    @Test
    void aRebootDoesNotTakeTheSiteOutOfAnswersThatWereShownWithoutKnowingOfTheProposal() {
        motions.lose(VoteRequest.Fence.class);
        restart(WEST, moved);
        hubs.separate("west", "east");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(30);
        long start = now() / SLIDE_MILLIS * SLIDE_MILLIS;
        assertThat(answer("labelled", start).sites()).hasSize(1);

        hubs.join("west", "east");
        hubs.reboot(EAST);
        hubs.run(30);

        assertThat(answer("labelled", start).sites()).hasSize(1);
    }

    @Test
    @Slow
    void whatOnlyAnAbsentVoterHasAcceptedLapsesOnceEmptiedHubsHaveAnsweredWithoutIt() {
        emptyHubsOnceAcceptedBy("s0");
        hubs.separate("s0", "east", "west");
        hubs.run(30);
        long start = now() / SLIDE_MILLIS * SLIDE_MILLIS;
        assertThat(answer("labelled", start).sites()).hasSize(1);

        motions.loseNone();
        hubs.join("s0", "east", "west");
        hubs.run(60);

        assertFinals("r0", start, start + 10_000);
    }

    @Test
    @Slow
    void whatOnlyAnAbsentVoterHasAcceptedLapsesIfTheOtherVotersAreGivenUp() {
        emptyHubsOnceAcceptedBy("s0");
        hubs.separate("s0", "east", "west");
        hubs.run(30);
        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.run(20);

        motions.loseNone();
        hubs.join("s0", "east", "west");
        hubs.run(20);
        long from = now() / SLIDE_MILLIS * SLIDE_MILLIS;
        hubs.refound((int) ((from - TwoHubs.at(0)) / 1_000), "s1", "s2");
        hubs.run(40);

        assertThat(hubs.hub(EAST).fleet().voters()).containsExactly("s0");
        assertThat(changes()).isEmpty();
    }

    @Test
    @Slow
    void anEmptiedHubDoesNotGoByTheOldRegionWhileTheOtherCanStillHaveTheNewOneAccepted() {
        motions.lose(VoteRequest.Fence.class);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).setFile(moved);
        var hasConsented = new AtomicBoolean();
        hubs.world().network().addTap((from, _, bytes, _) -> {
            hasConsented.compareAndSet(false, MessageCodec.decode(bytes) instanceof FleetMessage.Consent);
            if (from.equals("west") && LostMotions.requestIn(bytes).orElse(null) instanceof VoteRequest.Accept) {
                List.of("s0", "s1", "s2").forEach(site -> hubs.world().network().cut(site, "west"));
                motions.lose(VoteRequest.Fence.class);
            }
        });
        hubs.machine(WEST).start();
        hubs.runWhile(() -> !hasConsented.get());
        hubs.run(1);
        hubs.separate("west", "east");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(7);
        motions.loseNone();
        hubs.run(20);
        long start = now() / SLIDE_MILLIS * SLIDE_MILLIS;

        AnswerReply reply = hubs.call(EAST, (hub, now) -> hub.answer("labelled", start, null, now));
        motions.loseNone();
        hubs.reconnect(WEST);
        motions.loseNone();
        hubs.reconnect(WEST);

        assertThat(changes()).singleElement().matches(change -> change.from() <= start);
        assertThat(reply instanceof AnswerReply.Found(Answer shown) ? shown.sites() : List.of())
                .as("the sites that were shown under the old region")
                .isEmpty();
    }

    @Test
    @Slow
    void goingBackBesideAnotherEditIsReportedAndWorksInAStepOfItsOwn() {
        restart(EAST, moved);
        restart(WEST, moved);
        ClusterLayout bothMoved = TopologyEdits.withOtherRegion(moved, "s2");
        restart(WEST, bothMoved);
        ClusterLayout movedBack = TopologyEdits.withOtherRegion(bothMoved, "s1");

        restart(EAST, movedBack);

        assertThat(changes()).hasSize(1);
        assertThat(hubs.status(EAST).warnings())
                .singleElement()
                .asString()
                .contains("the region of s1", "change nothing else", "restart this hub once with the fleet's");

        restart(EAST, bothMoved);
        restart(EAST, movedBack);

        assertThat(changes()).map(FleetSite.RegionChange::region).containsExactly("r1", "r0");
    }

    @Test
    @Slow
    void emptiedHubsThatMeetBeforeTheyHearASiteAlsoLearnWhatIsInDoubt() {
        emptyHubsOnceAcceptedBy("s0", "s1", "s2");
        List.of("east", "west").forEach(hub -> hubs.separate(hub, "s0", "s1", "s2"));
        restart(WEST, moved);
        List.of("east", "west").forEach(hub -> hubs.join(hub, "s0", "s1", "s2"));

        assertRegionStaysInDoubtAt(EAST);
    }

    @Test
    @Slow
    void emptiedHubsAnswerByRegionOnlyOnceAQuorumHasSaidWhatItHasAccepted() {
        emptyHubsOnceAcceptedBy("s0", "s1");
        List.of("east", "west").forEach(hub -> hubs.separate(hub, "s0", "s1"));
        hubs.run(30);
        long start = now() / SLIDE_MILLIS * SLIDE_MILLIS;
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.answer("labelled", start, null, now)))
                .isInstanceOf(AnswerReply.NotYet.class);
        assertThat(answer("count", start).missing()).containsExactly("s1");

        hubs.join("s1", "east", "west");

        assertRegionStaysInDoubtAt(EAST);
    }

    /** No voter's reply to the second phase arrives, and no later ballot reaches a voter. */
    private void emptyHubsOnceAcceptedBy(String... voters) {
        var isAccepting = new AtomicBoolean();
        hubs.world().network().addTap((_, _, bytes, _) -> {
            if (LostMotions.requestIn(bytes).orElse(null) instanceof VoteRequest.Accept
                    && !isAccepting.getAndSet(true)) {
                for (String site : List.of("s0", "s1", "s2")) {
                    if (List.of(voters).contains(site)) {
                        List.of("east", "west")
                                .forEach(hub -> hubs.world().network().cut(site, hub));
                    } else {
                        hubs.separate(site, "east", "west");
                    }
                }
            }
        });
        restart(EAST, moved);
        motions.lose(VoteRequest.Fence.class);
        hubs.world().hubs().forEach(SimulatedHub::kill);
        hubs.run(20);
        hubs.join("east", "s0", "s1", "s2");
        hubs.join("west", "s0", "s1", "s2");
        hubs.world().hubs().forEach(hub -> hub.replaceDisk(new SimulatedHubStore()));
        hubs.world().hubs().forEach(SimulatedHub::start);
    }

    /** Returns the start of the window in which that hub has named s1 as missing in every answer. */
    private long assertRegionStaysInDoubtAt(int hub) {
        long start = now() / SLIDE_MILLIS * SLIDE_MILLIS;
        var missing = new ArrayList<List<String>>();
        for (int second = 0; second < 30; second++) {
            hubs.run(1);
            if (hubs.machine(hub).serving().isPresent()
                    && hubs.call(hub, (it, now) -> it.answer("labelled", start, null, now))
                            instanceof AnswerReply.Found found) {
                missing.add(found.answer().missing());
            }
        }
        assertThat(missing).isNotEmpty().containsOnly(List.of("s1"));
        return start;
    }

    private Answer answer(String query, long start) {
        return ((AnswerReply.Found) hubs.<AnswerReply>call(EAST, (hub, now) -> hub.answer(query, start, null, now)))
                .answer();
    }

    /** Holds both hubs' finals against the count of a query that does not name the region. */
    private void assertFinals(String region, long firstStart, long endStart) {
        for (long start = firstStart; start < endStart; start += SLIDE_MILLIS) {
            long count = (Long) rowsOfFinal(EAST, "count", start).getFirst().getFirst();
            for (int hub : List.of(EAST, WEST)) {
                assertThat(rowsOfFinal(hub, "labelled", start))
                        .containsExactly(List.of(region, count, region.equals("r0") ? count : 0L));
                assertThat(rowsOfFinal(hub, "in-r1", start))
                        .filteredOn(row -> "s1".equals(row.getFirst()))
                        .isEqualTo(region.equals("r1") ? List.of(List.of("s1", count)) : List.of());
            }
        }
    }

    private List<List<Object>> rowsOfFinal(int hub, String query, long start) {
        return rowsOf(hubs.call(hub, (it, now) -> it.answer(query, start, null, now)));
    }

    private static List<List<Object>> rowsOf(AnswerReply lookup) {
        Answer answer = ((AnswerReply.Found) lookup).answer();
        assertThat(answer.isFinal()).as("%s is final", answer).isTrue();
        return answer.rows().page(0, 10).stream()
                .map(row -> row.values().stream()
                        .map(value -> ((Row.Exact) value).value())
                        .toList())
                .toList();
    }

    private void put(String name, String sql, OptionalLong since) {
        var request = new QueryRequest(name, sql, WINDOW_MILLIS, SLIDE_MILLIS, 5_000, false, since, "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }

    private void restart(int number, ClusterLayout file) {
        SimulatedHub hub = hubs.machine(number);
        hub.kill();
        hub.setFile(file);
        hub.start();
        hubs.run(12);
    }

    private List<FleetSite.RegionChange> changes() {
        return hubs.hub(EAST).fleet().site("s1").orElseThrow().regionChanges();
    }

    private long now() {
        return hubs.world().timeline().now();
    }
}
