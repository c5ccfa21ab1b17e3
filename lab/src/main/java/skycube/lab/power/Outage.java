package skycube.lab.power;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Some nodes stop at once, and are started again.
 *
 * @param amid they stop as one of them begins to sync a path that contains this text, or else at no special moment
 * @param isRepeated whether the power fails again while the nodes recover, or just after
 */
record Outage(Kind kind, List<Machine> victims, Optional<String> amid, boolean isRepeated) {
    /** The log's entries, its new files and votes, checkpoints and the expiry that follows them, records, sorting, and the roll-up. */
    private static final List<String> SITE_SYNCS = List.of(
            "log_inprogress", "/current", "checkpoint", ".records", "records/sorted", "log/records", "standing-");

    /** The store's log, the files of its flushes and compactions, and the list of those. */
    private static final List<String> HUB_SYNCS = List.of(".log", ".sst", "MANIFEST", "MANIFEST", ".dbtmp");

    enum Kind {
        /** The machines keep their memory, with all that the processes had not synced. */
        KILL,
        POWER_CUT,
        /** The first victim comes back with an empty disk, so that each receipt must rest on two. */
        POWER_CUT_AND_LOST_DISK
    }

    /** @param site three machines, or none if the site is to be spared, and likewise the hubs */
    static Outage draw(List<Machine> site, List<Machine> hubs, RandomGenerator random) {
        boolean isAtSite = hubs.isEmpty() || (!site.isEmpty() && random.nextBoolean());
        List<Machine> group = isAtSite ? site : hubs;
        Machine first = oneOf(group, random);
        List<Machine> others = switch (random.nextInt(6)) {
            case 0 -> List.of();
            case 1 -> Stream.concat(site.stream(), hubs.stream()).toList();
            default -> group;
        };
        return new Outage(
                isAtSite
                        ? oneOf(List.of(Kind.values()), random)
                        : oneOf(List.of(Kind.KILL, Kind.POWER_CUT, Kind.POWER_CUT), random),
                Stream.concat(Stream.of(first), others.stream()).distinct().toList(),
                Optional.of(oneOf(isAtSite ? SITE_SYNCS : HUB_SYNCS, random)).filter(_ -> random.nextInt(5) > 0),
                random.nextInt(3) == 0);
    }

    private static <T> T oneOf(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
