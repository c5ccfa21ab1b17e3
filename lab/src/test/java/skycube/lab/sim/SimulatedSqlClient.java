package skycube.lab.sim;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import skycube.app.alerts.HubAnswerFeed;
import skycube.cube.Span;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.SharedCapacity;
import skycube.hub.Hub;
import skycube.hub.alerts.AnswerFeed;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;
import skycube.outer.LookupTable;
import skycube.outer.Lookups;
import skycube.outer.OneTimeQuestion;
import skycube.outer.OneTimeSqlRunner;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.cut.TableCatalog;
import skycube.outer.hub.AnswersTable;
import skycube.outer.hub.HubPartSource;
import skycube.outer.hub.HubThreadCaller;
import skycube.outer.hub.QueryDependencies;
import skycube.outer.hub.ReaderFinalsMaker;
import skycube.outer.hub.StandingAnswerService;
import skycube.wire.QueryDefinition;

/**
 * The real SQL above a simulated hub, with real DuckDB children. Whenever that would wait for the hub, this runs the simulation instead.
 * So an event may only begin a stream, whose thread takes turns with the simulation. It is of no use once the hub has restarted.
 */
final class SimulatedSqlClient implements HubThreadCaller {
    /** Its children end with the JVM. */
    private static final DuckDbPool POOL = new DuckDbPool(DuckDbPool.Limits.of(4));

    private static final long PATIENCE_MILLIS = 20_000;
    private static final long STEP_MILLIS = 10;

    private final World world;
    private final SimulatedHub machine;
    private final Hub hub;
    private final SimulatedThreads threads;
    private final Lookups lookups = new Lookups(() -> ask((it, _) -> it.lookups()));
    private final StandingAnswerService standing;
    private long calls;

    SimulatedSqlClient(World world, int number) {

        this.world = world;
        threads = new SimulatedThreads(world.timeline());
        machine = world.hubs().get(number);
        hub = machine.serving().orElseThrow();
        standing = new StandingAnswerService(hub::schema, this, lookups, POOL, POOL, hub.derivedFinals(), 16 << 20);
    }

    StandingAnswerService standing() {
        return standing;
    }

    /** Makes the finals of queries over answers unread, as a hub's process does. */
    SimulatedSqlClient makingFinals() {
        ReaderFinalsMaker.start(this, standing, hub::histories);
        return this;
    }

    AnswerFeed feed() {
        return new HubAnswerFeed(hub, standing);
    }

    boolean isServing() {
        return machine.serving().filter(it -> it == hub).isPresent();
    }

    /** Gives the reader a stream's answers for the window with that start. The follower is open until the final, or until the hub ends the stream. */
    AnswerFollower followUntilFinal(String name, long start, Consumer<Answer> reader) {
        int life = machine.machine().life();
        var follower = new AnswerFollower() {
            private boolean isOpen = true;

            @Override
            public void onAnswer(Answer answer) {
                if (answer.window().start() == start) {
                    isOpen = !answer.isFinal();
                    reader.accept(answer);
                }
            }

            @Override
            public void onEnd() {
                isOpen = false;
            }

            @Override
            public void onDisconnect() {
                onEnd();
            }

            @Override
            public boolean isOpen() {
                return isOpen && machine.machine().life() == life;
            }
        };
        if (!ask((it, now) -> standing.follow(it, name, OptionalLong.of(start), null, follower, now))) {
            follower.onEnd();
        }
        return follower;
    }

    RegistrationResult put(String name, String sql, long windowMillis, OptionalLong since) throws InterruptedException {
        return putAll(List.of(new QueryRequest(name, sql, windowMillis, windowMillis, 5_000, false, since, "test")))
                .getFirst();
    }

    List<RegistrationResult> putAll(List<QueryRequest> uncut) throws InterruptedException {
        var requests = new ArrayList<QueryRequest>();
        for (QueryRequest request : uncut) {
            requests.add(request.withCut(
                    standing.prepare(request.sql(), ReaderScope.EVERYTHING).stored()));
        }
        return await(
                0,
                (it, now) -> HubThreadCaller.all(requests.stream()
                        .map(request -> it.register(request, now))
                        .toList()));
    }

