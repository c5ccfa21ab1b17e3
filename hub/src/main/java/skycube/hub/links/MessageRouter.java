package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.HubDependencies;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.SiteTotalsPart;
import skycube.wire.FleetMessage;
import skycube.wire.FlowMessage;
import skycube.wire.FrameMessage;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.LogThrottle;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage;
import skycube.wire.PeerMessage;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.Session;
import skycube.wire.SessionMessage;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.Declined;
import skycube.wire.TailMessage.TailPage;

/**
 * Decodes each message, checks that its sender may say it, and hands it to the part of the hub that it concerns. A site speaks
 * only for itself: its name comes from its certificate, never from a message.
 */
final class MessageRouter {
    private static final Logger LOG = LoggerFactory.getLogger(MessageRouter.class);

    private final HubDependencies parts;
    private final SiteReceiverRegistry sites;
    private final Connections connections;
    private final PeerHub peer;
    private final CatalogExchange catalogs;
    private final Membership membership;
    private final FrameIntake intake;
    private final VoterLinks voters;
    private final CatalogSyncs syncs;
    private final SiteAdmission admission;
    private final SiteRateTable siteRates;
    private final LogThrottle hangUps = new LogThrottle();

    MessageRouter(
            HubDependencies parts,
            SiteReceiverRegistry sites,
            Connections connections,
            CatalogExchange catalogs,
            Membership membership,
            FrameIntake intake,
            VoterLinks voters,
            CatalogSyncs syncs,
            SiteAdmission admission,
            SiteRateTable siteRates) {
        this.siteRates = siteRates;
        this.admission = admission;
        this.parts = parts;
        this.sites = sites;
        this.connections = connections;
        this.catalogs = catalogs;
        this.membership = membership;
        this.intake = intake;
        this.voters = voters;
        this.syncs = syncs;
        peer = connections.peer();
    }

    /** Hangs up on a sender that breaks the protocol. */
    void onMessage(Connection from, byte[] bytes, Catalog catalog, AnswerMessageListener listener, Now now) {
        boolean isPeer = peer.name().filter(from.peer()::equals).isPresent();
        try {
            Message message = isPeer ? MessageCodec.decode(bytes) : MessageCodec.decodeFromSite(bytes);
            if (message instanceof FleetMessage.MembershipWanted) {
                membership.onMembershipWanted(from, now);
            } else if (membership.takeReplyToCheck(from, message)) {
                DuplicateHubCheck.stopIfRefused(parts.name(), message);
            } else if (isPeer) {
                fromPeer(from, message, catalog, listener, now);
            } else {
                fromSite(from, message, catalog, listener, now);
            }
        } catch (CorruptException e) {
            if (hangUps.admits(from.peer(), now)) {
                LOG.warn("Hanging up on {}: {}", from.peer(), e.getMessage());
            }
            from.close();
            onClose(from, now);
        }
    }

    void onClose(Connection connection, Now now) {
        admission.onClose(connection);
        connections.onClose(connection, now);
    }

    private void fromPeer(Connection from, Message message, Catalog catalog, AnswerMessageListener listener, Now now) {
        if (peer.checkForDuplicate(from, message, now)) {
            return;
        }
        Session session = peer.sessionOn(from, catalog, now);
        requireOwnCertificate(from, message);
        if (session == null) {
            from.close();
        } else if (!isForSession(session, message, now) && !membership.takePeerMessage(message, now)) {
            onPeerMessage(message, from.messageArrival().latest(), catalog, listener, now);
        }
    }

    private void fromSite(Connection from, Message message, Catalog catalog, AnswerMessageListener listener, Now now) {
        if (sites.fleet().hasRemoved(from.peer())) {
            from.close(); // A removed hub learns why when it asks.
            return;
        }
        if (message instanceof FleetMessage.FleetWanted && !admission.admits(from.peer(), now)) {
            from.send(MessageCodec.encode(fleetIn(catalog)));
        } else if (!connections.hasSessionOn(from) && !admission.admits(from.peer(), now)) {
            requireOwnCertificate(from, message);
            admission.onMessageOfOutsider(from, message, catalog, now);
        } else if (admission.wasTurnedAway(from)) {
            from.close();
            onClose(from, now);
        } else {
            fromAdmittedSite(from, message, catalog, listener, now);
        }
    }

    private static Message fleetIn(Catalog catalog) {
        return new CatalogMessage.Definitions(catalog.signedFleet().stream().toList(), true);
    }

    private void fromAdmittedSite(
            Connection from, Message message, Catalog catalog, AnswerMessageListener listener, Now now) {
        SiteSession site = connections.siteSessionOn(from, catalog, now);
        requireOwnCertificate(from, message);
        if (!isForSession(site.session(), message, now)) {
            onSiteMessage(site, message, catalog, listener, now);
        }
    }

    /** Lets the session take a greeting, a pulse or news of the catalog. Returns whether the message was one of these. */
    private boolean isForSession(Session session, Message message, Now now) {
        if (!session.handle(message)) {
            return false;
        }
        peer.refresh();
        session.tellElapsedTime(now); // The site's first frames follow the greeting at once.
        if (message instanceof CatalogMessage.Definitions || message instanceof CatalogMessage.Differences) {
            catalogs.requireRoomForEntries(session.connection().peer());
        }
        return true;
    }

