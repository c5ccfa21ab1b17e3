package skycube.lab.sim.judge;

import static java.util.Objects.requireNonNull;
import static skycube.lab.sim.judge.Promise.CHANGES_LAST;
import static skycube.lab.sim.judge.Promise.DRAINS_HIDE_NOTHING;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.vote.Quorum;

/**
 * Watches the versions of the fleet and the final answers. It reads a version as plain values, each of which an
 * operator must have asked for, and works out by itself what they mean for a window. Every final answer, however old,
 * must fit the newest version.
 */
public final class FleetJudge {
    private static final long LOOK_MILLIS = 100;
    /** An answer may be shown this long after it was evaluated. */
    private static final long SHOWN_LATE_MILLIS = 15_000;

    /** A hub reads the time from the sites' reports, and rounds it up to a seal. */
    private static final long CLOCK_SLACK_MILLIS = 5_000;

    /** One that a claim counts, and five that it names as behind. */
    private static final int MOST_SITES_IN_A_CLAIM = 6;

    /** A change of the fleet is decided within this time of the moment at which a hub counted its voters. */
    private static final long VOTE_MILLIS = 10_000;

    private static final long PULSE_MILLIS = 4_500;
    private static final long LONG_ABSENCE_MILLIS = 10_000;

    private record Key(long query, Span window) {}

    /** @param holders for each hub that has shown it, how many disks that hub had lost by then */
    private record Final(
            QueryModel question, FullyReadAnswer revision, WindowRegions regions, Map<SimulatedHub, Integer> holders) {}

    private record WriteOff(String site, long from, long agreedAt) {}

    private record Replaced(SimulatedHub hub, Fleet fleet, long at) {}

    private final World world;
    private final List<SiteReceiptHistory> histories;
    private final Set<TopologyValue> permitted;
    private final Set<TopologyValue> everAgreed = new HashSet<>();
    private final List<WriteOff> writeOffs = new ArrayList<>();
    private final Map<Key, Final> finals = new LinkedHashMap<>();
    private final Map<SimulatedHub, Fleet> lastSeen = new HashMap<>();
    private final List<Replaced> replaced = new ArrayList<>();
    private final HubDataLossTracker doubts;
    private @Nullable Fleet newest;
    private long quorumMissingAt;
    /** When a write-off was last agreed for which the sites may have been no quorum. */
    private long overriddenAt;

    /** @param histories grows when a site is added */
    public FleetJudge(World world, List<SiteReceiptHistory> histories) {
        this.world = world;
        this.histories = histories;
        doubts = new HubDataLossTracker(world);
        permitted = TopologyValue.allOf(world.layout());
        world.timeline().every(LOOK_MILLIS, () -> {
            look();
            Optional.ofNullable(newest).ifPresent(this::lookForQuorum);
            if (newest != null
                    && newest.sites().stream().anyMatch(site -> site.drained().end() > 0)) {
                finals.values()
                        .forEach(known ->
                                requireDrainsHideNothing(known.revision().answer()));
            }
        });
    }

    /** The highest version that any hub has gone by. */
    public Optional<Fleet> newest() {
        look();
        return Optional.ofNullable(newest);
    }

    public boolean areInForce(Collection<TopologyValue> settings) {
        return newest().map(TopologyValue::allOf)
                .filter(all -> all.containsAll(settings))
                .isPresent();
    }

    public boolean isWrittenOff(String site) {
        return newest().flatMap(fleet -> fleet.site(site))
                .flatMap(FleetSite::writeOff)
                .isPresent();
    }

    public boolean isMember(String site) {
        return newest().flatMap(fleet -> fleet.site(site)).isPresent();
    }

    public boolean hasNoSiteLeft() {
        return newest().filter(fleet ->
                        fleet.sites().stream().allMatch(site -> site.writeOff().isPresent()))
                .isPresent();
    }

    public void onAsked(Collection<TopologyValue> settings) {
        permitted.addAll(settings);
    }

    /** A value that was once agreed stays permitted, since an outdated file may ask for it again. */
    public void onRefused(Collection<TopologyValue> settings, boolean wasNew) {
        REFUSALS_CHANGE_NOTHING.require(!wasNew || !areInForce(settings), "%s was refused, but holds", settings);
        settings.stream().filter(setting -> !everAgreed.contains(setting)).forEach(permitted::remove);
    }

