package skycube.lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.QueryDefinition;

/**
 * Replaces one query again and again by one of the scenario's own, at either hub: at random times, and just as each fault begins. One stream at
 * each hub reads it from its first window on, and every answer is held against the records.
 */
final class SimulatedQueryEditor {
    private static final String NAME = "edited";

    private final Simulation simulation;
    private final VirtualTimeScheduler timeline;
    private final SplittableRandom random;
    private final List<StandingQuery> versions;
    private final Map<String, QueryModel> questionsBySql = new HashMap<>();
    private final Map<SimulatedHub, Stream> streams = new HashMap<>();

    /** By the start of each window that has been shown final, the id of the definition that it had then. */
    private final Map<Long, Long> definitionsOfFinals = new HashMap<>();

    /** By the start of its first window, the newest generation that was acknowledged. */
    private final TreeMap<Long, Long> acknowledged = new TreeMap<>();

    private @Nullable QueryDefinition first;
    private boolean isPutting;

    SimulatedQueryEditor(Simulation simulation, Scenario scenario) {
        this.simulation = simulation;
        timeline = simulation.world().timeline();
        random = new SplittableRandom(scenario.seed() ^ NAME.hashCode());
        versions = scenario.queries();
        versions.forEach(version -> questionsBySql.put(version.question().sql(), version.question()));
        for (Fault fault : scenario.faults()) {
            int hub = fault.kind().part().isOfSite() ? random.nextInt(2) : fault.target() % 2;
            timeline.after(Math.max(0, fault.from() - random.nextInt(400) - timeline.now()), () -> edit(hub));
        }
        timeline.every(1_000, this::act);
    }

    /** Each stream has had finals without a gap, from the query's first window to the simulation's last. */
    Optional<Violation> unfinished() {
        for (SimulatedHub hub :
                first == null ? List.<SimulatedHub>of() : simulation.world().hubs()) {
            Optional<QueryHistory> known = hub.serving().flatMap(this::historyAt);
            if (known.isEmpty() && simulation.judge().hasNoSiteLeft()) {
                continue;
            }
            if (known.isEmpty() || !(streams.get(hub) instanceof Stream stream) || !stream.isOpen()) {
                return Optional.of(Promise.EDITS_LOSE_NOTHING.broken("%s has no stream of %s", hub.name(), NAME));
            }
            long covered = requireNonNull(first).windows().first();
            for (long start = covered; start <= simulation.horizon(); start += Span.SLICE_MILLIS) {
                QueryDefinition own = known.get().definitionAt(start);
                Span window = own.windows().window(start);
                boolean isOwed = own.windows().has(window);
                if (start > covered
                        || (isOwed
                                && !stream.finals.contains(start)
                                && !simulation.judge().mayBeForgotten(own.id(), questionOf(own), window))) {
                    return Optional.of(Promise.EDITS_LOSE_NOTHING.broken(
                            "%s has no final of %s for %s; its periods are %s",
                            hub.name(),
                            NAME,
                            VirtualTimeScheduler.format(start),
                            known.get().periods()));
                }
                covered = isOwed ? Math.max(covered, window.end()) : covered;
            }
        }
        return Optional.empty();
    }

    /** The windows that some hub's stream has not shown final, and that an operator may have to write a site off for. */
    List<Span> openWindows() {
        var open = new ArrayList<Span>();
        streams.forEach((_, stream) -> historyAt(stream.serving)
                .ifPresent(history -> history.periods()
                        .forEach(period -> period.definition()
                                .windows()
                                .begunBy(Math.min(simulation.horizon(), period.until() - 1))
                                .filter(window -> !stream.finals.contains(window.start())
                                        && !simulation
                                                .judge()
                                                .mayBeForgotten(
                                                        period.definition().id(),
                                                        questionOf(period.definition()),
                                                        window))
                                .forEach(open::add))));
        return open;
    }

