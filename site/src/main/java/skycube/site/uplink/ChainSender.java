package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.site.SiteSchema;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.FleetMessage;
import skycube.wire.FlowMessage.Watched;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.Lost;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.LinkControl;
import skycube.wire.LogHistory;
import skycube.wire.Message;
import skycube.wire.Moment;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.SchemaFormat;
import skycube.wire.Session;
import skycube.wire.vote.SealDigest;

/** Begins, renews and ends a leader's chain of frames, and sends its frames and the tails in the room that those leave. */
final class ChainSender {
    private static final Logger LOG = LoggerFactory.getLogger(ChainSender.class);
    /** After this long without a hub the chain ends, and memory stays flat however long the outage lasts. */
    private static final long ABANDON_MILLIS = 45_000;
    /** A hub that keeps losing the chain must not keep the other from getting anything out of it. */
    static final long CHAIN_GAP_MILLIS = 2_000;

    private static final long TURN_MILLIS = 40;

    private record Chain(FrameSource scheduler, FrameDelivery delivery, FrameCredit credit, long beganAt) {}

    private final Uplink.Parts parts;
    private final ReportSource reports;
    private final SiteSchema schema;
    private final LinkControl budget;
    private final List<HubConnection> hubs;
    private final LongSupplier checkedEpoch;
    private final TailSender tails;
    private final WatchedViews watched = new WatchedViews();

    private LogHistory history = LogHistory.EMPTY;
    private @Nullable Chain running;
    private AddedFieldStartTimes toldKeptFrom = AddedFieldStartTimes.NONE;
    private boolean hasOrders;

    /** Whether the running chain took over from one that a hub was following. */
    private boolean isRenewed;

    private SealDigest sentMark = SealDigest.NONE;
    private long turnAt = Now.LONG_AGO;
    private long chainsBegun;
    private long framesSent;
    private long bytesSent;

    /** @param checkedEpoch gives the {@link Origin#checkedEpoch} */
    ChainSender(Uplink.Parts parts, ReportSource reports, List<HubConnection> hubs, LongSupplier checkedEpoch) {
        this.parts = parts;
        this.reports = reports;
        this.hubs = hubs;
        this.checkedEpoch = checkedEpoch;
        schema = new SiteSchema(parts.layout().schema(), parts.catalog()::catalog);
        budget = parts.budget();
        tails = new TailSender(reports, hubs, parts.memoryBytes());
    }

    /** Ends the chain and drops the tails, since the log has that history from now on. */
    void reset(LogHistory written) {
        history = written;
        tails.reset();
        end();
    }

    /** Whether a hub has given orders for the running chain. */
    boolean hasOrders() {
        return hasOrders;
    }

    /** The names of the hubs that follow the running chain. */
    List<String> followers() {
        return running == null
                ? List.of()
                : hubs.stream()
                        .filter(running.delivery()::isFollowedBy)
                        .map(HubConnection::hub)
                        .toList();
    }

    Uplink.Stats stats() {
        long backlogBytes = running == null ? 0 : running.scheduler().backlogBytes();
        return new Uplink.Stats(bytesSent, framesSent, chainsBegun, budget.bytesPerSecond(), backlogBytes);
    }

    /** Has a frame sent soon, even if there is nothing to report. */
    void breakSilence() {
        if (running != null) {
            running.scheduler().breakSilence();
        }
    }