    /** Whether every version that this hub has gone by in the last 15 s counts the site in that window. */
    public boolean hasBeenIn(Span window, SiteReceiptHistory site, QueryModel question, int hub) {
        look();
        return versionsSince(world.timeline().now(), world.hubs().get(hub))
                .allMatch(fleet -> fleet.site(site.name())
                        .filter(member -> isBetweenTimes(member, window)
                                && !isWrittenOff(member, window)
                                && !isDrained(member, window))
                        .filter(_ -> question.where()
                                .covers()
                                .test(WindowRegions.of(fleet, window, question).place(site.place())))
                        .isPresent());
    }

    /** Each place that the site has in some window. */
    Stream<SiteLocation> placesOf(SiteReceiptHistory site) {
        Stream<SiteLocation> later = Stream.ofNullable(newest)
                .flatMap(fleet -> fleet.site(site.name()).stream())
                .flatMap(member -> member.regionChanges().stream())
                .map(change -> new SiteLocation(site.name(), change.region()));
        return Stream.concat(Stream.of(site.place()), later);
    }

    /** Every answer, final or not, must go by the regions of the newest version. */
    WindowRegions regionsIn(Span window, QueryModel question) {
        return newest().map(fleet -> WindowRegions.of(fleet, window, question)).orElse(WindowRegions.UNCHANGED);
    }

    /** The sites of the earlier answer whose records an operator's change has taken out of the later one. */
    public Set<String> withdrawnSites(FullyReadAnswer earlier, FullyReadAnswer later) {
        List<Fleet> versions = versionsSince(earlier.readAt()).toList();
        return earlier.answer().sites().stream()
                .map(Answer.Coverage::site)
                .filter(site -> mayHaveLostUnseen(site, earlier)
                        || isWithdrawn(
                                site,
                                versions.stream()
                                        .flatMap(fleet -> fleet.site(site).stream())
                                        .toList(),
                                earlier,
                                later))
                .collect(Collectors.toSet());
    }

    /** Whether the answer may count records that a site has lost by going back to an old log unnoticed. */
    public boolean mayBeOfOtherHistory(FullyReadAnswer revision) {
        return revision.answer().sites().stream().anyMatch(site -> mayHaveLostUnseen(site.site(), revision));
    }

    /** Such a site has forgotten its votes, until its loss is accepted or it is back on its own log. */
    private boolean isRestored(String site) {
        int losses = requireNonNull(newest).site(site).orElseThrow().losses().size();
        return histories.stream().anyMatch(history -> history.name().equals(site) && history.presentLog() > losses);
    }

    private boolean mayHaveLostUnseen(String site, FullyReadAnswer revision) {
        return histories.stream()
                .anyMatch(history -> history.name().equals(site)
                        && history.mayHaveLostUnseen(revision.answer().window(), revision.through(site)));
    }

    /** Whether some final has counted that site in a window that ends after that time. */
    public boolean hasFinalAfter(String site, long time) {
        return finals.entrySet().stream()
                .anyMatch(known -> known.getKey().window().end() > time
                        && known.getValue().revision().isComplete(site));
    }

    /** Whether some final has counted that site beyond that position of its log. */
    public boolean hasFinalBeyond(String site, long position) {
        return finals.values().stream().anyMatch(known -> known.revision().through(site) > position);
    }

    private static boolean isWithdrawn(
            String site, List<FleetSite> versions, FullyReadAnswer earlier, FullyReadAnswer later) {
        Span window = later.answer().window();
        if (later.answer().writtenOff().contains(site)) {
            return versions.stream().anyMatch(member -> isWrittenOff(member, window));
        }
        boolean isCovered = later.through(site) >= 0;
        if (!isCovered && !later.answer().missing().contains(site)) {
            return versions.stream().anyMatch(member -> !isBetweenTimes(member, window));
        }
        boolean isLossNew = versions.stream().map(FleetSite::losses).distinct().count() > 1
                || (later.hasDataLoss(site) && !earlier.hasDataLoss(site));
        return isLossNew && later.hasDataLoss(site);
    }

    private Stream<Fleet> versionsSince(long time) {
        return world.hubs().stream().flatMap(hub -> versionsSince(time, hub));
    }

    /** The versions on which an answer may rest that this hub has shown at that time or later. */
    private Stream<Fleet> versionsSince(long time, SimulatedHub hub) {
        return Stream.concat(
                Stream.ofNullable(lastSeen.get(hub)),
                replaced.stream()
                        .filter(old -> old.hub() == hub && old.at() >= time - SHOWN_LATE_MILLIS)
                        .map(Replaced::fleet));
    }