    RegistrationResult replace(QueryRequest uncut) throws InterruptedException {
        QueryRequest request = uncut.withCut(
                standing.prepare(uncut.sql(), ReaderScope.EVERYTHING).stored());
        return await(0, (it, now) -> it.register(request, () -> {}, _ -> true, now));
    }

    /** As the API does, with the checks of queries that read answers. */
    RegistrationResult register(QueryRequest uncut, boolean replaces) throws InterruptedException {
        QueryRequest request = uncut.withCut(standing.prepare(
                        uncut.sql(), ReaderScope.EVERYTHING, uncut.options().isShared())
                .stored());
        return new QueryDependencies(this, standing).register(request, _ -> {}, _ -> replaces);
    }

    /** Returns a list to which the stream's answers are added. */
    List<Answer> follow(String name) {
        return follow(name, true);
    }

    /** @param needsEveryPosition it is false for a rule */
    List<Answer> follow(String name, boolean needsEveryPosition) {
        var answers = new ArrayList<Answer>();
        var follower = new AnswerFollower() {
            @Override
            public boolean needsEveryPosition() {
                return needsEveryPosition;
            }

            @Override
            public void onAnswer(Answer answer) {
                answers.add(answer);
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return isServing();
            }
        };
        ask((it, now) -> standing.follow(it, name, OptionalLong.empty(), null, follower, now));
        return answers;
    }

    /** How often it has called the hub. */
    long calls() {
        return calls;
    }

    LookupChangeResult putLookup(String name, String csv) {
        byte[] content = LookupTable.encode(csv.getBytes(StandardCharsets.UTF_8));
        return await(0, (it, now) -> it.putLookup(name, content, "test", 10_000, now));
    }

    /** @param after a revision, or null */
    Answer read(String name, long start, String after) throws InterruptedException {
        QueryDefinition query = hub.definitionAt(name, start)
                .orElseThrow(() -> new UnansweredException(UnansweredException.Reason.NOT_FOUND, name));
        return standing.answer(_ -> query, start, after);
    }

    Answer askOnce(String sql, Span span) throws InterruptedException {
        return askOnce(sql, span, ReaderScope.EVERYTHING);
    }

    Answer askOnce(String sql, Span span, ReaderScope scope) throws InterruptedException {
        return askOnce(sql, span, AnswersTable.catalog(this, standing, scope).or(lookups.catalog()));
    }

    Answer askOnce(String sql, Span span, TableCatalog tables) throws InterruptedException {
        return askOnce(new OneTimeQuestion(sql, span, PATIENCE_MILLIS), tables, () -> false);
    }

    Answer askOnce(OneTimeQuestion question, BooleanSupplier isAbandoned) throws InterruptedException {
        return askOnce(
                question,
                AnswersTable.catalog(this, standing, ReaderScope.EVERYTHING).or(lookups.catalog()),
                isAbandoned);
    }

    private Answer askOnce(OneTimeQuestion question, TableCatalog tables, BooleanSupplier isAbandoned)
            throws InterruptedException {
        return new OneTimeSqlRunner(hub.schema(), POOL, new HubPartSource(this), tables)
                .answer(question, isAbandoned)
                .answer();
    }

    @Override
    public <T> T await(long expectedMillis, Call<CompletableFuture<T>> call) {
        calls++;
        CompletableFuture<T> reply = isServing()
                ? threads.onSimulationThread(
                        () -> call.put(hub, machine.machine().now()))
                : new CompletableFuture<>();
        for (long waited = 0; !reply.isDone(); waited += STEP_MILLIS) {
            if (waited > expectedMillis + PATIENCE_MILLIS || !isServing()) {
                throw new UnansweredException(UnansweredException.Reason.NOT_YET, "the hub does not answer");
            }
            pause(STEP_MILLIS);
        }
        if (reply.isCompletedExceptionally() && reply.exceptionNow() instanceof RuntimeException refusal) {
            throw refusal;
        }
        return reply.join();
    }

    @Override
    public long wallMillis() {
        return world.timeline().now();
    }

    @Override
    public void pause(long millis) {
        threads.pause(millis);
    }

    @Override
    public boolean awaitPlace(SharedCapacity places, String owner, long millis) {
        boolean isTaken = places.tryTake(owner, 1);
        if (!isTaken) {
            pause(millis);
        }
        return isTaken;
    }

    @Override
    public void start(Runnable task) {
        threads.start(task);
    }
}
