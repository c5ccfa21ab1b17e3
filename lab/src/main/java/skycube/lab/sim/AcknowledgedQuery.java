package skycube.lab.sim;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.QueryDefinition;

/** An acknowledged query, as its readers know it. */
record AcknowledgedQuery(
        Simulation simulation,
        StandingQuery query,
        QueryDefinition definition,
        Oracle oracle,
        Optional<SimulatedCustomer> customer,
        long acknowledgedAt) {
    /** From this far into a window, its bounds must be of use. */
    private static final long WARM_UP_MILLIS = 15_000;

    long now() {
        return simulation.world().timeline().now();
    }

    Stream<Span> begunWindows() {
        return definition.windows().begunBy(now());
    }

    /** Those that have begun, up to the last that the simulation waits for. */
    Stream<Span> windows() {
        return definition.windows().begunBy(Math.min(now(), simulation.horizon()));
    }

    /** The numbers of the sites that it concerns. */
    IntStream sites() {
        return oracle.sites().stream().mapToInt(simulation.histories()::indexOf);
    }

    /** Those of {@link #sites} that this hub's fleet has had in that window for the last 15 s. */
    IntStream sitesOwing(Span window, int hub) {
        return sites().filter(site ->
                simulation.judge().hasBeenIn(window, simulation.histories().get(site), query.question(), hub));
    }

    /** A hub on a disk that may be old gives no open answer that uses {@code region} until it has heard the other hub, or every site. */
    boolean awaitsRegions(int hub, long from, long to) {
        return query.question().usesRegion()
                && simulation.regionDoubtsAt(hub).mayHaveMissedChange()
                && IntStream.range(0, simulation.histories().size())
                        .filter(site -> simulation
                                .judge()
                                .isMember(simulation.histories().get(site).name()))
                        .anyMatch(site -> !simulation.excuses().mustReach(site, hub, from, to));
    }

    FullyReadAnswer check(Answer answer, int hub, @Nullable FullyReadAnswer earlier) {
        Span window = answer.window();
        boolean mustBeOfUse = simulation.isSkewed()
                && acknowledgedAt + WARM_UP_MILLIS <= window.start()
                && window.start() + WARM_UP_MILLIS <= now()
                && sites().allMatch(site -> simulation.excuses().mustReach(site, hub, window.start(), now()));
        try {
            FullyReadAnswer revision = oracle.check(answer, mustBeOfUse, now());
            sitesOwing(window, hub)
                    .forEach(site -> revision.requireNamed(
                            simulation.histories().get(site).name()));
            if (answer.isFinal()) {
                simulation.judge().onFinal(definition.id(), query.question(), revision, hub);
            }
            if (earlier != null) {
                revision.requireNoRegressFrom(earlier, simulation.judge().withdrawnSites(earlier, revision));
            }
            customer.ifPresent(token -> token.check(revision, earlier));
            simulation.onChecked(definition.name(), answer);
            return revision;
        } catch (Violation violation) {
            throw violation.in(describe(window, hub) + " " + answer.sites());
        }
    }

    boolean mayBeForgotten(Span window) {
        return simulation.judge().mayBeForgotten(definition.id(), query.question(), window);
    }

    /** Whether that hub says 410 of the window, and may. */
    boolean isForgotten(Span window, int number) {
        return mayBeForgotten(window) && lookUp(window, number) instanceof AnswerReply.Expired;
    }

    /** What an operator would be told. */
    String whyNotFinal(Span window, int number) {
        SimulatedHub hub = simulation.world().hubs().get(number);
        AnswerReply lookup = lookUp(window, number);
        return (lookup instanceof AnswerReply.Found ? "open" : lookup) + ", "
                + hub.serving()
                        .map(it -> it.status(hub.machine().now()).warnings())
                        .orElse(List.of());
    }

    private @Nullable AnswerReply lookUp(Span window, int number) {
        SimulatedHub hub = simulation.world().hubs().get(number);
        return hub.serving()
                .map(it -> it.answer(
                                definition.name(),
                                window.start(),
                                null,
                                hub.machine().now())
                        .getNow(null))
                .orElse(null);
    }

    String describe(Span window, int hub) {
        return definition.name() + " from " + VirtualTimeScheduler.format(window.start()) + " at "
                + simulation.world().hubs().get(hub).name();
    }
}
