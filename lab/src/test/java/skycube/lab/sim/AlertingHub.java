package skycube.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import skycube.app.alerts.HubAnswerFeed;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.alerts.Alerting;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.alerts.AnswerFeed;
import skycube.hub.alerts.RuleAlerts;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.HubStatus;
import skycube.hub.model.JudgedWindows;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.SiteShares;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.wire.Fleet;
import skycube.wire.OverdueProducers;
import skycube.wire.QueryDefinition;

/** Runs the real {@link Alerting} beside a simulated hub, on its disk and its clock. It dies and pauses with the hub. */
final class AlertingHub {
    /** Is told all that goes into the alerts, and all that comes out. */
    interface Witness {
        default void onStart(boolean hasWholeDisk) {}

        void onOffered(String rule, Answer answer);

        /** A rule reads the answer's rows. It skips revisions that later ones have overtaken. */
        default void onRead(String rule, Answer answer) {}

        /** Comes after each step of a rule. */
        default void onAlerts(List<RuleAlerts> rules) {}

        void onDelivered(AlertmanagerNotice notice);
    }

    private static final long TURN_MILLIS = 200;

    private final SimulatedHub machine;
    private final VirtualTimeScheduler timeline;
    private final SplittableRandom random;
    private final Function<Hub, AnswerFeed> feed;
    private final Witness witness;
    private final BooleanSupplier isAlertmanagerUp;
    private Alerting alerting;
    private int life = -1;
    private int disksLost;
    private boolean areWorkersHeld;

    AlertingHub(World world, SimulatedHub machine, Witness witness, BooleanSupplier isAlertmanagerUp) {
        this(world, machine, HubAnswerFeed::new, witness, isAlertmanagerUp);
    }

    AlertingHub(
            World world,
            SimulatedHub machine,
            Function<Hub, AnswerFeed> feed,
            Witness witness,
            BooleanSupplier isAlertmanagerUp) {
        this.feed = feed;
        this.machine = machine;
        this.witness = witness;
        this.isAlertmanagerUp = isAlertmanagerUp;
        timeline = world.timeline();
        random = world.random();
        timeline.every(TURN_MILLIS, this::takeTurn);
    }

    List<RuleAlerts> alerts() {
        return life == machine.machine().life() ? alerting.current() : List.of();
    }

    /** The rules judge nothing, as on starved cores, while the hub goes on. */
    void holdWorkers() {
        areWorkersHeld = true;
    }

    void releaseWorkers() {
        areWorkersHeld = false;
    }

    private void takeTurn() {
        if (life != machine.machine().life()) {
            machine.serving().ifPresent(this::start);
        }
        if (life == machine.machine().life() && machine.machine().isRunning()) {
            alerting.poll(machine.machine().now());
            List<AlertmanagerNotice> batch =
                    alerting.outbox().next(0, machine.machine().now());
            if (isAlertmanagerUp.getAsBoolean()) {
                batch.forEach(witness::onDelivered);
                alerting.outbox().onDelivered(0);
            } else {
                alerting.outbox().onFailed(0);
            }
        }
    }

    private void start(Hub hub) {
        life = machine.machine().life();
        witness.onStart(disksLost == machine.disksLost());
        disksLost = machine.disksLost();
        var workers = new Alerting.Workers(this::runSoon, this::runSoon, this::runSoon);
        alerting = new Alerting(
                new WitnessedFeed(feed.apply(hub)), machine.disk(), workers, 1, 64 << 20, machine.machine()::now);
    }

    private void runSoon(Runnable task) {
        int postedIn = life;
        timeline.after(1 + random.nextInt(50), () -> {
            if (postedIn == machine.machine().life()
                    && (areWorkersHeld || !machine.machine().isRunning())) {
                runSoon(task);
            } else if (postedIn == machine.machine().life()) {
                task.run();
                witness.onAlerts(alerting.current());
            }
        });
    }