    private void onSiteMessage(
            SiteSession from, Message message, Catalog catalog, AnswerMessageListener listener, Now now) {
        switch (message) {
            case FleetMessage.FleetWanted _ -> from.session().send(fleetIn(catalog), now);
            case FlowMessage.Lateness lateness -> {
                sites.onLateness(from.site(), lateness.millis());
                peer.send(new Relayed(from.site(), lateness), now);
            }
            case FlowMessage.RecordRate rate -> siteRates.onReport(from.site(), rate, now);
            case EncodedFrame frame -> onFrame(from, frame, now);
            case FrameMessage.RenewalOffer(var chain) ->
                sites.find(from.site()).ifPresent(site -> intake.renewals().onOffer(site, chain, now));
            case TailMessage about -> {
                from.pages()
                        .onArrived(
                                bulkBytesOf(about),
                                from.session().connection().messageArrival().latest());
                if (about instanceof Declined) {
                    peer.offer(new Relayed(from.site(), about), 0, now);
                }
                onTailMessage(new TailRoutes.Way(from.site(), from.session(), false), about, listener, now);
            }
            case FleetMessage.FromVoter(var reply) -> voters.onReply(from.site(), reply, catalog, now);
            case Relayed(var _, FleetMessage.FromVoter vote) -> {
                // The other hub repeats its request, and has what it lacks by then.
                if (peer.session() instanceof Session other
                        && other.unconfirmedReplacementsOf(catalog).isEmpty()) {
                    peer.send(new Relayed(from.site(), vote), now);
                }
            }
            case OrderMessage.TooCostly(long view, Span window) ->
                listener.onTooCostly(from.site(), new WindowId(view, window), now);
            case OrderMessage.Gone(long view, Span window) -> {
                // A refused log cannot speak for the records of the one that counts.
                if (sites.find(from.site())
                        .filter(site -> site.fork().isEmpty())
                        .isPresent()) {
                    listener.onGone(from.site(), new WindowId(view, window));
                }
            }
            default ->
                throw new CorruptException(
                        "a site does not send " + message.getClass().getSimpleName());
        }
    }

    private void onFrame(SiteSession from, EncodedFrame frame, Now now) {
        FrameValidator.check(frame);
        from.onFrame(frame.chain(), now);
        Session session = from.session();
        intake.onFrame(
                        from.site(),
                        frame,
                        false,
                        session.connection().messageArrival().latest(),
                        now)
                .ifPresent(reason -> session.send(new SessionMessage.Refused(reason), now));
    }

    private void onPeerMessage(
            Message message, long arrivedAt, Catalog catalog, AnswerMessageListener listener, Now now) {
        switch (message) {
            case PeerMessage.PresentSince since -> peer.uptimeExchange().onMessage(since);
            case PeerMessage.SiteRates rates -> siteRates.merge(rates, now);
            case PeerMessage.LinkBytes(String site, var byView) ->
                sites.find(site).ifPresent(of -> of.traffic().onPeersBytes(byView, now));
            case PeerMessage.WindowsJudged judged ->
                peer.uptimeExchange().judgedWindows().onMessage(judged);
            case FlowMessage.Watched change -> peer.watchedViews().onPeerMessage(change, now);
            case Relayed(String site, Message.ToSite reply) -> connections.sendTo(site, new Relayed(site, reply), now);
            case Relayed(String site, EncodedFrame frame) -> {
                peer.onBulk(frame.frame().length, arrivedAt);
                // The site hears of a refusal when it turns to this hub for want of acknowledgements.
                var _ = intake.onFrame(site, frame, true, arrivedAt, now);
            }
            case Relayed(String site, FleetMessage.FromVoter(var reply)) -> voters.onReply(site, reply, catalog, now);
            case Relayed(String site, CatalogMessage.ChangesWanted(long request)) ->
                syncs.onRelayWanted(site, request, catalog, now);
            case Relayed(String site, CatalogMessage.ChangesSent(long request)) -> syncs.onRelayDone(site, request);
            case Relayed(String site, FlowMessage.Lateness(long millis)) -> sites.onLateness(site, millis);
            case PeerMessage.Clock clock -> sites.time().onPeerClock(clock, arrivedAt);
            case Relayed(String site, TailMessage about) -> {
                peer.onBulk(bulkBytesOf(about), arrivedAt);
                onTailMessage(new TailRoutes.Way(site, requireNonNull(peer.session()), true), about, listener, now);
            }
            case Taken taken -> peer.onTaken(taken);
            default -> {
                peer.onBulk(bulkBytesOf(message), arrivedAt);
                listener.onPeerMessage(message, now);
            }
        }
    }

    private void onTailMessage(TailRoutes.Way way, TailMessage message, AnswerMessageListener listener, Now now) {
        sites.find(way.site()).ifPresent(site -> site.traffic().onTailBytes(bulkBytesOf(message), now));
        listener.onTailMessage(way, message);
    }

    private static int bulkBytesOf(Message message) {
        return switch (message) {
            case TailPage page -> page.piece().page().size();
            case FinalPart part -> part.bytes().length;
            case SiteTotalsPart part -> part.bytes().length;
            default -> 0;
        };
    }

    /** Chains of different sites have equal names, so one site's frames could pass for the next in another's chain. */
    private static void requireOwnCertificate(Connection from, Message message) {
        if (message instanceof SessionMessage.Hello hello && !hello.sender().equals(from.peer())) {
            throw new CorruptException("it is a node of %s with a certificate of %s. Give that node its own certificate"
                    .formatted(hello.sender(), from.peer()));
        }
    }
}
