package skycube.lab.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.hub.fleet.ChangeOutcome;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.TopologyValue;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.Fleet;
import skycube.wire.vote.Quorum;

/** Writes sites off, and asks again until a hub confirms it. If too many are lost for that, it refounds the cluster. */
final class SiteWriteOffProcedure {
    private static final long BEFORE_ALL_WINDOWS = VirtualTimeScheduler.EPOCH - 3_600_000;
    private static final long REPLY_MILLIS = 10_000;
    /** How long after the write-off and the last fault an open window counts as waiting for the lost site. */
    private static final long STUCK_MILLIS = 60_000;

    /** A hub that lacks several sites keeps the write-off for when the others are asked for, and says so. */
    private static final String STAYS_NOTED = "take effect together";

    private final ProcedureContext tools;
    private final RefoundProcedure refounding;
    private final Set<Producer> lost = new HashSet<>();

    /** By site, the earliest time from which its write-off was asked for. */
    private final Map<Producer, Long> askedFrom = new HashMap<>();

    SiteWriteOffProcedure(ProcedureContext tools) {
        this.tools = tools;
        refounding = new RefoundProcedure(tools);
    }

    void loseAndWriteOff(Producer site, SimulatedHub hub) {
        long from = Span.sliceOf(tools.now() - tools.random.nextInt(30_000));
        tools.stop(site);
        lost.add(site);
        tools.steps.after(tools.random.nextInt(15_000), () -> ask(site, from, hub));
        writeOffEarlierIfStuck(site, from);
    }

    /** It waits for both hubs to serve and to have the fleet, since a cluster that loses all its disks together is promised nothing. */
    void loseTogether(IntPredicate isLost, SimulatedHub hub) {
        List<Producer> sites = IntStream.range(0, tools.world.layout().sites().size())
                .filter(isLost)
                .mapToObj(tools.simulation.producers()::get)
                .toList();
        tools.steps.when(
                "both hubs to serve",
                () -> tools.world.hubs().stream()
                        .allMatch(
                                one -> one.serving().isPresent() && one.fleet().isPresent()),
                () -> sites.forEach(site ->
                        tools.alone(site, () -> loseAndWriteOff(site, hub)).run()));
    }

    /** Whether every site that the cluster began with is lost for good. */
    boolean areAllLost() {
        return lost.size() >= tools.world.layout().sites().size();
    }

    /** Writes off a site that may still run. Returns what tells whether that is in force. */
    BooleanSupplier writeOffUnseen(Producer site, SimulatedHub hub) {
        long from = Span.sliceOf(tools.now() - tools.random.nextInt(30_000));
        ask(site, from, hub);
        writeOffEarlierIfStuck(site, from);
        return () -> isWrittenOff(site.history().name(), from);
    }

    void askBothHubs(Producer site) {
        long from = Span.sliceOf(tools.now() + tools.random.nextInt(-30_000, 10_000));
        int first = tools.random.nextInt(2);
        ask(site, from, tools.world.hubs().get(first));
        ask(site, from - 2 * Span.SLICE_MILLIS, tools.world.hubs().get(1 - first));
    }

    void writeOffFromTheStart(Producer site) {
        ask(site, BEFORE_ALL_WINDOWS, tools.anyHub());
    }

    private void writeOffEarlierIfStuck(Producer site, long from) {
        tools.world.timeline().after(STUCK_MILLIS, () -> {
            if (tools.now() > tools.simulation.excuses().healedAt() + STUCK_MILLIS
                    && tools.simulation.openWindows().anyMatch(window -> window.end() <= from)) {
                writeOffFromTheStart(site);
            } else {
                writeOffEarlierIfStuck(site, from);
            }
        });
    }

    private void ask(Producer site, long from, SimulatedHub hub) {
        askedFrom.merge(site, from, Math::min);
        ask(site, from, hub, false);
    }

    /** The runbook has the operator do so if the voters that remain are no quorum, unless one of two remains. */
    private void refoundIfQuorumIsLost() {
        List<String> voters = tools.judge.newest().map(Fleet::voters).orElse(List.of());
        var gone = new HashMap<>(askedFrom);
        gone.keySet()
                .removeIf(site -> !tools.isStopped(site)
                        || !voters.contains(site.history().name()));
        if (voters.size() - gone.size() < Quorum.forClaims(voters.size())) {
            refounding.giveUp(gone);
        }
    }

    /** @param mayHold whether an earlier try had no clear outcome */
    private void ask(Producer site, long from, SimulatedHub hub, boolean mayHold) {
        if (hub.serving().isEmpty()) {
            tools.steps.after(1_000, () -> ask(site, from, tools.anyHub(), mayHold));
            return;
        }
        String name = site.history().name();
        List<TopologyValue> asked = List.of(TopologyValue.writeOff(name, from));
        site.history().onMembershipChange();
        tools.judge.onAsked(asked);
        var reply =
                hub.serving().orElseThrow().writeOff(name, from, hub.machine().now());
        long askedAt = tools.now();
        tools.steps.when("a reply", () -> reply.isDone() || tools.now() > askedAt + REPLY_MILLIS, () -> {
            ChangeOutcome outcome = reply.getNow(new ChangeOutcome.Unsettled("no reply"));
            tools.steps.note(
                    "%s at %s, asked at %s: %s", asked, hub.name(), VirtualTimeScheduler.format(askedAt), outcome);
            if (outcome instanceof ChangeOutcome.Made
                    || (outcome instanceof ChangeOutcome.Refused(String why) && why.contains("is written off from"))) {
                requireWrittenOff(name, from);
                return;
            }
            refoundIfQuorumIsLost();
            boolean isOpen = mayHold
                    || refounding.hasGivenUp(name)
                    || (outcome instanceof ChangeOutcome.Unsettled(String reason)
                            && (!reason.startsWith("nothing has changed") || reason.contains(STAYS_NOTED)));
            if (!isOpen) {
                tools.judge.onRefused(asked, true);
            }
            tools.steps.after(tools.random.nextInt(10_000), () -> ask(site, from, tools.anyHub(), isOpen));
        });
    }

    private void requireWrittenOff(String site, long from) {
        Promise.CHANGES_LAST.require(
                isWrittenOff(site, from), "the write-off of %s was confirmed, but no hub has it", site);
    }

    private boolean isWrittenOff(String site, long from) {
        return tools.judge
                .newest()
                .flatMap(fleet -> fleet.site(site))
                .flatMap(member -> member.writeOff())
                .filter(off -> off.from() <= from)
                .isPresent();
    }
}