    private void act() {
        if (first == null && !isPutting) {
            edit(0);
        } else if (random.nextInt(15) == 0 && timeline.now() < simulation.horizon() - 15_000) {
            int hub = random.nextInt(3);
            edit(hub % 2);
            if (hub == 2) {
                edit(1);
            }
        }
        for (SimulatedHub hub : simulation.world().hubs()) {
            if (!(streams.get(hub) instanceof Stream stream && stream.isOpen())) {
                hub.serving().filter(it -> historyAt(it).isPresent()).ifPresent(it -> follow(hub, it));
            }
        }
    }

    private void follow(SimulatedHub hub, Hub serving) {
        var stream = new Stream(hub, serving);
        if (serving.follow(NAME, OptionalLong.of(0), null, stream, hub.machine().now())) {
            streams.put(hub, stream);
        }
    }

    /** A hub that does not know the query would add a second one. */
    private void edit(int number) {
        SimulatedHub hub = simulation.world().hubs().get(number);
        StandingQuery version = versions.get(random.nextInt(versions.size()));
        long slide = random.nextBoolean() ? version.slideMillis() : 5_000L * random.nextInt(1, 4);
        var request = new QueryRequest(
                NAME,
                version.question().sql(),
                slide * Math.min(16, version.windowMillis() / version.slideMillis()),
                slide,
                version.refreshMillis(),
                version.bounded(),
                OptionalLong.empty(),
                "simulator");
        hub.serving()
                .filter(it -> first == null
                        ? number == 0 && !isPutting
                        : historyAt(it).isPresent())
                .ifPresent(it -> {
                    isPutting = true;
                    simulation.whenDone(
                            it.register(
                                    request, () -> {}, _ -> true, hub.machine().now()),
                            reply -> {
                                isPutting = false;
                                if (reply instanceof RegistrationResult.Registered(var query, var _)) {
                                    first = first == null
                                            ? it.historyOf(query.definition()).first()
                                            : first;
                                    acknowledged.merge(
                                            query.definition().windows().first(),
                                            QueryHistory.generationOf(query.definition()),
                                            Math::max);
                                }
                            });
                });
    }

    private Optional<QueryHistory> historyAt(Hub hub) {
        return hub.definition(NAME)
                .filter(query -> first != null && query.queryId() == first.id())
                .map(hub::historyOf);
    }

    private QueryModel questionOf(QueryDefinition definition) {
        return requireNonNull(questionsBySql.get(definition.sql()));
    }

    private void checkFinal(QueryDefinition own, FullyReadAnswer answer, SimulatedHub hub) {
        long start = answer.answer().window().start();
        long newest = acknowledged.headMap(start, true).values().stream().reduce(0L, Math::max);
        Promise.EDITS_LOSE_NOTHING.require(
                definitionsOfFinals.computeIfAbsent(start, _ -> own.id()) == own.id()
                        && QueryHistory.generationOf(own) >= newest,
                "the final of %s from %s has had two definitions, or an earlier one than was acknowledged",
                NAME,
                VirtualTimeScheduler.format(start));
        simulation
                .judge()
                .onFinal(
                        own.id(),
                        questionOf(own),
                        answer,
                        simulation.world().hubs().indexOf(hub));
    }

    private final class Stream implements AnswerFollower {
        final Set<Long> finals = new HashSet<>();
        private final SimulatedHub hub;
        private final Hub serving;
        private final int life;
        private boolean hasEnded;

        Stream(SimulatedHub hub, Hub serving) {
            this.hub = hub;
            this.serving = serving;
            life = hub.machine().life();
        }

        @Override
        public void onAnswer(Answer answer) {
            QueryDefinition own =
                    serving.definitionAt(NAME, answer.window().start()).orElseThrow();
            timeline.after(0, () -> {
                var oracle = new Oracle(questionOf(own), simulation.histories(), simulation.judge());
                FullyReadAnswer checked = oracle.check(answer, false, timeline.now());
                if (answer.isFinal()) {
                    checkFinal(own, checked, hub);
                    finals.add(answer.window().start());
                }
            });
        }

        @Override
        public void onEnd() {
            hasEnded = true;
        }

        @Override
        public void onDisconnect() {
            hasEnded = true;
        }

        @Override
        public boolean isOpen() {
            return !hasEnded && life == hub.machine().life();
        }
    }
}
