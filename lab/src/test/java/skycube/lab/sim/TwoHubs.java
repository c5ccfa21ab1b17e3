package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.HubStatus;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Refounding;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedCatalogSigner;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.wire.ClusterLayout;
import skycube.wire.Replacement.Stage;

/** A simulated cluster with light traffic, whose hubs a test calls step by step. */
final class TwoHubs {
    static final int EAST = 0;
    static final int WEST = 1;
    static final String COUNT = "SELECT count(*) AS n FROM requests";

    private final World world;
    private final List<Producer> producers;
    private int refoundings;

    TwoHubs(TestHooks seams) {
        this(seams, 3);
    }

    TwoHubs(TestHooks seams, int sites) {
        this(seams, sites, new TrafficSettings(2, 3, 0, false, 45));
    }

    TwoHubs(TestHooks seams, int sites, TrafficSettings load) {
        ClusterLayout layout = new Scenario(0, sites, load, 64 << 20, List.of(), List.of(), List.of()).layout();
        world = new World(layout, 64 << 20, new SplittableRandom(1), seams);
        producers = world.sites().stream()
                .map(site -> new Producer(world, site, load))
                .toList();
        run(15);
    }

    /** A cluster with one query, which is named "all" and is {@link #COUNT}. */
    static TwoHubs countingAll() {
        return countingAll(3);
    }

