package skycube.site.uplink;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.RestoredLogVerdict;
import skycube.site.log.state.SiteDrain;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FlowMessage.Watched;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage;
import skycube.wire.LinkControl;
import skycube.wire.LogHistory;
import skycube.wire.LogThrottle;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.SchemaFormat;
import skycube.wire.Session;
import skycube.wire.SessionMessage;
import skycube.wire.TailMessage;

/** A site's side of the wide-area protocol. It runs on every node, but sends only while that node leads. */
public final class Uplink implements Endpoint {
    /** The {@link Parts#clock} of a simulation. */
    public static final LongSupplier WORK_TAKES_NO_TIME = () -> 0;

    private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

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

    private final Parts parts;

    private final List<HubConnection> hubConnections;
    private final ControlHandler control;
    private final ChainSender chains;
    private final RestoredLogCheck restoredLog;
    private final RecordRateReporter recordRate = new RecordRateReporter();
    private final LatenessReporter lateness = new LatenessReporter();
    private final LogThrottle hangUps = new LogThrottle();

    private OptionalLong term = OptionalLong.empty();
    /** It ends with this node's own epoch while the node leads, and holds every position that is reported. */
    private LogHistory history = LogHistory.EMPTY;

    private volatile Stats stats = new Stats(0, 0, 0, 0, 0);
    private volatile OldestNeededTimes needs = OldestNeededTimes.UNKNOWN;
    private volatile boolean knowsAllQueries;
    private volatile boolean mayRehearse;
    private volatile long sealedBefore;
    private volatile long regionsKnownThrough;
    private volatile Optional<String> schemaConflict = Optional.empty();

    public Uplink(Parts parts) {
        this(parts, new CubeReports(parts));
    }

    public Uplink(Parts parts, ReportSource reports) {
        this.parts = parts;
        restoredLog = new RestoredLogCheck(parts.site().name());
        control = new ControlHandler(parts.catalog(), this::fitsRecords);
        hubConnections = parts.layout().hubs().stream()
                .sorted(Comparator.comparing(hub -> !hub.equals(parts.site().home())))
                .map(hub ->
                        new HubConnection(parts.site().name(), hub, parts.dialer(), parts.tunnels(), parts.budget()))
                .toList();
        chains = new ChainSender(parts, reports, hubConnections, restoredLog::storedEpoch);
    }

    @Override
    public void onMessage(Connection from, byte[] bytes, Now now) {
        for (HubConnection hubConnection : hubConnections) {
            Session session = hubConnection.dialing().sessionOn(from);
            try {
                Message message = session == null ? null : MessageCodec.decode(bytes);
                if (message instanceof CatalogMessage.Definitions(var entries, var _)) {
                    entries.forEach(signed -> noteSchema(signed.entry()));
                }
                if (session != null && message != null && !session.handle(message)) {
                    handle(hubConnection, session, message, now);
                }
            } catch (CorruptException e) {
                if (hangUps.admits(hubConnection.hub() + ": " + e.getMessage(), now)) {
                    LOG.warn("Hanging up on hub {}: {}", hubConnection.hub(), e.getMessage());
                }
                hubConnection.dialing().hangUp(from, now);
            }
        }
    }

    @Override
    public void onClose(Connection connection, Now now) {
        hubConnections.forEach(hubConnection -> hubConnection.dialing().hangUp(connection, now));
    }

    @Override
    public void poll(Now now) {
        stats = chains.stats();
        LogHistory written = parts.history().get();
        OptionalLong leading = parts.leadingTerm().get();
        if (written != parts.history().get()) {
            return; // An epoch began between the two readings, so the term may not be that history's.
        }
        if (!leading.equals(term) || written != history) {
            term = leading;
            knowsAllQueries = false;
            history = written;
            restoredLog.reset(history);
            chains.reset(history);
            redial(now);
        }
        if (leading.isEmpty()) {
            chains.standBy(mayRehearse, now);
            return;
        }
        Catalog catalog = parts.catalog().catalog();
        control.sendVotes(now);
        if (control.takeHasForgotten(catalog)) {
            // The forged entries may have replaced genuine ones, which only a new session finds to be missing.
            redial(now);
        }
        pollConnections(leading.getAsLong(), catalog, now);
        knowsAllQueries = hubConnections.stream().anyMatch(HubConnection::knowsAllQueries);
        shareCatalog(catalog, now);
        restoredLog.onFollowedBy(chains.followers(), catalog, knowsAllQueries, now);
        for (HubConnection hubConnection : hubConnections) {
            long confirmed = hubConnection.confirmCatalog(sealedBefore, now);
            regionsKnownThrough = Math.max(regionsKnownThrough, restoredLog.hasHeardAHub() ? confirmed : 0);
        }
        recordRate.poll(parts, hubConnections, catalog, now);
        lateness.poll(parts.catalog().latenessMillis(), hubConnections, catalog, now);
        chains.renew(leading.getAsLong(), now);
        chains.standBy(false, now);
        sendOrAbandonChain(now);
    }

    private void redial(Now now) {
        hubConnections.forEach(hubConnection -> hubConnection.dialing().restart(0, now));
    }

    private void pollConnections(long leadingTerm, Catalog catalog, Now now) {
        for (HubConnection hubConnection : hubConnections) {
            // That hub's last orders may be lost, and only a frame tells the other that it must give its own.
            if (hubConnection.poll(leadingTerm, catalog, reachesAnother(hubConnection), now)) {
                chains.breakSilence();
            }
            if (hubConnection.dialing().hasFailedOver()) {
                hubConnections.stream()
                        .filter(other -> other != hubConnection)
                        .forEach(other -> other.onOtherLineFailedOver(now));
            }
        }
    }

