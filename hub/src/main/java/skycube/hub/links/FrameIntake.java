package skycube.hub.links;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import skycube.cube.Now;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.wire.FrameMessage;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.Role;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.Session;

/** Takes the sites' frames to disk in batches, relays them to the other hub, and acknowledges what is on disk. */
public final class FrameIntake {
    /** After a crash, a hub takes itself to have been away since its last sync. */
    private static final long IDLE_SYNC_MILLIS = 4_000;

    private final Store store;
    private final WindowStore windowStore;
    private final WorkerPool workerPool;
    private final SiteReceiverRegistry sites;
    private final Connections connections;
    private final PeerHub peer;
    private final Membership membership;
    private final LogWitnessCoordinator witnesses;
    private final FrameApplyCostLimit frameLimit;
    private final DecodeQueue withFrames;
    private final RenewalQueue renewals;
    private final BacklogPace pace;
    private boolean owesAcknowledgements;
    private long syncedAt;

    FrameIntake(
            HubDependencies parts,
            WindowStore windowStore,
            WorkerPool workerPool,
            SiteReceiverRegistry sites,
            Connections connections,
            Membership membership,
            LogWitnessCoordinator witnesses) {
        this.windowStore = windowStore;
        this.workerPool = workerPool;
        this.sites = sites;
        this.connections = connections;
        this.membership = membership;
        this.witnesses = witnesses;
        store = parts.store();
        peer = connections.peer();
        renewals = new RenewalQueue(connections);
        pace = new BacklogPace(parts.capacity(), store::freeBytes);
        frameLimit = new FrameApplyCostLimit(parts.capacity().heapBytes(), windowStore);
        withFrames = new DecodeQueue(parts.decoders());
    }

    public RenewalQueue renewals() {
        return renewals;
    }

    BacklogPace pace() {
        return pace;
    }

    /** Queues the frame. Returns why the site's frames are refused, if they are. */
    Optional<String> onFrame(String site, EncodedFrame frame, boolean isRelayed, long arrivedAt, Now now) {
        if (!(sites.find(site).orElse(null) instanceof SiteReceiver receiver)) {
            return Optional.of("the cluster has no such site. Add it to the topology with a `since` in the future, and"
                    + " run `skycube apply site " + site + "`");
        }
        sites.activate(receiver);
        Optional<String> refusal = membership
                .refusalOf(site)
                .or(() -> receiver.refuse(
                        frame, sites.fleet().schema(), sites.knownLog(site), windowStore.excessOf(site), now));
        frame.origin().ifPresent(origin -> tellLostSeal(receiver, origin, now));
        if (refusal.isPresent()) {
            return refusal;
        }
        frame.origin().ifPresent(origin -> sites.keptFields().note(site, origin.keptFrom()));
        if (!isRelayed
                && frame.role() == Role.LEAD_AND_RELAY
                && peer.session() instanceof Session relay
                && receiver.mayRelay(frame, now)) {
            peer.offer(new Relayed(site, frame.datedFor(relay)), frame.frame().length, now);
        }
        receiver.onFrame(frame, isRelayed, sites.knownLog(site).position(), arrivedAt, now);
        withFrames.addIfItHasFrames(receiver);
        return Optional.empty();
    }

    /**
     * Tells a site whose log has gone back how far this hub had heard it seal. A loss that the site has dealt with is not brought up again:
     * the site would take it for one of a later start, and a hub that has lost its disk knows only an upper limit of that seal.
     */
    private void tellLostSeal(SiteReceiver receiver, FrameMessage.Origin origin, Now now) {
        String site = receiver.site().name();
        long lostSeal = sites.logs().lostSealOf(site);
        if (receiver.fork().isPresent()) {
            connections.sendTo(
                    site, new FrameMessage.LogLacksRecords(receiver.fork().get().from()), now);
            connections.sendTo(
                    site,
                    new FrameMessage.LogWentBack(Math.max(lostSeal, sites.logs().newestSealOf(site))),
                    now);
        } else if (lostSeal > 0 && receiver.site().losses().stream().anyMatch(origin::awaitsCheckOf)) {
            connections.sendTo(site, new FrameMessage.LogWentBack(lostSeal), now);
        }
    }