    void onReply(HubConnection hub, Message.ToSite reply, Moment arrival, Now now) {
        switch (reply) {
            case Ack ack -> {
                hub.onAck(ack, arrival);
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
                    hasOrders = true;
                    current.scheduler().onOrders(orders, now);
                });
        }
    }

    void onWatched(Session from, Watched change) {
        watched.onMessage(from, change);
    }

    /** Ends a chain that is broken or outdated, and begins one if a hub is there for it. */
    void renew(long leadingTerm, Now now) {
        if (watched.update(this::isOpen)) {
            passOnDemands(now);
        }
        if (running != null) {
            FrameDelivery.State state = now.since(running.beganAt()) < CHAIN_GAP_MILLIS
                    ? FrameDelivery.State.RUNNING
                    : running.delivery().state();
            // Only a chain's first frame tells the hubs from when the site has kept a field.
            boolean isOutdated = !toldKeptFrom.equals(parts.catalog().keptFrom());
            if (state == FrameDelivery.State.BROKEN
                    || isOutdated
                    || now.since(running.delivery().heardAt()) > ABANDON_MILLIS) {
                end();
            } else if (state == FrameDelivery.State.RENEWAL_DUE
                    || running.scheduler().needsNewChain()) {
                running.scheduler().startOver();
                beginChain(running.scheduler(), leadingTerm, now);
                isRenewed = true;
            }
        }
        if (running == null && hubs.stream().anyMatch(HubConnection::isUp)) {
            beginChain(reports.beginFrames(now), leadingTerm, now);
            isRenewed = false;
        }
    }

    void standBy(boolean mayRehearse, Now now) {
        if (running == null) {
            reports.standBy(mayRehearse, now);
        }
    }

    void passOnDemands(Now now) {
        if (running != null) {
            SortedMap<Long, List<ViewDemand>> byView =
                    byView(watched.applyTo(parts.demands().get()));
            running.scheduler().demand(byView, now);
            reports.demand(byView);
        }
    }

    void end() {
        hasOrders = false;
        if (running != null) {
            running.scheduler().close();
            running = null;
        }
    }

    void send(Now now) {
        if (running != null) {
            send(running.scheduler(), running.delivery(), running.credit(), now);
        }
    }

    private void send(FrameSource scheduler, FrameDelivery delivery, FrameCredit credit, Now now) {
        delivery.poll(now);
        // Looking over every view takes a while, and what gathers meanwhile shares a frame.
        if (now.since(turnAt) < TURN_MILLIS) {
            return;
        }
        turnAt = now.elapsed();
        scheduler.poll(notice -> hubs.forEach(hub -> hub.send(notice, now)), now);
        tails.poll(scheduler.sealedBefore(), history.newest().id(), now);
        scheduler.setTailBytes(tails.backlogBytes());
        scheduler.heed(
                hubs.stream()
                        .filter(HubConnection::isUp)
                        .map(HubConnection::flowControl)
                        .toList(),
                now);
        scheduler.heed(credit);
        if (!delivery.hasRoom() || credit.isOverdrawn()) {
            return;
        }
        Optional<FrameSource.Built> built =
                scheduler.build(delivery.nextNumber(), delivery.bytesPerSecond(), budget.boldestBytes(), now);
        // A deposed leader's cube may have moved on into the next epoch. The next poll ends the chain.
        if (parts.history().get() == history) {
            built.ifPresent(frame -> sendFrame(frame, scheduler, delivery, credit, now));
            bytesSent += turnAt == Now.LONG_AGO ? 0 : tails.send(now);
        }
    }

    /** After a large frame there may be more to report, so the next turn comes at once, and tails wait for it. */
    private void sendFrame(
            FrameSource.Built built, FrameSource scheduler, FrameDelivery delivery, FrameCredit credit, Now now) {
        credit.onSent(built.frame().length);
        SealDigest newest = parts.catalog().newestMark();
        if (isRenewed && delivery.nextNumber() == 0 && !sentMark.equals(SealDigest.NONE) && !sentMark.equals(newest)) {
            // By the last chain's mark, a hub sees that this is the same log. Otherwise it would ask, and make no final
            // until the reply.
            scheduler.breakSilence();
        } else {
            sentMark = newest;
        }
        FrameMessage.Progress marked = built.progress().with(sentMark);
        delivery.add(new FrameSource.Built(built.frame(), marked), now);
        framesSent++;
        bytesSent += built.frame().length;
        turnAt = built.frame().length > 10_000 ? Now.LONG_AGO : turnAt;
    }

    private void beginChain(FrameSource scheduler, long leadingTerm, Now now) {
        var chain = new FrameChainId(leadingTerm, chainsBegun++);
        LOG.info("Beginning {}", chain);
        toldKeptFrom = parts.catalog().keptFrom();
        var origin = new Origin(
                SchemaFormat.digest(schema.get().founding(), parts.site().name()),
                history.abridged(Origin.EPOCHS),
                checkedEpoch.getAsLong(),
                toldKeptFrom);
        running = new Chain(
                scheduler, new FrameDelivery(chain, origin, hubs, budget, now), new FrameCredit(), now.elapsed());
        passOnDemands(now);
    }

    private boolean isOpen(Session session) {
        return hubs.stream().anyMatch(hub -> hub.dialing().sessionOn(session.connection()) != null);
    }

    private Optional<Chain> inChain(FrameChainId chain) {
        return Optional.ofNullable(running)
                .filter(current -> current.delivery().chain().equals(chain));
    }

    static SortedMap<Long, List<ViewDemand>> byView(List<ViewDemand> demands) {
        return demands.stream().collect(Collectors.groupingBy(ViewDemand::id, TreeMap::new, Collectors.toList()));
    }
}
