package skycube.lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;

/** Reads one query at one hub, by stream or by polling, and has every revision checked. */
final class CheckingAnswerReader {
    /** Windows that ended longer ago are looked at every so many turns only, which keeps long outages cheap. */
    private static final long RECENT_MILLIS = 60_000;

    private static final int TURNS_BETWEEN_OLD = 20;

    private final AcknowledgedQuery watched;
    private final int number;
    private final SimulatedHub hub;
    private final AnswerDeadlineCheck deadlines;
    private final Map<Span, FullyReadAnswer> latest = new HashMap<>();
    private final Set<Span> asked = new HashSet<>();
    /** The windows seen final in this life of the hub. */
    private final Set<Span> confirmed = new HashSet<>();

    /** The windows for which this life of the hub has given any answer. */
    private final Set<Span> answered = new HashSet<>();

    private final ReaderVisits visits;

    /** The windows for which the present visit has had an answer. */
    private final Set<Span> answeredInVisit = new HashSet<>();

    private int disksLost;
    /** The hub's life in which {@link #asked} and {@link #following} hold. */
    private int life = -1;

    private boolean following;
    private boolean stopped;
    private int turn;

    CheckingAnswerReader(AcknowledgedQuery watched, int number) {
        this.watched = watched;
        this.number = number;
        this.hub = watched.simulation().world().hubs().get(number);
        this.visits = new ReaderVisits(watched, number);
        this.deadlines = new AnswerDeadlineCheck(watched, number, visits);
    }

    boolean isPresent() {
        return visits.isPresent();
    }

    void stop() {
        stopped = true;
    }

    Stream<Span> openWindows() {
        return watched.windows().filter(this::isOwed);
    }

    Optional<Violation> unfinished() {
        return openWindows()
                .findFirst()
                .map(window -> Promise.BACKFILL_ENDS.broken(
                        "%s is not final: %s; %s",
                        watched.describe(window, number),
                        AnswerDeadlineCheck.summary(latest.get(window)),
                        watched.whyNotFinal(window, number)));
    }

    void act() {
        noticeRestart();
        if (visits.advance(hub.serving()
                .flatMap(it -> it.definition(watched.definition().name()))
                .isPresent())) {
            following = false;
            answeredInVisit.clear();
        }
        if (!visits.isPresent()) {
            return;
        }
        long now = watched.now();
        boolean all = turn++ % TURNS_BETWEEN_OLD == 0;
        List<Span> due = watched.begunWindows()
                .filter(window -> all || window.end() > now - RECENT_MILLIS)
                .filter(this::isOwed)
                .toList();
        Hub serving = hub.serving().orElse(null);
        if (serving != null && watched.query().streamed()) {
            follow(serving);
        }
        for (Span window : due) {
            if (serving == null || watched.query().streamed() || !asked.add(window)) {
                checkDeadlines(window, now);
            } else {
                poll(serving, window, now);
            }
        }
    }

    /** A hub owes nothing to what it showed before it lost its disk. After a plain restart, finals are read again. */
    private void noticeRestart() {
        if (disksLost != hub.disksLost()) {
            disksLost = hub.disksLost();
            latest.clear();
        }
        if (life != hub.machine().life()) {
            life = hub.machine().life();
            following = false;
            asked.clear();
            confirmed.clear();
            answered.clear();
        }
    }

    private void checkDeadlines(Span window, long now) {
        if (!answeredInVisit.contains(window) && deadlines.isFirstReaderWaiting(window, now)) {
            return;
        }
        deadlines.check(window, latest.get(window), !answered.contains(window), now);
    }

    private boolean isOwed(Span window) {
        return !isFinal(window) && !watched.isForgotten(window, number);
    }

    private boolean isFinal(Span window) {
        return confirmed.contains(window) && life == hub.machine().life();
    }

    private void poll(Hub serving, Span window, long now) {
        int askedIn = life;
        watched.simulation()
                .whenDone(
                        serving.answer(
                                watched.definition().name(),
                                window.start(),
                                null,
                                hub.machine().now()),
                        lookup -> {
                            if (isCurrent(askedIn) && asked.remove(window) && now >= visits.arrivedAt()) {
                                if (lookup instanceof AnswerReply.Found(Answer answer)) {
                                    accept(answer, now);
                                }
                                checkDeadlines(window, now);
                            }
                        });
    }

    private void follow(Hub serving) {
        if (!following) {
            var from = OptionalLong.of(watched.definition().windows().first());
            following = serving.follow(
                    watched.definition().name(),
                    from,
                    null,
                    new Subscription(life),
                    hub.machine().now());
        }
    }

    private void accept(Answer answer, long askedAt) {
        answered.add(answer.window());
        FullyReadAnswer earlier = latest.get(answer.window());
        if (earlier == null || earlier.answer() != answer) {
            FullyReadAnswer given = watched.check(answer, number, earlier);
            latest.put(answer.window(), given);
            deadlines.checkGiven(given, askedAt);
        }
        if (answeredInVisit.add(answer.window())) {
            deadlines.checkFirstOfVisit(requireNonNull(latest.get(answer.window())));
        }
        if (answer.isFinal()) {
            confirmed.add(answer.window());
        }
    }

    private boolean isCurrent(int askedIn) {
        return !stopped && askedIn == hub.machine().life();
    }

    private final class Subscription implements AnswerFollower {
        private final int openedIn;
        private final long visit = visits.arrivedAt();

        Subscription(int openedIn) {
            this.openedIn = openedIn;
        }

        @Override
        public void onAnswer(Answer answer) {
            watched.simulation().world().timeline().after(0, () -> {
                if (isOpen()) {
                    accept(answer, watched.now());
                }
            });
        }

        @Override
        public void onEnd() {
            following = false;
        }

        @Override
        public boolean isOpen() {
            return isCurrent(openedIn) && visit == visits.arrivedAt();
        }
    }
}
