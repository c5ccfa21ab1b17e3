package skycube.lab.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.sql.Plan;
import skycube.sql.Row;

/**
 * Reads one hub from other threads while it works, as its HTTP server does: some peek at answers, and others page through
 * what streams deliver. Each answer must be synced when it can first be read, and then goes to the simulator's judges.
 */
final class ConcurrentReaders {
    private static final long ROUND_MILLIS = 50;
    private static final int THREADS_FOR_AN_ANSWER = 2;
    private static final int PAGE_ROWS = 50;
    private static final long PEEKED_MILLIS = 30_000;

    private record Query(AcknowledgedQuery standing, Plan plan) {}

    /** One life of the hub, as the simulation's thread has last seen it. */
    private record Target(Hub hub, SimulatedHubStore disk, Now now, List<Query> queries) {}

    private record Read(Query query, Answer answer, List<Row> rows) {}

    private record Revision(SimulatedHubStore disk, String query, Span window, String revision) {}

    private final Simulation simulation;
    private final int number;
    private final SimulatedHub machine;
    private final Executor threads;
    private final Map<String, Query> queries = new HashMap<>();
    private final Set<String> followed = new HashSet<>();
    private final Set<Revision> seen = ConcurrentHashMap.newKeySet();
    private final Queue<Read> unjudged = new ConcurrentLinkedQueue<>();
    private volatile Target target;
    private long judged;

    ConcurrentReaders(Simulation simulation, int number, Executor threads) {
        this.simulation = simulation;
        this.number = number;
        this.machine = simulation.world().hubs().get(number);
        this.threads = threads;
        simulation.world().timeline().every(ROUND_MILLIS, this::beginRound);
    }

    long answersJudged() {
        return judged;
    }

    /** Any thread may call it. Just before a sync, it finds an answer that was shown too early without any luck. */
    void peekAtAll() {
        if (target instanceof Target at) {
            for (Query query : at.queries()) {
                long slide = query.standing().query().slideMillis();
                long newest = at.now().wall() - at.now().wall() % slide;
                for (long start = newest; start >= newest - PEEKED_MILLIS; start -= slide) {
                    at.hub()
                            .peek(query.standing().definition().name(), start, at.now())
                            .ifPresent(answer -> onShown(at, query, answer));
                }
            }
        }
    }

    private void beginRound() {
        for (Read read = unjudged.poll(); read != null; read = unjudged.poll()) {
            judge(read);
        }
        simulation
                .standingQueries()
                .forEach(standing -> queries.computeIfAbsent(
                        standing.definition().name(),
                        _ -> new Query(
                                standing,
                                Plan.compile(
                                        Schema.CDN, standing.query().question().sql()))));
        machine.serving().ifPresent(hub -> {
            if (target == null || target.hub() != hub) {
                followed.clear();
            }
            target = new Target(hub, machine.disk(), machine.machine().now(), List.copyOf(queries.values()));
            target.queries().forEach(query -> follow(target, query));
            threads.execute(this::peekAtAll);
        });
    }

    private void follow(Target at, Query query) {
        String name = query.standing().definition().name();
        var follower = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                onShown(at, query, answer);
            }

            @Override
            public void onEnd() {
                followed.remove(name);
            }

            @Override
            public boolean isOpen() {
                return true;
            }
        };
        if (!followed.contains(name) && at.hub().follow(name, OptionalLong.empty(), null, follower, at.now())) {
            followed.add(name);
        }
    }

    private void onShown(Target at, Query query, Answer answer) {
        String name = query.standing().definition().name();
        if (seen.add(new Revision(at.disk(), name, answer.window(), answer.revision()))) {
            SyncedDiskJudge.check(at.disk(), query.plan(), answer);
            for (int thread = 0; thread < THREADS_FOR_AN_ANSWER; thread++) {
                threads.execute(() -> unjudged.add(new Read(query, answer, readPages(answer))));
            }
        }
    }

    private static List<Row> readPages(Answer answer) {
        return IntStream.range(0, Math.ceilDiv(answer.rows().count(), PAGE_ROWS))
                .mapToObj(page -> answer.rows().page(page * PAGE_ROWS, PAGE_ROWS))
                .flatMap(List::stream)
                .toList();
    }

    private void judge(Read read) {
        Promise.ANSWERS_ARE_WELL_FORMED.require(
                read.rows().equals(readPages(read.answer())), "another thread has read other rows");
        read.query().standing().check(read.answer(), number, null);
        judged++;
    }
}
