package skycube.lab.sim.judge;

import static skycube.lab.sim.judge.Promise.CHANGES_LAST;
import static skycube.lab.sim.judge.Promise.FINALS_ARE_EQUAL;
import static skycube.lab.sim.judge.Promise.FINALS_HAVE_THE_FLEETS_SITES;
import static skycube.lab.sim.judge.Promise.NO_FINAL_IS_EARLY;
import static skycube.lab.sim.judge.Promise.REFUSALS_CHANGE_NOTHING;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.Answer;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.Timeline;
import skycube.lab.sim.world.World;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * Watches the versions of the fleet and the final answers. It reads a version as plain values, each of which an
 * operator must have asked for, and works out by itself what they mean for a window. Every final answer, however old,
 * must fit the newest version.
 */
public final class FleetJudge {
    private static final long LOOK_MILLIS = 100;
    /** An answer may be shown this long after it was evaluated. */
    private static final long SHOWN_LATE_MILLIS = 15_000;

    private record Key(long query, Span window) {}

    /** @param holders for each hub that has shown it, how many disks that hub had lost by then */
    private record Final(Question question, Revision revision, Map<SimulatedHub, Integer> holders) {}

    private record WriteOff(String site, long from, long agreedAt) {}

    private final World world;
    private final List<History> histories;
    private final Set<Setting> permitted;
    private final Set<Setting> everAgreed = new HashSet<>();
    private final List<WriteOff> writeOffs = new ArrayList<>();
    private final Map<Key, Final> finals = new LinkedHashMap<>();
    /** Finals that were beyond recall and have been made anew. An old disk may still bring one back. */
    private final Set<String> givenUp = new HashSet<>();

    private final Map<SimulatedHub, Fleet> lastSeen = new HashMap<>();
    private @Nullable Fleet newest;
    private long withdrawnAt;

    /** @param histories grows when a site is added */
    public FleetJudge(World world, List<History> histories) {
        this.world = world;
        this.histories = histories;
        permitted = Setting.allOf(world.layout());
        world.timeline().every(LOOK_MILLIS, this::look);
    }

    /** The highest version that any hub has gone by. */
    public Optional<Fleet> newest() {
        look();
        return Optional.ofNullable(newest);
    }

    public boolean areInForce(Collection<Setting> settings) {
        return newest().map(Setting::allOf)
                .filter(all -> all.containsAll(settings))
                .isPresent();
    }

    public void onAsked(Collection<Setting> settings) {
        permitted.addAll(settings);
    }

    /** A value that was once agreed stays permitted, since an outdated file may ask for it again. */
    public void onRefused(Collection<Setting> settings, boolean wasNew) {
        REFUSALS_CHANGE_NOTHING.require(!wasNew || !areInForce(settings), "%s was refused, but holds", settings);
        settings.stream().filter(setting -> !everAgreed.contains(setting)).forEach(permitted::remove);
    }

    /**
     * Whether that answer may have a site's part that a change has taken away. A retirement can do so only if the answer
     * came before its window began, as it can from a hub whose clock is ahead.
     */
    public boolean hasWithdrawnFrom(Revision earlier) {
        long start = earlier.answer().window().start();
        boolean isRetiredBefore = newest().stream()
                .flatMap(fleet -> fleet.sites().stream())
                .anyMatch(site -> site.until() <= start && earlier.through(site.name()) >= 0);
        return earlier.readAt() <= withdrawnAt + SHOWN_LATE_MILLIS || (isRetiredBefore && earlier.readAt() < start);
    }

    public void onFinal(long query, Question question, Revision revision, int hub) {
        Span window = revision.answer().window();
        NO_FINAL_IS_EARLY.require(
                window.end() <= world.timeline().now(), "it ends at %s", Timeline.format(window.end()));
        var shown = new Final(question, revision, new HashMap<>());
        var key = new Key(query, window);
        Final first = finals.get(key);
        if (givenUp.contains(key + describe(shown))) {
            return;
        }
        if (first == null || !describe(first).equals(describe(shown))) {
            FINALS_ARE_EQUAL.require(
                    first == null || isBeyondRecall(first),
                    "it was %s, and is %s",
                    first == null ? "" : describe(first),
                    describe(shown));
            if (first != null) {
                givenUp.add(key + describe(first));
            }
            first = shown;
            finals.put(key, shown);
        }
        first.holders().put(world.hubs().get(hub), world.hubs().get(hub).disksLost());
        newest().ifPresent(fleet -> requireSites(shown, fleet));
    }