    private static Answer withRows(Answer answer, Rows rows) {
        return new Answer(
                answer.window(),
                answer.revision(),
                answer.isFinal(),
                answer.exact(),
                answer.sites(),
                answer.missing(),
                answer.writtenOff(),
                answer.columns(),
                rows,
                answer.unlisted(),
                answer.rollupColumns(),
                answer.rollups(),
                answer.missingBecause(),
                answer.sitesWithoutRecords(),
                List.of());
    }

    private record WitnessedRows(Rows real, Runnable onRead) implements Rows {
        @Override
        public int count() {
            return real.count();
        }

        @Override
        public long memoryBytes() {
            return real.memoryBytes();
        }

        @Override
        public List<Row> page(int offset, int limit) {
            if (offset == 0) {
                onRead.run();
            }
            return real.page(offset, limit);
        }
    }

    private final class WitnessedFeed implements AnswerFeed {
        private final AnswerFeed real;

        WitnessedFeed(AnswerFeed real) {
            this.real = real;
        }

        @Override
        public FailureBoundary failures() {
            return real.failures();
        }

        @Override
        public void setPresentSince(long time) {
            real.setPresentSince(time);
        }

        @Override
        public void setJudged(Map<Long, JudgedWindows> byRule) {
            real.setJudged(byRule);
        }

        @Override
        public Map<Long, JudgedWindows> takeTwinJudged() {
            return real.takeTwinJudged();
        }

        @Override
        public long twinPresentSince() {
            return real.twinPresentSince();
        }

        @Override
        public long twinHeardAt() {
            return real.twinHeardAt();
        }

        @Override
        public boolean isServing(Now now) {
            return real.isServing(now);
        }

        @Override
        public HubStatus status(Now now) {
            return real.status(now);
        }

        @Override
        public Fleet fleet() {
            return real.fleet();
        }

        @Override
        public Map<String, OverdueProducers> overdueProducers() {
            return real.overdueProducers();
        }

        @Override
        public SiteShares shares() {
            return real.shares();
        }

        @Override
        public long time(Now now) {
            return real.time(now);
        }

        @Override
        public SortedMap<String, QueryDefinition> queries() {
            return real.queries();
        }

        @Override
        public QueryHistory historyOf(QueryDefinition query) {
            return real.historyOf(query);
        }

        @Override
        public Optional<String> failureOf(String name, Now now) {
            return real.failureOf(name, now);
        }

        @Override
        public CompletableFuture<Answer> ask(QueryDefinition query, Span window, Now now) {
            return real.ask(query, window, now);
        }

        @Override
        public boolean readsLaterUpperLimit(QueryDefinition query) {
            return real.readsLaterUpperLimit(query);
        }

        @Override
        public Shape shapeOf(QueryDefinition query) {
            return real.shapeOf(query);
        }

        @Override
        public OptionalLong ownFinalsFrom(QueryDefinition query) {
            return real.ownFinalsFrom(query);
        }

        @Override
        public boolean follow(String name, OptionalLong from, AnswerFollower follower, Now now) {
            return real.follow(
                    name,
                    from,
                    new AnswerFollower() {
                        @Override
                        public void onAnswer(Answer answer) {
                            // The witness throws, which it must not do inside the hub.
                            timeline.after(0, () -> witness.onOffered(name, answer));
                            follower.onAnswer(withRows(
                                    answer, new WitnessedRows(answer.rows(), () -> witness.onRead(name, answer))));
                        }

                        @Override
                        public boolean needsEveryPosition() {
                            return follower.needsEveryPosition();
                        }

                        @Override
                        public void onSettled(long before) {
                            follower.onSettled(before);
                        }

                        @Override
                        public void onCopied(Span window) {
                            follower.onCopied(window);
                        }

                        @Override
                        public void onEnd() {
                            follower.onEnd();
                        }

                        @Override
                        public void onDisconnect() {
                            follower.onDisconnect();
                        }

                        @Override
                        public boolean isOpen() {
                            return follower.isOpen();
                        }
                    },
                    now);
        }
    }
}
