package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.asks.SiteOrderBatcher;
import skycube.hub.asks.SiteOrders;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.history.LogProgressStore;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.ViewMeters;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/** The receivers of all sites that the fleet has ever had, and the time that their reports show. */
public final class SiteReceiverRegistry {
    /** A chain does not outlast this much silence. */
    private static final long STOPPED_MILLIS = 60_000;

    private final WindowStore windowStore;
    private final LogProgressStore logs;
    private final ClusterTime time;
    private final FieldStartTimeStore keptFields;
    private final SortedMap<String, SiteReceiver> all = new TreeMap<>();
    /** The same, less the retired sites whose nodes have stopped. */
    private final SortedMap<String, SiteReceiver> active = new TreeMap<>();
    /** It also has the sites that only a draft had. An evaluation that is under way may still name them. */
    private final Map<String, SiteReceiver> everKnown = new HashMap<>();

    /** By site, what it has said, or else what this hub's topology file says. Any thread may read it. */
    private final Map<String, Long> latenessMillis = new ConcurrentHashMap<>();

    private final ViewMeters allMeters = new ViewMeters();
    private Fleet fleet;
    private volatile Set<String> voters = Set.of();
    private Set<String> leaving = Set.of();
    private boolean hasCaughtUp;

    SiteReceiverRegistry(HubDependencies parts, WindowStore windowStore, Now start) {
        this.windowStore = windowStore;
        logs = new LogProgressStore(parts.store());
        time = new ClusterTime(parts.store(), active.values(), start);
        fleet = parts.draft();
        keptFields = new FieldStartTimeStore(parts.store());
        parts.layout().sites().forEach(site -> latenessMillis.put(site.name(), site.latenessMillis()));
    }

    /** How long after a slice's end the site seals it at the earliest. Any thread may ask. */
    public long latenessOf(String site) {
        return latenessMillis.getOrDefault(site, ClusterLayout.Site.DEFAULT_LATENESS_MILLIS);
    }

    void onLateness(String site, long millis) {
        find(site).ifPresent(_ -> latenessMillis.put(site, millis));
    }

    /** @param newReceiver makes the receiver of a site that no earlier version had */
    void onFleet(Fleet next, Function<FleetSite, SiteReceiver> newReceiver, Now now) {
        fleet = next;
        voters = Set.copyOf(next.voters());

        all.clear();
        for (FleetSite site : next.sites()) {
            SiteReceiver receiver = everKnown.computeIfAbsent(site.name(), _ -> newReceiver.apply(site));
            receiver.update(site);
            if (hasCaughtUp) {
                receiver.recency().expectReports(now);
            }
            all.put(site.name(), receiver);
        }
        active.clear();
        active.putAll(all);
    }

    void onResumed(Now now) {
        hasCaughtUp = false;
        all().forEach(receiver -> receiver.recency().onHubResumed(now));
    }

    void onCaughtUp(Now now) {
        hasCaughtUp = true;
        all().forEach(receiver -> receiver.recency().expectReports(now));
    }

    /** Gives a view's bytes a minute from all sites together. Use it at once. */
    public LongUnaryOperator bytesPerMinuteByView(Now now) {
        all().forEach(site -> addUpTraffic(site, now));
        return view -> allMeters.perMinute(view, now);
    }

    /** Different sites' traffic may be added at the same time. */
    void addUpTraffic(SiteReceiver site, Now now) {
        site.traffic().viewMeters().addEndedStepsTo(allMeters, now);
    }

    /** How long the frames of most sites have lately waited at this hub. */
    public long usualWaitMillis(Now now) {
        long[] waits = active().stream()
                .filter(site -> site.isSpeaking(now))
                .mapToLong(SiteReceiver::waitedMillis)
                .sorted()
                .toArray();
        return waits.length == 0 ? 0 : waits[(waits.length - 1) / 2];
    }

    public Fleet fleet() {
        return fleet;
    }

    /** Work that is done in every turn uses {@link #active} instead. */
    public Collection<SiteReceiver> all() {
        return all.values();
    }

    /** All but the retired sites whose nodes have stopped. */
    public Collection<SiteReceiver> active() {
        return active.values();
    }

    public List<SiteReceiver> inService(Now now) {
        long latest = latestTime(now);
        return active().stream()
                .filter(receiver -> receiver.site().isInServiceAt(latest))
                .toList();
    }

    /** Some version of the fleet that this process has gone by must have had that site. */
    public SiteReceiver get(String site) {
        return requireNonNull(everKnown.get(site));
    }