    private void sendOrAbandonChain(Now now) {
        try {
            chains.send(now);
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
        boolean hadOrders = chains.hasOrders();
        chains.end();
        hubConnections.forEach(hubConnection -> hubConnection.dialing().restart(ChainSender.CHAIN_GAP_MILLIS, now));
        return hadOrders;
    }

    /** While this is set, a follower practises taking over, again and again. Any thread may call it. */
    public void setRehearsing(boolean isWanted) {
        mayRehearse = isWanted;
    }

    /** As of the start of the last poll. Any thread may ask. */
    public Stats stats() {
        return stats;
    }

    /** What the hubs last said that they need for final answers. Any thread may ask. */
    public OldestNeededTimes needs() {
        return needs;
    }

    /**
     * Nothing from this time on may expire. It is 0 while the site may lack a query, whose {@code since} can ask for all that is
     * still kept. Any thread may ask.
     */
    public long neededFrom() {
        return knowsAllQueries ? needs.from() : 0;
    }

    /** Whether this node leads, and its catalog has every query that either hub has acknowledged. Any thread may ask. */
    public boolean knowsAllQueries() {
        return knowsAllQueries;
    }

    /**
     * Returns what the hubs have told this node of the log, for the log to add to what it has stored. The uplink goes on to ask the hubs
     * whether the catalog has every change of region up to the sealed time. Any thread may ask.
     */
    public HubCheckResults checksOfLog(HubCheckResults stored, long sealedTime) {
        sealedBefore = sealedTime;
        // This is read first, so that a hub's refusal is never stored later than the news that a hub was heard.
        var heard = new HubCheckResults(regionsKnownThrough, schemaConflict, 0, RestoredLogVerdict.NONE);
        // A log on old disks may have forgotten a drain that the fleet still has.
        SiteDrain drain = SiteDrain.in(parts.catalog().catalog(), parts.site().name());
        return restoredLog.findings(stored).with(heard).with(drain);
    }

    /** The id of the newest start on disks that may be old since which a hub has shared its catalog and followed the log, or 0. Any thread may ask. */
    public long followedStart() {
        return restoredLog.followedStart();
    }

    private void noteSchema(Catalog.Entry entry) {
        if (entry instanceof Fleet fleet && !fitsRecords(fleet)) {
            schemaConflict = Optional.of(("this site began with the schema %s, but the cluster has %s, so no hub could"
                            + " count its records. Export what it has saved, stop its three nodes, start them on empty"
                            + " folders with the cluster's schema, and send those records again")
                    .formatted(SchemaFormat.describe(parts.layout().schema()), SchemaFormat.describe(fleet.schema())));
        }
    }

    private void handle(HubConnection hubConnection, Session session, Message message, Now now) {
        switch (message) {
            case TailMessage wanted -> hubConnection.tails().onMessage(session, wanted);
            case SessionMessage.Arrived receipt -> hubConnection.onReceipt(session, receipt);
            case Taken taken -> hubConnection.onTaken(session, taken);
            case FlowControl flowControl -> {
                hubConnection.onFlowControl(session, flowControl);
                Catalog catalog = parts.catalog().catalog();
                needs = OldestNeededTimes.of(
                        hubConnections.stream()
                                .filter(each -> each.isIn(catalog))
                                .toList(),
                        catalog);
            }
            case Watched change -> chains.onWatched(session, change);
            case CatalogMessage.Unproved(var digests) -> control.onUnproved(digests);
            case FleetMessage.ToVoter(var request) -> control.onRequest(request, session, hubConnection::sendVote, now);
            case FrameMessage.LogWentBack(long lostSeal) -> restoredLog.onLogWentBack(hubConnection.hub(), lostSeal);
            case FrameMessage.LogLacksRecords(long from) -> restoredLog.onLogLacksRecords(from);
            case FrameMessage.StartWitnessed witnessed -> restoredLog.onStartWitnessed(witnessed);
            case SessionMessage.Refused(String reason) -> hubConnection.onRefused(reason, now);
            case Relayed(String site, FleetMessage.ToVoter(var request)) ->
                control.onRequest(
                        request, session, (vote, later) -> hubConnection.sendVote(new Relayed(site, vote), later), now);
            case Relayed(var _, Message.ToSite inner) ->
                hubConnections.stream()
                        .filter(other -> other != hubConnection)
                        .forEach(other -> chains.onReply(
                                other, inner, session.connection().messageArrival(), now));
            case Message.ToSite reply ->
                chains.onReply(hubConnection, reply, session.connection().messageArrival(), now);
            default ->
                throw new CorruptException(
                        "a hub does not send " + message.getClass().getSimpleName());
        }
    }

    private boolean reachesAnother(HubConnection hubConnection) {
        return hubConnections.stream().anyMatch(other -> other != hubConnection && other.isUp());
    }

    private void shareCatalog(Catalog catalog, Now now) {
        List<Session> sessions = hubConnections.stream()
                .flatMap(hubConnection ->
                        Stream.ofNullable(hubConnection.dialing().session()))
                .toList();
        if (control.shareCatalog(catalog, sessions, now)) {
            chains.passOnDemands(now);
        }
    }

    /** A node stops if its log holds a fleet that its topology contradicts, and the records' fields cannot be changed. */
    private boolean fitsRecords(Catalog.Entry entry) {
        return !(entry instanceof Fleet fleet)
                || SchemaGrowth.fieldsFit(parts.layout().schema(), fleet.schema());
    }
}
