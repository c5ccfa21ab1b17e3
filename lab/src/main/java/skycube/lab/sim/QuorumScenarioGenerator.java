package skycube.lab.sim;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Draws an operated scenario with one to seven sites, and adds what only the sites' votes make safe. */
final class QuorumScenarioGenerator {
    private static final int MOST_SITES = 7;

    /** These write off a site that still runs, which an operator does not do while most others are lost. */
    private static final Set<OperatorAction.Kind> WRITE_OFFS_OF_RUNNING_SITES =
            EnumSet.of(OperatorAction.Kind.WRITE_OFF_AT_BOTH_HUBS, OperatorAction.Kind.HIDE_HUB_AND_SITE);

    private static final Set<OperatorAction.Kind> DEPARTURES = EnumSet.of(
            OperatorAction.Kind.RETIRE_SITE,
            OperatorAction.Kind.RETIRE_SITE_TOO_LATE,
            OperatorAction.Kind.RENAME_SITE,
            OperatorAction.Kind.WRITE_OFF,
            OperatorAction.Kind.WRITE_OFF_AT_BOTH_HUBS,
            OperatorAction.Kind.WRITE_OFF_AND_INTERRUPT);

    private final SplittableRandom random;
    private final int sites;
    private final Scenario base;
    private final List<Fault> faults;
    private final List<OperatorAction> actions;

    QuorumScenarioGenerator(long seed) {
        random = new SplittableRandom(seed ^ "quorum".hashCode());
        sites = random.nextInt(1, MOST_SITES + 1);
        base = new ScenarioGenerator(seed, sites).operated();
        faults = new ArrayList<>(base.faults());
        actions = new ArrayList<>(base.actions());
        if (sites == 1) {
            actions.removeIf(action -> DEPARTURES.contains(action.kind()));
        }
    }

    Scenario scenario() {
        for (int left = random.nextInt(3); left > 0; left--) {
            switch (random.nextInt(3)) {
                case 0 -> partition();
                case 1 -> cutOffSeveralSites();
                default -> restartBothHubs();
            }
        }
        int site = random.nextInt(sites);
        switch (random.nextInt(4)) {
            case 0 -> loseSeveralSites();
            case 1 -> hideHubAndSite(site);
            case 2 -> restoreUnnoticed(site);
            default -> {}
        }
        var queries = new ArrayList<>(base.queries());
        queries.add(onlyOf("s" + site, base.queries().getFirst()));
        return new Scenario(
                base.seed(), sites, base.load(), base.memoryBytes(), queries, base.lookBacks(), faults, actions);
    }

    /** A hub needs no other site's records for it, so only the votes can stop a wrong final. */
    private static StandingQuery onlyOf(String site, StandingQuery like) {
        Where where =
                Where.places("site = '" + site + "'", place -> place.site().equals(site));
        return new StandingQuery(
                QueryModel.by("status", SelectedValue.HITS).where(where),
                like.windowMillis(),
                like.slideMillis(),
                like.refreshMillis(),
                false,
                like.putAt(),
                like.since(),
                like.deleteAt(),
                !like.streamed());
    }

    /** Each site ends up on the side of one hub. */
    private void partition() {
        long from = start();
        long to = from + random.nextInt(2_000, 50_000);
        add(new Fault(Kind.CUT_HUB_LINK, 0, from, to, 0));
        IntStream.range(0, sites).forEach(site -> add(new Fault(Kind.CUT_FROM_HUB, site, from, to, random.nextInt(2))));
    }

    private void cutOffSeveralSites() {
        long from = start();
        IntStream.range(0, sites)
                .filter(_ -> random.nextBoolean())
                .forEach(site -> add(new Fault(Kind.OUTAGE, site, from, from + random.nextInt(2_000, 50_000), 0)));
    }

    private void restartBothHubs() {
        long from = start();
        for (int hub = 0; hub < 2; hub++) {
            long at = from + random.nextInt(10_000);
            Kind kind = random.nextInt(3) == 0 ? Kind.WIPE_HUB : Kind.REBOOT_HUB;
            add(new Fault(kind, hub, at, at + random.nextInt(200, 30_000), 0));
        }
    }

    /** A cluster without sites has only its hubs' clocks to go by, and can no longer be changed. */
    private void loseAllSites() {
        faults.removeIf(fault -> fault.kind() == Kind.HUB_CLOCK);
        actions.clear();
        actions.add(new OperatorAction(OperatorAction.Kind.LOSE_ALL_SITES, 0, random.nextInt(2), start()));
    }

    private void loseSeveralSites() {
        if (sites == 1 || random.nextInt(5) == 0) {
            loseAllSites();
            return;
        }
        actions.removeIf(action -> WRITE_OFFS_OF_RUNNING_SITES.contains(action.kind()));
        actions.add(new OperatorAction(
                OperatorAction.Kind.LOSE_SEVERAL_SITES, random.nextInt(sites), random.nextInt(2), start()));
    }

    /** The hidden site must stay no quorum, so none of the others leaves. */
    private void hideHubAndSite(int site) {
        if (sites >= 2) {
            actions.removeIf(action -> DEPARTURES.contains(action.kind()));
            actions.add(new OperatorAction(OperatorAction.Kind.HIDE_HUB_AND_SITE, site, random.nextInt(2), start()));
        }
    }

    private void restoreUnnoticed(int site) {
        if (sites >= 4) {
            actions.removeIf(action -> DEPARTURES.contains(action.kind()));
            actions.add(
                    new OperatorAction(OperatorAction.Kind.RESTORE_SITE_UNNOTICED, site, random.nextInt(2), start()));
        }
    }

    private void add(Fault fault) {
        if (faults.stream().noneMatch(fault::clashesWith)) {
            faults.add(fault);
        }
    }

    private long start() {
        return VirtualTimeScheduler.EPOCH + random.nextInt(15_000, 80_000);
    }
}