    SiteStandings standings(Function<String, Optional<SiteStanding.Dispute>> disputes, Now now) {
        Map<String, SiteStanding> byName = HashMap.newHashMap(everKnown.size());
        everKnown.forEach((site, receiver) ->
                byName.put(site, receiver.standing(logs.of(site).position(), disputes.apply(site), now)));
        return SiteStandings.of(byName, all.keySet(), active.keySet());
    }

    /** See {@link SiteOrders}. */
    public SiteOrderBatcher ordersTo(String site) {
        return get(site).orders();
    }

    /** Forgets the traffic of the views that are no longer in use. */
    public void retainViews(Predicate<Long> isInUse) {
        active().forEach(receiver -> receiver.traffic().retainViews(isInUse));
    }

    /** Empty if the present version of the fleet lacks that site. */
    public Optional<SiteReceiver> find(String site) {
        return Optional.ofNullable(all.get(site));
    }

    void activate(SiteReceiver receiver) {
        active.put(receiver.site().name(), receiver);
    }

    /** Leaves those of the long silent sites that have stopped for good out of all turns, until they send a frame again. */
    void deactivateSilent(Predicate<FleetSite> hasStopped, Now now) {
        leaving = all().stream()
                .map(SiteReceiver::site)
                .filter(site ->
                        (site.until() != Long.MAX_VALUE || site.writeOff().isPresent()) && !hasStopped.test(site))
                .map(FleetSite::name)
                .collect(Collectors.toUnmodifiableSet());
        for (SiteReceiver receiver : List.copyOf(active())) {
            if (receiver.recency().silentMillis(now) > STOPPED_MILLIS && hasStopped.test(receiver.site())) {
                forgetReports(receiver.site().name());
                active.remove(receiver.site().name());
            }
        }
    }

    /** Forgets how far the site has reported, and makes it begin a new chain if it reports again. */
    public void forgetReports(String site) {
        get(site).dropChain();
        windowStore.dropCoverageMarks(site);
    }

    /** Forgets all that the site has reported, if the fleet tells of a loss of its data that this hub has yet to act on. */
    public void applyLosses(FleetSite site) {
        logs.newLossOf(site).ifPresent(loss -> {
            windowStore.dropSite(site.name());
            logs.onLoss(site.name(), loss);
            get(site.name()).dropChain();
        });
    }

    /** The part of the site's log that the hub's totals come from. */
    public CountedLogPrefix knownLog(String site) {
        return logs.of(site);
    }

    LogProgressStore logs() {
        return logs;
    }

    /** Whether this hub has ever taken a frame of that site, so that an answer may have shown it. */
    public boolean hasReported(String site) {
        return get(site).recency().hasBeenHeard()
                || !logs.of(site).history().epochs().isEmpty();
    }

    public boolean isWrittenOff(String site, Now now) {
        return all.get(site) instanceof SiteReceiver receiver
                && receiver.site().writeOff().isPresent()
                && isWrittenOffAt(receiver.site(), latestTime(now));
    }

    /** A retired site votes until it has handed over its catalog. */
    public boolean isVoter(String site) {
        return voters.contains(site);
    }

    /** Whether the site still votes, or is leaving and owes a window. */
    boolean isStillNeeded(String site) {
        return isVoter(site) || leaving.contains(site);
    }

    public boolean hasRetired(String site, Now now) {
        return all.get(site) instanceof SiteReceiver receiver
                && receiver.site().until() != Long.MAX_VALUE
                && receiver.site().until() <= latestTime(now);
    }

    public boolean hasLeftBy(String site, Span window) {
        return all.get(site) instanceof SiteReceiver receiver && receiver.site().hasLeftBy(window);
    }

    public FieldStartTimeStore keptFields() {
        return keptFields;
    }

    public ClusterTime time() {
        return time;
    }

    /** A time that has surely come, since a site has sealed it. It rests on no single clock. */
    public long sealedTime(Now now) {
        return time.newestCredible(
                active().stream()
                        .filter(receiver -> receiver.progress().sealedBefore() != Long.MIN_VALUE)
                        .mapToLong(receiver -> receiver.progress().sealedBefore()
                                + receiver.recency().progressAge(now)),
                now);
    }

    /** This hub has made no window final that ends after this time. */
    public long latestTime(Now now) {
        return Math.max(time.now(now), sealedTime(now));
    }

    private static boolean isWrittenOffAt(FleetSite site, long time) {
        return site.writeOff().filter(off -> off.from() <= time).isPresent();
    }
}