    private static boolean isBetweenTimes(FleetSite site, Span window) {
        return window.end() > site.since() && window.start() < site.until();
    }

    private static boolean isWrittenOff(FleetSite site, Span window) {
        return site.writeOff().filter(off -> window.end() > off.from()).isPresent();
    }

    private static boolean isDrained(FleetSite site, Span window) {
        return site.drained().spans().stream()
                .anyMatch(span -> span.start() <= window.start() && window.end() <= span.end());
    }

    /** It must still hold whenever a site has saved more. */
    void requireDrainsHideNothing(Answer answer) {
        Span window = answer.window();
        for (String name : answer.drained()) {
            SiteReceiptHistory site = histories.stream()
                    .filter(history -> history.name().equals(name))
                    .findAny()
                    .orElseThrow();
            REFUSALS_CHANGE_NOTHING.require(site.wasDrainAskedFor(window), "nobody has drained %s in %s", name, window);
            DRAINS_HIDE_NOTHING.require(!site.hasEachLogBookedIn(window), "%s has records in %s", name, window);
            DRAINS_HIDE_NOTHING.require(
                    !answer.missing().contains(name)
                            && answer.sites().stream()
                                    .noneMatch(entry -> entry.site().equals(name)),
                    "%s is drained in %s, and also covered or missing",
                    name,
                    window);
        }
    }

    public void onFinal(long query, QueryModel question, FullyReadAnswer revision, int hub) {
        Span window = revision.answer().window();
        NO_FINAL_IS_EARLY.require(
                window.end() <= world.timeline().now(), "it ends at %s", VirtualTimeScheduler.format(window.end()));
        var shown = new Final(question, revision, regionsIn(window, question), new HashMap<>());
        Final first = finals.computeIfAbsent(new Key(query, window), _ -> shown);
        FINALS_ARE_EQUAL.require(
                describe(first).equals(describe(shown)), "it was %s, and is %s", describe(first), describe(shown));
        first.holders().put(world.hubs().get(hub), world.hubs().get(hub).disksLost());
        newest().ifPresent(fleet -> requireSites(shown, fleet));
    }

    /**
     * Whether the window may be 410. No hub has kept a final of it, one of its sites could have been in such a final with records
     * that no longer count, and some hub that could have made one cannot be asked.
     */
    public boolean mayBeForgotten(long query, QueryModel question, Span window) {
        Final known = finals.get(new Key(query, window));
        return (known == null || isOnNoDisk(known))
                && doubts.wasAnyInDoubtSince(window.end() - CLOCK_SLACK_MILLIS)
                && newest().stream()
                        .flatMap(fleet -> fleet.sites().stream())
                        .filter(site -> isBetweenTimes(site, window)
                                && question.where().covers().test(site.placeAt(window.start())))
                        .anyMatch(site -> hasWithdrawnRecords(site, window));
    }

    /** Whether that hub has lost its disk, rebooted or been long away since it last compared finals with the other. */
    public boolean mayLackFinals(SimulatedHub hub) {
        return doubts.mayLackFinals(hub, LONG_ABSENCE_MILLIS);
    }

    /** Only an override, or a claim that has no room to name the site, gives up a window that the site had not even sealed. */
    private boolean hasWithdrawnRecords(FleetSite site, Span window) {
        boolean wasSealed = histories.stream()
                .filter(history -> history.name().equals(site.name()))
                .flatMap(history -> history.logs().stream())
                .anyMatch(log -> log.sealPosition(window.end()).isPresent());
        return writeOffs.stream()
                        .anyMatch(off -> off.site().equals(site.name())
                                && window.end() > off.from()
                                && window.end() <= off.agreedAt() + CLOCK_SLACK_MILLIS
                                && (wasSealed
                                        || overriddenAt >= window.end() - CLOCK_SLACK_MILLIS
                                        || histories.size() > MOST_SITES_IN_A_CLAIM))
                || site.losses().stream()
                        .anyMatch(loss -> window.end() > loss.from() && window.end() <= loss.agreedBy());
    }