    /** Every disk that held it is lost or out of the fleet, and some site can no longer give its part of it. */
    private boolean isBeyondRecall(Final known) {
        Fleet fleet = newest().orElseThrow();
        long end = known.revision().answer().window().end();
        return known.holders().entrySet().stream()
                        .allMatch(holder -> holder.getKey().disksLost() > holder.getValue())
                && fleet.sites().stream()
                        .filter(site -> known.question().where().covers().test(site.place()))
                        .anyMatch(site -> !site.losses().isEmpty()
                                || site.writeOff()
                                        .filter(off -> end > off.from())
                                        .isPresent());
    }

    private void look() {
        for (SimulatedHub hub : world.hubs()) {
            hub.fleet().ifPresent(fleet -> {
                if (!fleet.equals(lastSeen.put(hub, fleet))) {
                    onVersion(fleet);
                }
            });
        }
        if (newest instanceof Fleet fleet
                && lastSeen.values().stream().anyMatch(seen -> seen != fleet && withdraws(seen, fleet))) {
            withdrawnAt = world.timeline().now();
        }
    }

    private void onVersion(Fleet fleet) {
        Set<Setting> settings = Setting.allOf(fleet);
        settings.forEach(setting -> REFUSALS_CHANGE_NOTHING.require(
                permitted.contains(setting), "version %d has %s", fleet.version(), setting));
        everAgreed.addAll(settings);
        if (newest != null && fleet.version() <= newest.version()) {
            return;
        }
        if (newest != null) {
            List<String> names = settings.stream().map(Setting::name).toList();
            Setting.allOf(newest)
                    .forEach(setting -> CHANGES_LAST.require(
                            names.contains(setting.name()), "version %d has dropped %s", fleet.version(), setting));
            withdrawnAt = withdraws(newest, fleet) ? world.timeline().now() : withdrawnAt;
        }
        newest = fleet;
        fleet.sites()
                .forEach(site -> site.writeOff()
                        .ifPresent(off -> writeOffs.add(new WriteOff(
                                site.name(), off.from(), world.timeline().now()))));
        finals.values().forEach(known -> requireSites(known, fleet));
    }

    private static boolean withdraws(Fleet earlier, Fleet later) {
        return later.sites().stream()
                .anyMatch(site -> earlier.site(site.name())
                        .filter(old -> !old.writeOff().equals(site.writeOff())
                                || !old.losses().equals(site.losses())
                                || old.since() < site.since())
                        .isPresent());
    }

    private void requireSites(Final known, Fleet fleet) {
        Answer answer = known.revision().answer();
        Span window = answer.window();
        var expected = new TreeSet<String>();
        for (History history : histories) {
            if (known.question().where().covers().test(history.place())
                    && fleet.site(history.name()).orElse(null) instanceof FleetSite site
                    && window.end() > site.since()
                    && window.start() < site.until()) {
                expected.add(site.name());
            }
        }
        var named = new TreeSet<>(answer.writtenOff());
        answer.sites().forEach(site -> named.add(site.site()));
        FINALS_HAVE_THE_FLEETS_SITES.require(
                named.equals(expected)
                        && answer.writtenOff().stream().allMatch(site -> isWrittenOff(site, window, Long.MAX_VALUE))
                        && answer.sites().stream().noneMatch(site -> isWrittenOff(site.site(), window, window.end())),
                "the final from %s is %s, but version %d gives it %s",
                Timeline.format(window.start()),
                describe(known),
                fleet.version(),
                expected);
    }

    /** A window that had ended when a write-off was agreed may have been final with the site already. */
    private boolean isWrittenOff(String site, Span window, long agreedBefore) {
        return writeOffs.stream()
                .anyMatch(off -> off.site().equals(site) && window.end() > off.from() && off.agreedAt() < agreedBefore);
    }

    private static String describe(Final known) {
        Answer answer = known.revision().answer();
        List<String> sites = answer.sites().stream()
                .map(site -> site.site() + ":" + site.through() + (site.dataLoss() ? " with loss" : ""))
                .toList();
        return "%s without %s, with rows of hash %08x"
                .formatted(
                        sites,
                        answer.writtenOff(),
                        known.revision().lines().toString().hashCode());
    }
}
