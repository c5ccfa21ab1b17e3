package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import skycube.cube.SlabPlacement;
import skycube.cube.SpillFiles;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Endpoint;
import skycube.wire.GuardedEndpoint;

/**
 * Every few seconds a table finds no room to grow, at a site or at a hub, and each time in a part of the code that has not
 * failed yet. Both must go on.
 */
class NoRoomAnywhereTest {
    private static final List<QueryModel> QUESTIONS = List.of(
            QueryModel.by("domain", SelectedValue.HITS, SelectedValue.TOTAL_BYTES),
            QueryModel.by("domain", SelectedValue.TOTAL_BYTES, SelectedValue.P99)
                    .first(3, QueryModel.Order.DESC),
            QueryModel.by("domain path", SelectedValue.HITS).havingAtLeast(2));

    private static final int FROM_SECOND = 20;
    private static final int UNTIL_SECOND = 110;
    private static final int SECONDS_BETWEEN_REFUSALS = 3;
    /** So many of the nearest methods tell one part of the code from another. */
    private static final int CALLERS = 5;
    /** A new table's slabs, which are too small ever to be refused. */
    private static final long EMPTY_BYTES = 64;

    private final TwoHubs hubs = new TwoHubs(new GuardedNodes(), 2);
    private final List<SiteReceiptHistory> histories =
            List.of(hubs.producer(0).history(), hubs.producer(1).history());
    private final FleetJudge judge = new FleetJudge(hubs.world(), histories);
    private final Map<List<Integer>, FullyReadAnswer> latest = new HashMap<>();
    /** Each by the methods that had called for a table to grow. */
    private final Set<List<String>> refusals = new HashSet<>();

    private boolean isRefusalDue;

    @Test
    void everyAnswerIsTrueAndEveryWindowBecomesFinal() {
        for (int query = 0; query < QUESTIONS.size(); query++) {
            QueryRequest request = StandingQuery.of(QUESTIONS.get(query), 10).request("q" + query);
            hubs.call(EAST, (hub, now) -> hub.register(request, now));
        }
        hubs.producer(0).setFlood(8);
        var placement = new SlabPlacement(this::refuseIfDueAndNew);

        for (int second = FROM_SECOND; second < UNTIL_SECOND; second += SECONDS_BETWEEN_REFUSALS) {
            isRefusalDue = true;
            placement.during(() -> {
                hubs.run(SECONDS_BETWEEN_REFUSALS);
                return hubs;
            });
            checkAnswers(second / 10 * 10);
        }
        hubs.run(40);

        for (int second = FROM_SECOND; second < UNTIL_SECOND; second += 10) {
            assertThat(checkAnswers(second)).hasSize(2 * QUESTIONS.size()).allMatch(Answer::isFinal);
        }
        assertThat(refusals).hasSizeGreaterThan(15);
        for (String module : List.of("skycube.site.", "skycube.hub.")) {
            assertThat(refusals)
                    .as("refusals in " + module)
                    .anyMatch(callers -> callers.stream().anyMatch(caller -> caller.startsWith(module)));
        }
    }

    @Test
    void aHubGoesOnIfNoneOfItsTablesCanSpill() {
        var noRoom = new SlabPlacement(bytes -> {
            throw new SpillFiles.NoRoomException(bytes, new IOException("the disk is full"));
        });
        var cluster = new TwoHubs(new TestHooks() {
            private boolean isHubNext;

            @Override
            public HubDependencies hub(HubDependencies parts) {
                isHubNext = true;
                return parts;
            }

            @Override
            public Endpoint endpoint(Endpoint real) {
                boolean isHub = isHubNext;
                isHubNext = false;
                return isHub ? Tampering.around(Endpoint.class, real, "poll", (_, poll) -> noRoom.during(poll)) : real;
            }
        });
        cluster.put(EAST, "q", "SELECT domain, count(*) AS n FROM requests GROUP BY domain");
        cluster.producer(0).setFlood(200);

        cluster.run(20);

        assertThat(cluster.isFinal(EAST, "q", 20)).isTrue();
    }

    private @Nullable MemorySegment refuseIfDueAndNew(long bytes) {
        if (isRefusalDue && bytes > EMPTY_BYTES && refusals.add(callers())) {
            isRefusalDue = false;
            throw new SpillFiles.NoRoomException(bytes, new IOException("the disk is full"));
        }
        return null;
    }

    private static List<String> callers() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().matches("skycube\\.(site|hub|sql)\\..*"))
                        .limit(CALLERS)
                        .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                        .toList());
    }

    /** Holds the answers that the hubs have at once, for the windows from that second, against the records. */
    private List<Answer> checkAnswers(int second) {
        var answers = new ArrayList<Answer>();
        for (int hub : List.of(EAST, WEST)) {
            for (int query = 0; query < QUESTIONS.size(); query++) {
                if (hubs.machine(hub).serving().isPresent()
                        && hubs.read(hub, "q" + query, second) instanceof AnswerReply.Found(Answer answer)) {
                    FullyReadAnswer revision = new Oracle(QUESTIONS.get(query), histories, judge)
                            .check(answer, false, hubs.world().timeline().now());
                    if (latest.put(List.of(hub, query, second), revision) instanceof FullyReadAnswer earlier) {
                        revision.requireNoRegressFrom(earlier, judge.withdrawnSites(earlier, revision));
                    }
                    answers.add(answer);
                }
            }
        }
        return answers;
    }

    /** Runs all endpoints as real nodes do. A failure that would stop a node fails the test. */
    private static final class GuardedNodes implements TestHooks {
        @Override
        public Endpoint endpoint(Endpoint real) {
            return new GuardedEndpoint(real, (_, _) -> {});
        }
    }
}
