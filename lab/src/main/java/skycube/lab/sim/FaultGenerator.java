package skycube.lab.sim;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Draws the faults of a scenario. */
final class FaultGenerator {
    private static final int FIRST_FAULT_MILLIS = 5_000;
    static final int LAST_FAULT_MILLIS = 80_000;
    private static final int LONG_OUTAGE_MILLIS = 30 * 60_000;

    /** Kinds that were added later are left to {@link ScenarioGenerator#withNodesCutOff}, so that other seeds keep what they drew. */
    static final List<Kind> USUAL_FAULTS = List.copyOf(EnumSet.range(Kind.SQUEEZE, Kind.CUT_HUB_LINK));

    private final RandomChoices random;
    private final int sites;

    FaultGenerator(RandomChoices random, int sites) {
        this.random = random;
        this.sites = sites;
    }

    List<Fault> faults(boolean longOutage) {
        var faults = new ArrayList<Fault>();
        if (longOutage) {
            faults.add(fault(Kind.OUTAGE, random.nextInt(sites), start(), LONG_OUTAGE_MILLIS));
        }
        List<Kind> kinds = Stream.generate(() -> random.nextInt(5) == 0 ? Kind.STARVE : random.one(USUAL_FAULTS))
                .limit(random.nextInt(1, 7))
                .toList();
        for (int left = random.nextInt(11); left > 0; left--) {
            Kind kind = random.one(kinds);
            // Half of a long outage's companions strike around its end, while the site backfills.
            long from = start() + (longOutage && random.nextBoolean() ? LONG_OUTAGE_MILLIS : 0);
            Fault fault = fault(
                    kind,
                    target(kind),
                    from,
                    kind == Kind.RESET ? 1 : 200 + random.nextInt(random.one(3_000, 20_000, 45_000)));
            add(fault, faults);
        }
        return faults;
    }

    /** Draws the target, start and length of a fault of that kind. Its longest length is one of those given. */
    Fault draw(Kind kind, Integer... longestMillis) {
        return fault(kind, target(kind), start(), 200 + random.nextInt(random.one(longestMillis)));
    }

    /** Adds the fault, and perhaps a companion, unless they clash with one that is there. */
    void add(Fault fault, List<Fault> faults) {
        for (Fault next :
                Stream.concat(Stream.of(fault), companion(fault).stream()).toList()) {
            if (faults.stream().noneMatch(next::clashesWith)) {
                faults.add(next);
            }
        }
    }

    private int target(Kind kind) {
        return random.nextInt(kind.part().isOfSite() ? sites : 2);
    }

    Fault fault(Kind kind, int target, long from, long millis) {
        int amount = switch (kind) {
            case STARVE, STARVE_HUB_LINK -> random.one(200, 500, 2_000, 10_000);
            case FLOOD -> random.one(20, 50, 200);
            case NODE_CLOCK, HUB_CLOCK -> random.one(-1, 1) * random.one(3_000, 40_000, 300_000);
            case ROLL_BACK_HUB -> random.nextInt(1_000, 40_000);
            case CUT_LEADER_FROM_ONE_HUB -> random.nextInt(2);
            default -> 0;
        };
        return new Fault(kind, target, from, from + millis, amount);
    }

    long start() {
        return VirtualTimeScheduler.EPOCH + random.nextInt(FIRST_FAULT_MILLIS, LAST_FAULT_MILLIS);
    }

    /** Pairs that are worse together, and that chance alone would seldom bring about. */
    private Optional<Fault> companion(Fault fault) {
        long millis = fault.to() - fault.from();
        return Optional.of(fault).filter(_ -> random.nextBoolean()).map(_ -> switch (fault.kind()) {
            case STARVE, SQUEEZE -> fault(Kind.FLOOD, fault.target(), fault.from(), millis);
            case WIPE_HUB -> fault(Kind.WIPE_HUB, 1 - fault.target(), fault.from(), millis);
            default -> null;
        });
    }
}
