package skycube.lab.sim;

import java.util.List;
import java.util.SplittableRandom;
import skycube.lab.sim.Fault.Kind;

/** Adds outages to a scenario that are long enough for the hubs to park windows. Its other faults and actions then meet those windows. */
final class AbsenceScenarios {
    private static final List<Kind> HUB_FAULTS = List.of(Kind.KILL_HUB, Kind.PAUSE_HUB, Kind.WIPE_HUB);

    private AbsenceScenarios() {}

    /**
     * One to three sites are away in turn, and each leaves before the last is back. Around each return, a hub may fail too, unless an
     * operator is at work: the operator's scenarios choose their hubs' faults so as to stay within the known issues.
     */
    static Scenario in(Scenario base) {
        // An outage cuts a site from the hubs by their names, so it would not hold for a hub that takes another's
        // place.
        if (base.actions().stream().anyMatch(action -> action.kind() == OperatorAction.Kind.REPLACE_HUB)) {
            return base;
        }
        var random = new SplittableRandom(base.seed());
        Scenario scenario = base;
        int site = random.nextInt(base.sites());
        int from = random.nextInt(3, 20);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            int seconds = random.nextInt(60, 150);
            scenario = withUnlessClashing(scenario, Kind.OUTAGE, site++ % base.sites(), from, seconds);
            if (base.actions().isEmpty() && random.nextBoolean()) {
                Kind kind = HUB_FAULTS.get(random.nextInt(HUB_FAULTS.size()));
                int second = from + seconds + random.nextInt(-20, 3);
                scenario = withUnlessClashing(scenario, kind, random.nextInt(2), second, random.nextInt(1, 20));
            }
            from += seconds - random.nextInt(1, 30);
        }
        return scenario;
    }

    private static Scenario withUnlessClashing(Scenario base, Kind kind, int target, int fromSecond, int seconds) {
        Scenario next = base.with(kind, target, fromSecond, seconds, 0);
        return base.faults().stream().anyMatch(next.faults().getLast()::clashesWith) ? base : next;
    }
}
