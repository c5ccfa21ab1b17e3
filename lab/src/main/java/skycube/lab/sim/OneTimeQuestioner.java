package skycube.lab.sim;

import java.util.List;
import java.util.SplittableRandom;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;

/** Now and then asks a hub about a span of the past, by a question that may or may not be a standing one. */
final class OneTimeQuestioner {
    private static final long EVERY_MILLIS = 35_000;
    private static final long TIMEOUT_MILLIS = 10_000;

    private final Simulation simulation;
    private final World world;
    private final SplittableRandom random;
    private final List<QueryModel> questions;

    OneTimeQuestioner(Simulation simulation, List<QueryModel> questions) {
        this.simulation = simulation;
        this.world = simulation.world();
        this.random = world.random();
        this.questions = questions;
    }

    void start() {
        world.timeline()
                .after(random.nextLong(EVERY_MILLIS), () -> world.timeline().every(EVERY_MILLIS, this::ask));
    }

    private void ask() {
        long askedAt = world.timeline().now();
        long end = Span.sliceOf(askedAt - random.nextInt(40_000));
        var span = new Span(end - Span.SLICE_MILLIS * random.nextInt(1, 8), end);
        QueryModel question = questions.get(random.nextInt(questions.size()));
        SimulatedHub hub = world.hubs().get(random.nextInt(2));
        hub.serving()
                .ifPresent(serving -> simulation.whenDone(
                        serving.lookBack(
                                question.sql(),
                                span,
                                TIMEOUT_MILLIS,
                                hub.machine().now()),
                        lookup -> {
                            try {
                                check(question, span, lookup, askedAt);
                            } catch (Violation violation) {
                                throw violation.in("looking back from " + VirtualTimeScheduler.format(span.start())
                                        + " at " + hub.name() + " by " + question.sql());
                            }
                        }));
    }

    private void check(QueryModel question, Span span, AnswerReply lookup, long askedAt) {
        boolean isFinal = lookup instanceof AnswerReply.Found(Answer answer)
                && new Oracle(question, simulation.histories(), simulation.judge())
                        .check(answer, false, world.timeline().now())
                        .answer()
                        .isFinal();
        boolean owed = span.end() <= askedAt - DeadlineExemptions.GRACE_MILLIS
                && simulation
                        .excuses()
                        .isCalm(VirtualTimeScheduler.EPOCH, world.timeline().now());
        Promise.LOOKING_BACK_IS_ANSWERED.require(isFinal || !owed, "nothing has failed, but it gave %s", lookup);
    }
}