    static TwoHubs countingAll(int sites) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, sites);
        hubs.put(EAST, "all", COUNT);
        return hubs;
    }

    Producer producer(int site) {
        return producers.get(site);
    }

    World world() {
        return world;
    }

    SimulatedHub machine(int hub) {
        return world.hubs().get(hub);
    }

    Hub hub(int hub) {
        return machine(hub).serving().orElseThrow();
    }

    void run(int seconds) {
        world.timeline().runFor(1_000L * seconds);
    }

    /** The time at that second of the run. */
    static long at(int second) {
        return VirtualTimeScheduler.EPOCH + 1_000L * second;
    }

    void runUntil(int second) {
        world.timeline().runFor(Math.max(0, at(second) - world.timeline().now()));
    }

    void awaitServing(int hub) {
        runWhile(() -> machine(hub).serving().isEmpty());
    }

    /** Runs in small steps, for a minute at most. */
    void runWhile(BooleanSupplier condition) {
        for (int step = 0; step < 6_000 && condition.getAsBoolean(); step++) {
            world.timeline().runFor(10);
        }
    }

    /** Starts the hub again on that disk, which it cannot know to be current. */
    void restartOn(int hub, SimulatedHubStore disk) {
        machine(hub).kill();
        machine(hub).replaceDisk(disk);
        machine(hub).start();
    }

    /** Starts the hub again on its own disk, without the hint that proves that disk to be current. */
    void reboot(int hub) {
        machine(hub).kill();
        machine(hub).reboot();
        machine(hub).start();
    }

    /** Restarts the hub with a topology that leaves out the other. */
    void askToRemoveOtherAt(int hub) {
        machine(hub).kill();
        machine(hub)
                .setFile(TopologyEdits.withHubs(
                        machine(hub).file(), List.of(machine(hub).name())));
        machine(hub).start();
    }

    /** Restarts east with that retention in its topology, and sees the other hub take it. */
    void keepFinalsFor(Duration retention) {
        machine(EAST).keepFinalsFor(retention);
        machine(EAST).kill();
        machine(EAST).start();
        run(20);
        assertThat(hub(WEST).fleet().finalsMillis()).isEqualTo(retention.toMillis());
    }

    /** Refounds the cluster without those sites and hubs, from that second on. They keep the old secrets, and all others restart. */
    void refound(int from, String... lost) {
        var givenUp = new TreeMap<String, Long>();
        List.of(lost).forEach(name -> givenUp.put(name, at(from)));
        world.network().beginCluster(++refoundings);
        for (SimulatedHub hub : world.hubs()) {
            if (!givenUp.containsKey(hub.name())) {
                hub.kill();
                hub.setKeys(SimulatedCatalogSigner.after(refoundings));
                hub.setRefounding(new Refounding(givenUp));
                world.network().giveNewestSecrets(hub.name());
                hub.start();
            }
        }
        for (SimulatedSite site : world.sites()) {
            if (!givenUp.containsKey(site.layout().name())) {
                world.network().giveNewestSecrets(site.layout().name());
                site.nodes().forEach(SimulatedNode::kill);
                site.nodes().forEach(SimulatedNode::start);
            }
        }
    }

    void setAllClocksOff(long millis) {
        world.hubs().forEach(hub -> hub.machine().setClockOff(millis));
        world.sites()
                .forEach(site -> site.nodes().forEach(node -> node.machine().setClockOff(millis)));
    }

    void stopSite(int site) {
        world.sites().get(site).nodes().forEach(SimulatedNode::kill);
    }

    /** Stops the site for a second, and starts it on that log in place of its own. */
    void restartSiteOn(int number, SimulatedLog log) {
        SimulatedSite site = world.sites().get(number);
        stopSite(number);
        producer(number).onLogReplaced();
        producer(number).history().onRestore(log);
        site.replaceLog(log);
        run(1);
        site.nodes().forEach(SimulatedNode::start);
    }

    HubStatus status(int hub) {
        return hub(hub).status(machine(hub).machine().now());
    }

    /** Reads the window that starts at that second. */
    AnswerReply read(int hub, String query, int second) {
        return call(hub, (it, now) -> it.answer(query, at(second), null, now));
    }

    Answer answer(int hub, String query, int second) {
        return ((AnswerReply.Found) read(hub, query, second)).answer();
    }

    /** False also if the hub gives no answer. */
    boolean isFinal(int hub, String query, int second) {
        return read(hub, query, second) instanceof AnswerReply.Found(Answer answer) && answer.isFinal();
    }

    /** Gives the query a reader at that hub, so that the sites report it in full and at its refresh. */
    void keepWatched(int hub, String query) {
        follow(hub, query, OptionalLong.empty(), _ -> {});
    }

    /** Returns a list to which the stream's answers are added. */
    List<Answer> follow(int hub, String query, OptionalLong from) {
        var answers = new ArrayList<Answer>();
        follow(hub, query, from, answers::add);
        return answers;
    }

    void follow(int hub, String query, OptionalLong from, Consumer<Answer> reader) {
        var follower = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                reader.accept(answer);
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return true;
            }
        };
        hub(hub).follow(query, from, null, follower, machine(hub).machine().now());
    }

    /** Cuts both ways between the one node and each of the others. */
    void separate(String one, String... others) {
        for (String other : others) {
            world.network().cut(one, other);
            world.network().cut(other, one);
        }
    }

    void join(String one, String... others) {
        for (String other : others) {
            world.network().mend(one, other);
            world.network().mend(other, one);
        }
    }

    /** Runs until the call is answered, or for a minute; null means that it was not. */
    <T> T call(int hub, BiFunction<Hub, Now, CompletableFuture<T>> call) {
        CompletableFuture<T> reply = call.apply(hub(hub), machine(hub).machine().now());
        for (int tenths = 0; tenths < 600 && !reply.isDone(); tenths++) {
            world.timeline().runFor(100);
        }
        return reply.getNow(null);
    }

    RegistrationResult put(int hub, String name, String sql) {
        var request = new QueryRequest(name, sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        return call(hub, (it, now) -> it.register(request, now));
    }

    /** Adds a query under each name at east, all at once, and then deletes them all. */
    void putAndDelete(List<String> names) {
        call(
                EAST,
                (hub, now) -> allOf(names.stream()
                        .map(name ->
                                new QueryRequest(name, COUNT, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test"))
                        .map(request -> hub.register(request, now))));
        call(
                EAST,
                (hub, now) -> allOf(names.stream()
                        .map(name -> hub.delete(
                                name,
                                OptionalLong.of(
                                        hub.definition(name).orElseThrow().id()),
                                now))));
    }

    private static CompletableFuture<Void> allOf(Stream<CompletableFuture<?>> replies) {
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
    }

    /** Deletes that query at east, and cuts east's links to west and to those sites just before the deletion would cross them. */
    void interruptDeletion(String name, String... sites) {
        var id = OptionalLong.of(hub(EAST).definition(name).orElseThrow().id());
        var isCut = new AtomicBoolean();
        world.network().addTap((_, _, _, _) -> {
            if (!isCut.get() && hub(EAST).definition(name).isEmpty()) {
                isCut.set(true);
                cut(EAST, "west");
                cut(EAST, sites);
            }
        });

        DeletionResult reply = call(EAST, (hub, now) -> hub.delete(name, id, now));

        assertThat(reply).isEqualTo(DeletionResult.UNCONFIRMED);
        assertThat(hub(EAST).definition(name)).isEmpty();
        assertThat(hub(WEST).definition(name)).isPresent();
    }

    /** Cuts the hub off just before its first replacement at that stage would leave it. */
    void cutOffOnceItHas(int hub, Stage stage) {
        var isCut = new AtomicBoolean();
        world.network().addTap((_, _, _, _) -> {
            if (!isCut.get()
                    && hub(hub).histories().all().stream()
                            .anyMatch(query -> query.entries().getLast().isAt(stage))) {
                isCut.set(true);
                cutOff(hub);
            }
        });
    }

    void cutOff(int hub) {
        cut(hub, othersThan(hub));
    }

    void cut(int hub, String... others) {
        separate(machine(hub).name(), others);
    }

    void reconnect(int hub) {
        join(machine(hub).name(), othersThan(hub));
        run(30);
    }

    private String[] othersThan(int hub) {
        return Stream.concat(
                        Stream.of(machine(1 - hub).name()),
                        world.layout().sites().stream().map(ClusterLayout.Site::name))
                .toArray(String[]::new);
    }
}