    /** Applies some of the frames that have come, a batch from each site in turn. The caller awaits their sync before its turn ends. */
    public List<WindowStore.News> receive(KnownViews views, ToIntFunction<WindowId> copies, Now now) {
        boolean hasWritten = membership.storePeersLogs();
        List<SiteReceiver> turn = withFrames.takeDecoded(now);
        owesAcknowledgements = !turn.isEmpty() || connections.hasUnconfirmedBulk();
        List<WindowStore.Arrival> arrivals = workerPool.map(turn, receiver -> take(receiver, views, now)).stream()
                .flatMap(List::stream)
                .toList();
        withFrames.onTaken(turn);
        withFrames.onCommitted(
                arrivals.stream().mapToLong(one -> one.frame().reports().size()).sum(), now);
        witnesses.onFrames(arrivals);
        boolean mustSync = hasWritten || now.since(syncedAt) >= IDLE_SYNC_MILLIS;
        if (mustSync && arrivals.isEmpty()) {
            store.sync(); // Otherwise the commit syncs it.
        }
        syncedAt = mustSync || !arrivals.isEmpty() ? now.elapsed() : syncedAt;
        List<WindowStore.News> news = arrivals.isEmpty() ? List.of() : commit(arrivals, copies);
        turn.stream()
                .filter(receiver -> windowStore.excessOf(receiver.site().name()).isPresent())
                .forEach(SiteReceiver::dropChain);
        return news;
    }

    private List<WindowStore.News> commit(List<WindowStore.Arrival> arrivals, ToIntFunction<WindowId> copies) {
        var progress = new ArrayList<Store.Change>();
        arrivals.forEach(one -> progress.addAll(sites.logs().onFrame(one.site(), one.log(), one.progress())));
        return windowStore.apply(arrivals, progress, copies).syncInBackground(workerPool);
    }

    private List<WindowStore.Arrival> take(SiteReceiver receiver, KnownViews views, Now now) {
        sites.addUpTraffic(receiver, now);
        return receiver.takeDecoded(views, frameLimit, now);
    }

    /** Acknowledges what was last received, and returns whether there was any. */
    public boolean acknowledge(Now now) {
        if (!owesAcknowledgements) {
            return false;
        }
        owesAcknowledgements = false;
        sites.active().forEach(receiver -> receiver.acknowledge(pace, now));
        connections.confirmBulk(now);
        reply(now);
        return true;
    }

    /** Sends each site its acknowledgements and orders, by the way that its frames came. */
    public void reply(Now now) {
        List<SiteReceiver> due =
                sites.active().stream().filter(SiteReceiver::hasReplies).toList();
        Iterator<List<byte[]>> replies =
                workerPool.map(due, receiver -> encodeReplies(receiver, now)).iterator();
        for (SiteReceiver receiver : due) {
            Optional<Session> way = receiver.isRelayed()
                    ? Optional.ofNullable(peer.session())
                    : connections.sessionOf(receiver.site().name());
            replies.next().forEach(reply -> way.ifPresent(session -> session.sendEncoded(reply, now)));
        }
    }

    private static List<byte[]> encodeReplies(SiteReceiver receiver, Now now) {
        var encoded = new ArrayList<byte[]>();
        for (Message.ToSite reply : receiver.takeReplies(now)) {
            encoded.add(MessageCodec.encode(
                    receiver.isRelayed() ? new Relayed(receiver.site().name(), reply) : reply));
            if (reply instanceof OrderMessage.Orders orders) {
                receiver.traffic().onOrders(orders, encoded.getLast().length, now);
            }
        }
        return encoded;
    }

    /** Whether acknowledgements are owed, or some frame can be applied or its decoding begun. */
    public boolean hasWork() {
        return owesAcknowledgements || withFrames.hasWork();
    }
}
