package skycube.lab.sim;

import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.ClusterLayout;

/** Adds, retires and renames sites. */
final class SiteChangeProcedures {
    private final ProcedureContext tools;
    private final SiteWriteOffProcedure writeOffs;
    private int added;

    SiteChangeProcedures(ProcedureContext tools, SiteWriteOffProcedure writeOffs) {
        this.tools = tools;
        this.writeOffs = writeOffs;
    }

    void add(SimulatedHub hub) {
        add(hub, () -> fromNow(10_000, 40_000));
    }

    void addTooLate(SimulatedHub hub) {
        add(hub, () -> tools.random.nextInt(4) == 0 ? Long.MIN_VALUE : fromNow(-30_000, 5_000));
    }

    void retire(Producer site, SimulatedHub hub) {
        retire(site, hub, () -> fromNow(10_000, 30_000));
    }

    void retireTooLate(Producer site, SimulatedHub hub) {
        retire(site, hub, () -> fromNow(-30_000, 5_000));
    }

    void rename(Producer site, SimulatedHub hub) {
        site.history().onMembershipChange();
        tools.files.ask(
                hub,
                file -> {
                    long time = fromNow(10_000, 30_000);
                    return TopologyEdits.with(
                            TopologyEdits.withUntil(file, site.history().name(), time), begin(nextName(), time));
                },
                isMade -> onRetirementAsked(site, isMade));
    }

    void renameInPlace(Producer site, SimulatedHub hub) {
        tools.files.ask(
                hub,
                file -> TopologyEdits.with(
                        TopologyEdits.without(file, site.history().name()), begin(nextName(), Long.MIN_VALUE)),
                _ -> {});
    }

    void reuseName(Producer site, SimulatedHub hub) {
        site.history().onMembershipChange();
        tools.files.ask(
                hub, file -> TopologyEdits.withSince(file, site.history().name(), fromNow(10_000, 30_000)), _ -> {});
    }

    private void add(SimulatedHub hub, LongSupplier since) {
        String name = nextName();
        tools.files.ask(hub, file -> TopologyEdits.with(file, begin(name, since.getAsLong())), isMade -> {
            if (isMade && tools.random.nextInt(4) == 0) {
                tools.files.ask(
                        tools.anyHub(), file -> TopologyEdits.withSince(file, name, fromNow(0, 30_000)), _ -> {});
            }
        });
    }

    /** Starts a new site's nodes, whether or not the hubs will accept it. One in three has a wrong file for a while. */
    private ClusterLayout.Site begin(String name, long since) {
        var place = new SiteLocation(name, "r" + tools.random.nextInt(2));
        var entry = new ClusterLayout.Site(place, tools.anyHub().name(), since, Long.MAX_VALUE);
        ClusterLayout right = tools.fileFor(entry);
        ClusterLayout file = switch (tools.random.nextInt(6)) {
            case 0 -> TopologyEdits.withOtherRule(right);
            case 1 -> TopologyEdits.withOtherRegion(right, entry.name());
            default -> right;
        };
        Producer site = tools.simulation.addProducer(tools.world.addSite(entry, file));
        site.history().onMembershipChange();
        if (!file.equals(right)) {
            tools.steps.note("%s begins with a wrong file", entry.name());
            RegionAndLevelEdits.mendLater(tools, site);
        }
        return entry;
    }

    private void retire(Producer site, SimulatedHub hub, LongSupplier until) {
        site.history().onMembershipChange();
        tools.files.ask(
                hub,
                file -> TopologyEdits.withUntil(file, site.history().name(), until.getAsLong()),
                isMade -> onRetirementAsked(site, isMade));
    }

    private void onRetirementAsked(Producer site, boolean isMade) {
        if (!isMade) {
            return;
        }
        if (tools.random.nextInt(4) == 0) {
            tools.files.ask(
                    tools.anyHub(),
                    file -> TopologyEdits.withUntil(file, site.history().name(), fromNow(0, 30_000)),
                    _ -> {});
        }
        tools.steps.when(
                site.history().name() + " to be retired",
                () -> tools.world.hubs().stream().anyMatch(hub -> isRetiredAt(hub, site)),
                () -> stopRetired(site));
    }

    private boolean isRetiredAt(SimulatedHub hub, Producer site) {
        return tools.status(hub, site).filter(SiteStatus::isRetired).isPresent();
    }

    private void stopRetired(Producer site) {
        SimulatedHub witness = tools.world.hubs().stream()
                .filter(hub -> isRetiredAt(hub, site))
                .findFirst()
                .orElseThrow();
        Set<Long> known = witness.serving().orElseThrow().queries().stream()
                .map(query -> query.definition().id())
                .collect(Collectors.toSet());
        long until = tools.status(witness, site).orElseThrow().member().until();
        for (AcknowledgedQuery query : tools.simulation.standingQueries()) {
            if (known.contains(query.definition().id())
                    && query.oracle().sites().contains(site.history())) {
                query.definition().windows().begunBy(until - 1).forEach(window -> requireFinal(query, window, witness));
            }
        }
        tools.stop(site);
        resumeIfNeeded(site, known, disksLost());
    }

    private static void requireFinal(AcknowledgedQuery query, Span window, SimulatedHub hub) {
        AnswerReply lookup = hub.serving()
                .orElseThrow()
                .answer(
                        query.definition().name(),
                        window.start(),
                        null,
                        hub.machine().now())
                .getNow(new AnswerReply.NotYet("it is being evaluated"));
        Promise.RETIRED_SITES_ARE_NOT_NEEDED.require(
                (lookup instanceof AnswerReply.Found(Answer answer) && answer.isFinal())
                        || (lookup instanceof AnswerReply.Expired && query.mayBeForgotten(window)),
                "%s from %s is not final at %s",
                query.definition().name(),
                VirtualTimeScheduler.format(window.start()),
                hub.name());
    }

    /** Only a query that the hub did not know, or a lost disk, may need the site again. It is then started or written off. */
    private void resumeIfNeeded(Producer site, Set<Long> known, int disksLost) {
        tools.world.timeline().after(1_000, () -> {
            List<AcknowledgedQuery> queries = tools.simulation.standingQueries();
            if (disksLost() == disksLost
                    && queries.stream()
                            .allMatch(query -> known.contains(query.definition().id()))) {
                resumeIfNeeded(site, known, disksLost);
            } else if (tools.random.nextBoolean()) {
                tools.steps.after(tools.random.nextInt(20_000), () -> tools.start(site));
            } else {
                writeOffs.writeOffFromTheStart(site);
            }
        });
    }

    private String nextName() {
        return "n" + added++;
    }

    private int disksLost() {
        return tools.world.hubs().stream().mapToInt(SimulatedHub::disksLost).sum();
    }

    private long fromNow(int leastMillis, int mostMillis) {
        return tools.now() + tools.random.nextInt(leastMillis, mostMillis);
    }
}
