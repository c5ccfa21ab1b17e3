package skycube.hub.links;

import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import skycube.cube.Now;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.CpuMeter;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.WorkerPool;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.FrameCodec;

/** Puts the parts of a hub's links together, and tells them of the events that concern them all. */
public final class LinkComponents implements LinkState {
    private final FrameCodec codec;
    private final SiteReceiverRegistry sites;
    private final Connections connections;
    private final CatalogExchange catalogs;
    private final Membership membership;
    private final FrameIntake intake;
    private final FlowController flowController;
    private final MessageRouter router;
    private final CatalogSyncs syncs;
    private final VoterLinks voters;
    private final TailRoutes tails;
    private final LogWitnessCoordinator witnesses;
    private final LastHeardStore lastHeard;
    private final SiteRateTable siteRates;
    private final CpuMeter cpu;
    private final LinkBytesExchange linkBytes;
    private final SiteClockMonitor clocks;

    public LinkComponents(HubDependencies parts, WindowStore windowStore, WorkerPool workerPool, Now start) {
        cpu = workerPool.cpu();
        codec = parts.codec();
        sites = new SiteReceiverRegistry(parts, windowStore, start);
        connections = new Connections(parts);
        var admission = new SiteAdmission(parts, sites);
        catalogs = new CatalogExchange(parts, connections, sites, admission, workerPool);
        membership = new Membership(parts, sites, connections, catalogs, start);
        syncs = new CatalogSyncs(connections, sites);
        voters = new VoterLinks(connections, sites, syncs);
        clocks = new SiteClockMonitor(sites, voters);
        tails = new TailRoutes(connections, sites);
        witnesses = new LogWitnessCoordinator(
                parts.store(), sites.logs(), sites, connections, voters, Math.floorMod(start.wall(), 1 << 27));
        intake = new FrameIntake(parts, windowStore, workerPool, sites, connections, membership, witnesses);
        flowController =
                new FlowController(parts.capacity(), intake.pace(), windowStore.synced(), sites, connections, catalogs);
        linkBytes = new LinkBytesExchange(sites);
        siteRates = new SiteRateTable(parts.store(), start);
        router = new MessageRouter(
                parts, sites, connections, catalogs, membership, intake, voters, syncs, admission, siteRates);
        lastHeard = new LastHeardStore(parts.store());
    }

    @Override
    public SiteReceiverRegistry sites() {
        return sites;
    }

    @Override
    public SiteStandings standings(Now now) {
        return sites.standings(membership::disputeOf, now);
    }

    public Connections connections() {
        return connections;
    }

    @Override
    public PeerHub peer() {
        return connections.peer();
    }

    public CatalogExchange catalogs() {
        return catalogs;
    }

    @Override
    public Membership membership() {
        return membership;
    }

    @Override
    public TailRoutes tails() {
        return tails;
    }

    public CatalogSyncs syncs() {
        return syncs;
    }

    public VoterLinks voters() {
        return voters;
    }

    @Override
    public LogWitnessCoordinator witnesses() {
        return witnesses;
    }

    public SiteRateTable siteRates() {
        return siteRates;
    }

    public FrameIntake intake() {
        return intake;
    }

    @Override
    public boolean hasAllQueries(Now now) {
        return catalogs.hasAllQueries(now);
    }

    @Override
    public boolean hasPeersCatalog() {
        return catalogs.hasPeersCatalog();
    }

    @Override
    public void deactivateSilent(Predicate<FleetSite> isRetired, Now now) {
        sites.deactivateSilent(site -> connections.sessionOf(site.name()).isEmpty() && isRetired.test(site), now);
    }

    public void onFleet(Fleet next, Now now) {
        peer().onFleet(next, now);
        sites.onFleet(next, site -> newReceiver(site, now), now);
        membership.onFleet(next);
        witnesses.onFleet(next);
    }

    public void onMessage(Connection from, byte[] bytes, Catalog catalog, AnswerMessageListener listener, Now now) {
        router.onMessage(from, bytes, catalog, listener, now);
    }

    public void onClose(Connection connection, Now now) {
        router.onClose(connection, now);
    }

    /**
     * The hub has not run for so long that the other ends have hung up. What is still unread on those connections would
     * pass for news, so it is dropped with them. The sites send it again, and say how old it is.
     */
    public void onResumed(Now now) {
        connections.hangUpOnAll(now);
        sites.onResumed(now);
    }

    /** More time may have passed than the hub has counted, so it cannot tell how old the sites' reports are. */
    public void onElapsedTimeLost(Now now) {
        sites.all().forEach(receiver -> receiver.recency().distrustTimesUpTo(now));
    }

    /** The hub has heard those who are in reach, after a start or a pause. */
    public void onCaughtUp(Now now) {
        sites.onCaughtUp(now);
    }

    /**
     * Keeps the sessions alive and their catalogs in step.
     *
     * @param isFleetInDoubt whether the other hub may have adopted a fleet that the catalog lacks
     * @param neededFrom by site, the start of the oldest window that still needs it
     */
    public void poll(Catalog catalog, boolean isFleetInDoubt, ToLongFunction<String> neededFrom, Now now) {
        peer().poll(catalog, now);
        noteContacts(now);
        lastHeard.save(sites.active(), now);
        linkBytes.poll(peer().session(), now);
        siteRates.poll(sites.fleet(), peer().session(), now);
        membership.poll(now);
        witnesses.poll(now);
        clocks.poll(now);
        syncs.poll(now);
        boolean hasWholeCatalog = hasAllQueries(now) && !isFleetInDoubt;
        connections.hangUpOnLostSites(now);
        intake.renewals().poll(now);
        flowController.tellSites(catalog, hasWholeCatalog, neededFrom, now);
        peer().watchedViews().poll(connections, now);
        connections.keepAlive(catalog, now);
    }

    public SiteClockMonitor clocks() {
        return clocks;
    }

    private void noteContacts(Now now) {
        for (SiteSession one : connections.siteSessions()) {
            sites.find(one.site())
                    .ifPresent(site -> site.recency()
                            .onContact(now.elapsed() - one.session().silentMillis(now)));
        }
    }

    private SiteReceiver newReceiver(FleetSite site, Now now) {
        return new SiteReceiver(
                site, membership.storedPeerLog(site.name()), codec, cpu, lastHeard.silentMillis(site.name(), now), now);
    }
}
