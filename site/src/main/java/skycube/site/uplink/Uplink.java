package skycube.site.uplink;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.SchemaGrowth;
import skycube.cube.SpillFiles;
import skycube.cube.ViewDemand;
import skycube.site.CatalogAndVoteLog;
import skycube.site.Cube;
import skycube.site.RecordsBehindException;
import skycube.site.SiteSchema;
import skycube.site.log.state.RestoredLogVerdict;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.Lost;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.KeptFrom;
import skycube.wire.LinkControl;
import skycube.wire.LogHistory;
import skycube.wire.LogThrottle;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.SchemaFormat;
import skycube.wire.Session;
import skycube.wire.SessionMessage;
import skycube.wire.TailMessage;

/** A site's side of the wide-area protocol. It runs on every node, and speaks only while that node leads. */
public final class Uplink implements Endpoint {
    /** The {@link Parts#clock} of a simulation. */
    public static final LongSupplier WORK_TAKES_NO_TIME = () -> 0;

    private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);
    /** After this long without a hub the chain ends, and memory stays flat however long the outage lasts. */
    private static final long ABANDON_MILLIS = 45_000;
    /** A hub that keeps losing the chain must not keep the other from getting anything out of it. */
    private static final long CHAIN_GAP_MILLIS = 2_000;

    private static final long TURN_MILLIS = 40;

    /**
     * @param demands what the catalog asks of this site; it is never older than the catalog that was read before it
     * @param leadingTerm see {@link SiteLog#leadingTerm}
     * @param history see {@link SiteLog#history}
     * @param tunnels by the name of each other node of the site, what dials a hub through that node
     * @param memoryBytes how much the uplink may hold for sealed windows that it could load again
     * @param clock elapsed milliseconds, which also pass within a poll
     */
    public record Parts(
            ClusterLayout layout,
            ClusterLayout.Site site,
            Cube cube,
            CatalogAndVoteLog catalog,
            Supplier<List<ViewDemand>> demands,
            Supplier<OptionalLong> leadingTerm,
            Supplier<LogHistory> history,
            Connection.Dialer dialer,
            SortedMap<String, Connection.Dialer> tunnels,
            FrameCodec codec,
            LinkControl budget,
            RandomGenerator random,
            long memoryBytes,
            OutboxBudget outboxes,
            LongSupplier clock,
            LeadDoubt leadDoubt) {

        /** For a node that is never in doubt whether it still leads. */
        public Parts(
                ClusterLayout layout,
                ClusterLayout.Site site,
                Cube cube,
                CatalogAndVoteLog catalog,
                Supplier<List<ViewDemand>> demands,
                Supplier<OptionalLong> leadingTerm,
                Supplier<LogHistory> history,
                Connection.Dialer dialer,
                SortedMap<String, Connection.Dialer> tunnels,
                FrameCodec codec,
                LinkControl budget,
                RandomGenerator random,
                long memoryBytes,
                OutboxBudget outboxes,
                LongSupplier clock) {
            this(
                    layout,
                    site,
                    cube,
                    catalog,
                    demands,
                    leadingTerm,
                    history,
                    dialer,
                    tunnels,
                    codec,
                    budget,
                    random,
                    memoryBytes,
                    outboxes,
                    clock,
                    () -> 0);
        }
    }

    /** See {@link SiteLog#leadDoubtMillis}. */
    public interface LeadDoubt {
        long millis();
    }

    /** For metrics. Rates are in bytes a second. */
    public record Stats(long bytesSent, long framesSent, long chainsBegun, long linkRate, long backlogBytes) {}

    private record Broadcast(FrameScheduler feed, FrameDelivery delivery, FrameCredit credit, long beganAt) {}

    private final Parts parts;
    private final SiteSchema schema;
    private final LinkControl budget;
    private final List<HubConnection> lines;
    private final ControlHandler control;
    private final TailSender tails;
    private final LogThrottle hangUps = new LogThrottle();

    private OptionalLong term = OptionalLong.empty();
    /** It ends with this node's own epoch while the node leads, and holds every position that is reported. */
    private LogHistory history = LogHistory.EMPTY;

    private @Nullable Broadcast broadcast;
    private KeptFrom toldKeptFrom = KeptFrom.NONE;
    private boolean chainHasOrders;
    private long newestEpochOnCopies;
    private long turnAt = Now.LONG_AGO;
    private long chainsBegun;
    private long framesSent;
    private long bytesSent;
    private volatile Stats stats = new Stats(0, 0, 0, 0, 0);
    private volatile OldestNeededTimes needs = OldestNeededTimes.UNKNOWN;
    private volatile boolean knowsAllQueries;
    private volatile long sealedBefore;
    private volatile long regionsKnownThrough;
    private volatile long storedCheckedEpoch;
    private volatile long checkedEpoch;
    private volatile RestoredLogVerdict copyCheck = RestoredLogVerdict.NONE;
    private volatile Optional<String> schemaConflict = Optional.empty();

    public Uplink(Parts parts) {
        this.parts = parts;
        schema = new SiteSchema(parts.layout().schema(), parts.catalog()::catalog);
        budget = parts.budget();
        control = new ControlHandler(parts.catalog(), this::fitsRecords);
        lines = parts.layout().hubs().stream()
                .sorted(Comparator.comparing(hub -> !hub.equals(parts.site().home())))
                .map(hub -> new HubConnection(parts.site().name(), hub, parts.dialer(), parts.tunnels(), budget))
                .toList();
        tails = new TailSender(parts.cube(), lines, parts.memoryBytes());
    }

    @Override
    public void onMessage(Connection from, byte[] bytes, Now now) {
        for (HubConnection line : lines) {
            Session session = line.dialing().sessionOn(from);
            try {
                Message message = session == null ? null : MessageCodec.decode(bytes);
                if (message instanceof CatalogMessage.Definitions(var entries, var _)) {
                    entries.forEach(signed -> noteSchema(signed.entry()));
                }
                if (session != null && message != null && !session.handle(message)) {
                    handle(line, session, message, now);
                }
            } catch (CorruptException e) {
                if (hangUps.admits(line.hub() + ": " + e.getMessage(), now)) {
                    LOG.warn("Hanging up on hub {}: {}", line.hub(), e.getMessage());
                }
                line.dialing().hangUp(from, now);
            }
        }
    }

    @Override
    public void onClose(Connection connection, Now now) {
        lines.forEach(line -> line.dialing().hangUp(connection, now));
    }

    @Override
    public void poll(Now now) {
        publishStats();
        LogHistory written = parts.history().get();
        OptionalLong leading = parts.leadingTerm().get();
        if (written != parts.history().get()) {
            return; // An epoch began between the two readings, so the term may not be that history's.
        }
        if (!leading.equals(term) || written != history) {
            term = leading;
            knowsAllQueries = false;
            history = written;
            newestEpochOnCopies = history.epochs().stream()
                    .filter(LogHistory.Epoch::beganOnCopies)
                    .mapToLong(LogHistory.Epoch::id)
                    .reduce(0, (_, later) -> later);
            checkedEpoch = 0;
            copyCheck = RestoredLogVerdict.NONE;
            tails.reset();
            endChain();
            lines.forEach(line -> line.dialing().restart(0, now));
        }
        if (leading.isEmpty()) {
            return;
        }
        Catalog catalog = parts.catalog().catalog();
        control.sendVotes(now);
        if (control.takeHasForgotten(catalog)) {
            // The forged entries may have replaced genuine ones, which only a new session finds to be missing.
            lines.forEach(line -> line.dialing().restart(0, now));
        }
        for (HubConnection line : lines) {
            // That hub's last orders may be lost, and only a frame tells the other that it must give its own.
            if (line.poll(leading.getAsLong(), catalog, reachesAnother(line), now) && broadcast != null) {
                broadcast.feed().breakSilence();
            }
            if (line.dialing().hasFailedOver()) {
                lines.stream().filter(other -> other != line).forEach(other -> other.onOtherLineFailedOver(now));
            }
        }
        knowsAllQueries = lines.stream().anyMatch(HubConnection::knowsAllQueries);
        shareCatalog(catalog, now);
        for (HubConnection line : lines) {
            regionsKnownThrough = Math.max(regionsKnownThrough, line.confirmCatalog(sealedBefore, now));
        }
        noteCheckedEpoch(catalog);
        noteIfCopyIsFollowed();
        renewChain(leading.getAsLong(), now);
        try {
            if (broadcast != null) {
                send(broadcast.feed(), broadcast.delivery(), broadcast.credit(), now);
            }
        } catch (SpillFiles.NoRoomException e) {
            // Only the chain's own tables are half changed, and the site can go on saving records without them.
            LOG.warn("Beginning the chain anew, since neither heap nor disk has room for it: {}", e.toString());
            var _ = discardOrders(now);
        } catch (RecordsBehindException e) {
            LOG.info("Ending the chain: {}", e.getMessage()); // This node has stopped leading during this turn.
            var _ = discardOrders(now);
        }
    }

    /** A new chain is made from the cube alone. A failure in one that has had no orders is this node's own. */
    @Override
    public boolean discardOrders(Now now) {
        boolean hadOrders = chainHasOrders;
        endChain();
        lines.forEach(line -> line.dialing().restart(CHAIN_GAP_MILLIS, now));
        return hadOrders;
    }

    /** As of the start of the last poll. Any thread may ask. */
    public Stats stats() {
        return stats;
    }

    private void publishStats() {
        stats = new Stats(
                bytesSent,
                framesSent,
                chainsBegun,
                budget.bytesPerSecond(),
                broadcast == null ? 0 : broadcast.feed().backlogBytes());
    }

    /** What the hubs last said that they need for final answers. Any thread may ask. */
    public OldestNeededTimes needs() {
        return needs;
    }

    /** Whether this node leads, and its catalog has every query that either hub has acknowledged. Any thread may ask. */
    public boolean knowsAllQueries() {
        return knowsAllQueries;
    }

    /**
     * The site has every change of region that holds from the returned time or an earlier one, since hubs agree on a region
     * before it holds. The uplink goes on to find that out for the given time. Any thread may ask.
     */
    public long confirmRegions(long sealedTime) {
        sealedBefore = sealedTime;
        return regionsKnownThrough;
    }

    /**
     * Takes the {@link Origin#checkedEpoch} that the site's log has, and returns the one that it should store, or 0. Any thread
     * may ask.
     */
    public long confirmEpoch(long stored) {
        storedCheckedEpoch = stored;
        return checkedEpoch;
    }

    /** What the hubs have told this leader of its log's newest start on copied folders. Any thread may ask. */
    public RestoredLogVerdict copyCheck() {
        return copyCheck;
    }

    /** Says why no hub could ever count this site's records, if a hub has shown so. Any thread may ask. */
    public Optional<String> schemaConflict() {
        return schemaConflict;
    }

    private void noteIfCopyIsFollowed() {
        if (newestEpochOnCopies != 0
                && copyCheck.epoch() == 0
                && broadcast != null
                && lines.stream().anyMatch(broadcast.delivery()::isFollowedBy)) {
            copyCheck = RestoredLogVerdict.passed(history);
        }
    }

    private void noteCheckedEpoch(Catalog catalog) {
        if (checkedEpoch != newestEpochOnCopies
                && broadcast != null
                && isFollowedByEveryHub(broadcast.delivery(), catalog)) {
            checkedEpoch = newestEpochOnCopies;
        }
    }

    /** It goes by the fleet, since this node's topology may lack a hub. */
    private boolean isFollowedByEveryHub(FrameDelivery delivery, Catalog catalog) {
        List<String> followers = lines.stream()
                .filter(delivery::isFollowedBy)
                .map(HubConnection::hub)
                .toList();
        return catalog.fleet()
                .filter(fleet -> followers.containsAll(fleet.hubNames()))
                .isPresent();
    }

    private void noteSchema(Catalog.Entry entry) {
        if (entry instanceof Fleet fleet && !fitsRecords(fleet)) {
            schemaConflict = Optional.of(("this site began with the schema %s, but the cluster has %s, so no hub could"
                            + " count its records. Export what it has saved, stop its three nodes, start them on empty"
                            + " folders with the cluster's schema, and send those records again")
                    .formatted(SchemaFormat.describe(parts.layout().schema()), SchemaFormat.describe(fleet.schema())));
        }
    }

    private void handle(HubConnection line, Session session, Message message, Now now) {
        switch (message) {
            case TailMessage wanted -> line.tails().onMessage(session, wanted);
            case Taken taken -> line.tails().onTaken(taken, now);
            case FlowControl flowControl -> {
                line.onOutlook(session, flowControl);
                Catalog catalog = parts.catalog().catalog();
                needs = OldestNeededTimes.of(
                        lines.stream().filter(each -> each.isIn(catalog)).toList(), catalog);
            }
            case CatalogMessage.Unproved(var digests) -> control.onUnproved(digests);
            case FleetMessage.ToVoter(var request) -> control.onRequest(request, line::sendVote, now);
            case FrameMessage.LogWentBack(long lostSeal) ->
                copyCheck = copyCheck.with(RestoredLogVerdict.failed(history, lostSeal));
            case SessionMessage.Refused(String reason) -> line.onRefused(reason, now);
            case Relayed(String site, FleetMessage.ToVoter(var request)) ->
                control.onRequest(request, (vote, later) -> line.sendVote(new Relayed(site, vote), later), now);
            case Relayed(var _, Message.ToSite inner) ->
                lines.stream().filter(other -> other != line).forEach(other -> onReply(other, inner, now));
            case Message.ToSite reply -> onReply(line, reply, now);
            default ->
                throw new CorruptException(
                        "a hub does not send " + message.getClass().getSimpleName());
        }
    }

    private boolean reachesAnother(HubConnection line) {
        return lines.stream().anyMatch(other -> other != line && other.isUp());
    }

    private void onReply(HubConnection hub, Message.ToSite reply, Now now) {
        switch (reply) {
            case Ack ack -> {
                hub.onDelivered(ack.chain(), ack.next(), ack.waitedMillis(), now);
                if (ack.gap() && inChain(ack.chain()).isEmpty()) {
                    hub.abandon(ack.chain());
                }
                inChain(ack.chain()).ifPresent(current -> {
                    current.delivery().onAck(hub, ack, now);
                    current.credit().onAck(ack, now);
                });
            }
            case Lost(FrameChainId chain) -> {
                hub.abandon(chain);
                inChain(chain).ifPresent(current -> current.delivery().onLost(hub));
            }
            case FleetMessage.ToVoter _ ->
                throw new IllegalArgumentException("a request for a vote is not about a chain");
            case Orders orders ->
                inChain(orders.chain()).ifPresent(current -> {
                    chainHasOrders = true;
                    current.feed().onOrders(orders, now);
                });
        }
    }

    private Optional<Broadcast> inChain(FrameChainId chain) {
        return Optional.ofNullable(broadcast)
                .filter(current -> current.delivery().chain().equals(chain));
    }

    private void shareCatalog(Catalog catalog, Now now) {
        List<Session> sessions = lines.stream()
                .flatMap(line -> Stream.ofNullable(line.dialing().session()))
                .toList();
        if (control.shareCatalog(catalog, sessions, now) && broadcast != null) {
            passOnDemands(broadcast.feed(), now);
        }
    }

    /** A node stops if its log holds a fleet that its topology contradicts, and the records' fields cannot be changed. */
    private boolean fitsRecords(Catalog.Entry entry) {
        return !(entry instanceof Fleet fleet)
                || SchemaGrowth.fieldsFit(parts.layout().schema(), fleet.schema());
    }

    private void renewChain(long leadingTerm, Now now) {
        if (broadcast != null) {
            FrameDelivery.State state = now.since(broadcast.beganAt()) < CHAIN_GAP_MILLIS
                    ? FrameDelivery.State.RUNNING
                    : broadcast.delivery().state();
            // Only a chain's first frame tells the hubs from when the site has kept a field.
            boolean isOutdated = !toldKeptFrom.equals(parts.catalog().keptFrom());
            if (state == FrameDelivery.State.BROKEN
                    || isOutdated
                    || now.since(broadcast.delivery().heardAt()) > ABANDON_MILLIS) {
                endChain();
            } else if (state == FrameDelivery.State.RENEWAL_DUE) {
                broadcast.feed().startOver();
                beginChain(broadcast.feed(), leadingTerm, now);
            }
        }
        if (broadcast == null && lines.stream().anyMatch(HubConnection::isUp)) {
            beginChain(new FrameScheduler(parts, schema, now), leadingTerm, now);
        }
    }

    private void beginChain(FrameScheduler feed, long leadingTerm, Now now) {
        var chain = new FrameChainId(leadingTerm, chainsBegun++);
        LOG.info("Beginning {}", chain);
        toldKeptFrom = parts.catalog().keptFrom();
        var origin = new Origin(
                SchemaFormat.digest(schema.get().founding(), parts.site().name()),
                history.abridged(Origin.EPOCHS),
                storedCheckedEpoch,
                toldKeptFrom);
        broadcast = new Broadcast(
                feed, new FrameDelivery(chain, origin, lines, budget, now), new FrameCredit(), now.elapsed());
        passOnDemands(feed, now);
    }

    private void passOnDemands(FrameScheduler feed, Now now) {
        SortedMap<Long, List<ViewDemand>> byView = byView(parts.demands().get());
        feed.demand(byView, now);
        tails.demand(byView);
    }

    static SortedMap<Long, List<ViewDemand>> byView(List<ViewDemand> demands) {
        return demands.stream().collect(Collectors.groupingBy(ViewDemand::id, TreeMap::new, Collectors.toList()));
    }

    private void endChain() {
        chainHasOrders = false;
        if (broadcast != null) {
            broadcast.feed().close();
            broadcast = null;
        }
    }

    private void send(FrameScheduler feed, FrameDelivery delivery, FrameCredit credit, Now now) {
        delivery.poll(now);
        // Looking over every view takes a while, and what gathers meanwhile shares a frame.
        if (now.since(turnAt) < TURN_MILLIS) {
            return;
        }
        turnAt = now.elapsed();
        feed.poll(notice -> lines.forEach(line -> line.send(notice, now)), now);
        tails.poll(feed.sealedBefore(), history.newest().id(), now);
        feed.setTailBytes(tails.backlogBytes());
        feed.heed(
                lines.stream()
                        .filter(HubConnection::isUp)
                        .map(HubConnection::flowControl)
                        .toList(),
                now);
        feed.heed(credit);
        if (!delivery.hasRoom()) {
            return;
        }
        Optional<FrameScheduler.Built> built =
                feed.build(delivery.nextNumber(), delivery.bytesPerSecond(), budget.boldestBytes(), now);
        // A deposed leader's cube may have moved on into the next epoch. The next poll ends the chain.
        if (parts.history().get() == history) {
            built.ifPresent(frame -> sendFrame(frame, delivery, credit, now));
            bytesSent += turnAt == Now.LONG_AGO ? 0 : tails.send(now);
        }
    }

    /** After a large frame there may be more to report, so the next turn comes at once, and tails wait for it. */
    private void sendFrame(FrameScheduler.Built built, FrameDelivery delivery, FrameCredit credit, Now now) {
        credit.onSent(built.frame().length);
        FrameMessage.Progress marked = built.progress().with(parts.catalog().newestMark());
        delivery.add(new FrameScheduler.Built(built.frame(), marked), now);
        framesSent++;
        bytesSent += built.frame().length;
        turnAt = built.frame().length > 10_000 ? Now.LONG_AGO : turnAt;
    }
}