    /** Notes when a hub is out of touch with so many sites that the rest may be no quorum. */
    private void lookForQuorum(Fleet fleet) {
        long now = world.timeline().now();
        List<FleetSite> voters = fleet.voters().stream()
                .flatMap(name -> fleet.site(name).stream())
                .filter(site -> site.writeOff().isEmpty())
                .toList();
        for (SimulatedHub hub : world.hubs()) {
            long heard = voters.stream()
                    .filter(site -> site.isInServiceAt(now)
                            && !isRestored(site.name())
                            && isRunning(site.name())
                            && world.network().deliveredAt(site.name(), hub.name()) > now - PULSE_MILLIS)
                    .count();
            if (hub.machine().isRunning() && heard < Quorum.of(voters.size())) {
                quorumMissingAt = now;
            }
        }
    }

    private boolean isRunning(String site) {
        return world.sites().stream()
                .filter(one -> one.layout().name().equals(site))
                .flatMap(one -> one.nodes().stream())
                .anyMatch(node -> node.machine().isRunning());
    }

    private static boolean isOnNoDisk(Final known) {
        return known.holders().entrySet().stream()
                .allMatch(holder -> holder.getKey().disksLost() > holder.getValue());
    }

    private void look() {
        for (SimulatedHub hub : world.hubs()) {
            hub.fleet().ifPresent(fleet -> {
                Fleet before = lastSeen.put(hub, fleet);
                if (!fleet.equals(before)) {
                    if (before != null) {
                        replaced.add(new Replaced(hub, before, world.timeline().now()));
                    }
                    onVersion(fleet);
                }
            });
        }
        doubts.look(Optional.ofNullable(newest));
    }

    private void onVersion(Fleet fleet) {
        Set<TopologyValue> settings = TopologyValue.allOf(fleet);
        settings.forEach(setting -> REFUSALS_CHANGE_NOTHING.require(
                permitted.contains(setting), "version %d has %s", fleet.version(), setting));
        everAgreed.addAll(settings);
        if (newest != null && fleet.version() <= newest.version()) {
            return;
        }
        if (newest != null) {
            List<String> names = settings.stream().map(TopologyValue::name).toList();
            TopologyValue.allOf(newest)
                    .forEach(setting -> CHANGES_LAST.require(
                            names.contains(setting.name()), "version %d has dropped %s", fleet.version(), setting));
        }
        newest = fleet;
        fleet.sites().forEach(site -> site.writeOff().ifPresent(off -> noteWriteOff(site.name(), off.from())));
        finals.values().forEach(known -> requireSites(known, fleet));
    }

    private void noteWriteOff(String site, long from) {
        long now = world.timeline().now();
        if (writeOffs.stream().noneMatch(known -> known.site().equals(site) && known.from() == from)) {
            writeOffs.add(new WriteOff(site, from, now));
            overriddenAt = now - quorumMissingAt <= VOTE_MILLIS ? now : overriddenAt;
        }
    }

    private void requireSites(Final known, Fleet fleet) {
        Answer answer = known.revision().answer();
        Span window = answer.window();
        WindowRegions regions = WindowRegions.of(fleet, window, known.question());
        FINALS_HAVE_THE_FLEETS_SITES.require(
                regions.equals(known.regions()),
                "the final from %s went by %s, but version %d gives it %s",
                VirtualTimeScheduler.format(window.start()),
                known.regions(),
                fleet.version(),
                regions);
        var expected = new TreeSet<String>();
        for (SiteReceiptHistory history : histories) {
            if (known.question().where().covers().test(regions.place(history.place()))
                    && fleet.site(history.name()).orElse(null) instanceof FleetSite site
                    && isBetweenTimes(site, window)) {
                expected.add(site.name());
            }
        }
        var named = new TreeSet<>(answer.writtenOff());
        named.addAll(answer.drained());
        answer.sites().forEach(site -> named.add(site.site()));
        FINALS_HAVE_THE_FLEETS_SITES.require(
                named.equals(expected)
                        && answer.writtenOff().stream().allMatch(site -> isWrittenOff(site, window, Long.MAX_VALUE))
                        && answer.sites().stream().noneMatch(site -> isWrittenOff(site.site(), window, window.end())),
                "the final from %s is %s, but version %d gives it %s",
                VirtualTimeScheduler.format(window.start()),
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
                .map(site -> site.site() + ":" + site.through() + (site.late() > 0 ? ", " + site.late() + " late" : "")
                        + (site.dataLoss() ? " with loss" : ""))
                .toList();
        return "%s without %s, drained %s, with rows of hash %08x"
                .formatted(
                        sites,
                        answer.writtenOff(),
                        answer.drained(),
                        known.revision().lines().toString().hashCode());
    }
}
