package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.asks.SiteOrderBatcher;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.ChainCheck.Refusal;
import skycube.hub.links.FrameInbox.Decoded;
import skycube.hub.links.FrameInbox.Waiting;
import skycube.hub.model.CpuMeter;
import skycube.hub.model.RetentionHold;
import skycube.hub.model.SiteStatus;
import skycube.wire.FleetSite;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.Lost;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.FrameMessage.Role;
import skycube.wire.Message;
import skycube.wire.RateLimit;
import skycube.wire.Report;

/** Follows one site's chain of frames, by whichever way they come, and carries the hub's replies. Answers see only its {@link #standing}. */
public final class SiteReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(SiteReceiver.class);
    /** An earlier term's chain is taken up only once the present one has gone quiet. */
    private static final long QUIET_MILLIS = 10_000;

    private static final long LONG_WAIT_MILLIS = 2_000;

    /** A larger frame would hold up all else between the hubs. The site sends it to the other hub itself. */
    private static final int MAX_RELAYED_BYTES = 4 << 20;

    private final FrameCodec codec;
    private final FrameInbox inbox;
    private final List<Message.ToSite> replies = new ArrayList<>();
    private final SiteTrafficMeter traffic = new SiteTrafficMeter();
    private final SiteRecency recency;
    private final ChainCheck check;

    /** A site's own pace is far below these. What is over them is ignored, and the site sends it again. */
    private final RateLimit newChains = new RateLimit(100, 1_000);

    private final RateLimit relays = new RateLimit(2_000, 10);
    private final RateLimit firstFrameRelays = new RateLimit(100, 1_000);
    private FleetSite site;
    private @Nullable EncodedFrame firstFrame;
    private FrameChainId chain = FrameChainId.NONE;
    private FrameCodec.@Nullable Decoder decoder;
    /** The frames before these numbers are in the inbox, and on disk. */
    private long received;

    private long applied;
    private List<Waiting> unacknowledged = List.of();
    /** Of the last batch's first frame, from its arrival until it was on disk. */
    private long waitedMillis;

    private SiteOrderBatcher orders = new SiteOrderBatcher();

    private long vouchedEpoch;
    private boolean relayed;
    private boolean leads;

    private long appliedAt = Now.LONG_AGO;

    private long chainBeganAt;
    private long leadChangedAt = Now.LONG_AGO;
    /** It is {@link Now#LONG_AGO} until the chain has carried a group. */
    private long firstGroupsAt = Now.LONG_AGO;

    private long leaderChangedAt = Now.LONG_AGO;

    SiteReceiver(
            FleetSite site,
            PeerLogProgress peerLog,
            FrameCodec codec,
            CpuMeter cpu,
            long earlierSilenceMillis,
            Now now) {
        recency = new SiteRecency(earlierSilenceMillis, now);
        check = new ChainCheck(site.name(), peerLog);
        this.site = site;
        this.codec = codec;
        inbox = new FrameInbox(cpu);
    }

    public FleetSite site() {
        return site;
    }

    void update(FleetSite newVersion) {
        site = newVersion;
    }

    /** The hubs' finals with this site can differ if their windows end in this span, which is cut off at that time. */
    public Optional<Span> divergenceUpTo(long time) {
        return peerLog()
                .divergence()
                .map(span -> peerLog().isUnresolved()
                        ? new Span(span.start(), Math.max(Span.sliceOf(time), span.start()))
                        : span);
    }

    /** See {@link Origin#checkedEpoch}. It is 0 while no chain is followed. */
    long checkedEpoch() {
        return origin().map(Origin::checkedEpoch).orElse(0L);
    }

    /** The id of the log's newest start for which its witnesses have vouched in the other hub's place, or 0. */
    long vouchedEpoch() {
        return vouchedEpoch;
    }

    void onVouchedFor(long epoch) {
        vouchedEpoch = epoch;
    }

    /** That of the chain which is followed, if one is. */
    Optional<Origin> origin() {
        return firstFrame == null ? Optional.empty() : firstFrame.origin();
    }

    PeerLogProgress peerLog() {
        return check.peerLog();
    }

    /** A chain that lacks what the other hub has heard is dropped, so the site's next one will be refused. */
    void onPeerLog(PeerLogProgress next, CountedLogPrefix own) {
        check.setPeerLog(next);
        if (firstFrame != null && check.forkOf(firstFrame, own).isPresent()) {
            dropChain();
        }
    }

    /** See {@link SealDigestTracker#partedAt}. While there is such a time, the site is refused. */
    void setPartedAt(OptionalLong time) {
        if (check.setPartedAt(time)) {
            dropChain();
        }
    }

    /** The history of the site's log that is refused because it lacks records, if there is one. */
    public Optional<CountedLogPrefix.Fork> fork() {
        return check.refusal().flatMap(Refusal::fork);
    }

    /** Stops following the present chain, so that the site must begin another. */
    public void dropChain() {
        chain = FrameChainId.NONE;
        firstFrame = null;
        decoder = null;
        check.setRefusal(Optional.empty());
        inbox.clear();
        orders = new SiteOrderBatcher();
    }

    public FrameChainId chain() {
        return chain;
    }

    public SiteRecency recency() {
        return recency;
    }

    public Progress progress() {
        return recency.progress();
    }

    public boolean isReachable(Now now) {
        return recency.isReachable(now);
    }

    /** Whether frames are coming, so that orders can be expected to arrive. */
    public boolean isSpeaking(Now now) {
        return decoder != null && now.since(appliedAt) < SiteRecency.UNREACHABLE_MILLIS;
    }

    /** Whether this hub is the one that steers the site. */
    public boolean leads() {
        return leads;
    }

    public boolean isRelayed() {
        return relayed;
    }

    /** @param knownPosition the furthest that the site has reported */
    SiteStanding standing(long knownPosition, Optional<SiteStanding.Dispute> dispute, Now now) {
        var followed = new SiteStanding.Chain(
                chain,
                isSpeaking(now),
                leads,
                chainBeganAt,
                Math.max(chainBeganAt, leadChangedAt),
                firstGroupsAt,
                leaderChangedAt);
        return new SiteStanding(site, progress(), followed, recency.contact(now), recency.cuts(knownPosition), dispute);
    }

    /** {@link SiteStatus} explains the parameters. */
    public SiteStatus status(
            String hub,
            String otherHub,
            BacklogForecast.Debt debt,
            boolean isRetired,
            Optional<Span> finalsInDoubt,
            OptionalLong finalsHeldAfter,
            RetentionHold keeping,
            long clocksWrongByMillis,
            Now now) {
        String route = !isSpeaking(now) ? "" : relayed ? otherHub : hub;
        long backlogBytes = traffic.backlog().bytes(debt);
        return new SiteStatus(
                site,
                route,
                isSpeaking(now) && check.refusal().isEmpty(),
                isRetired,
                check.refusal().map(Refusal::reason),
                finalsInDoubt,
                finalsHeldAfter,
                recency.silentMillis(now),
                progress().position(),
                traffic.meter().total(),
                traffic.meter().perMinute(now),
                1_000 * progress().kilobytesPerSecond(),
                traffic.degradedBy(now),
                backlogBytes,
                debt.windows(),
                debt.oldestEnd(),
                progress().silentProducers(),
                isSpeaking(now) ? traffic.backlog().millis(debt, backlogBytes, now) : -1,
                keeping,
                clocksWrongByMillis);
    }

    public SiteTrafficMeter traffic() {
        return traffic;
    }

    SiteOrderBatcher orders() {
        return orders;
    }

    boolean mayRelay(EncodedFrame encoded, Now now) {
        return encoded.frame().length <= MAX_RELAYED_BYTES
                && (encoded.origin().isPresent() ? firstFrameRelays : relays).admits(now);
    }

    /**
     * Returns why the frame's chain must not be followed, if its totals cannot be merged with those of the window store.
     *
     * @param excess see {@link WindowStore#excessOf}
     */
    Optional<String> refuse(
            EncodedFrame encoded, Schema schema, CountedLogPrefix known, Optional<String> excess, Now now) {
        if (encoded.origin().isPresent()) {
            Optional<Refusal> found = check.check(encoded, schema, known, excess, now);
            if (found.isPresent() && encoded.chain().equals(chain)) {
                dropChain(); // Another history of the log has given out the same term.
            }
            check.setRefusal(found);
        }
        return check.refusal()
                .filter(last -> last.chain().equals(encoded.chain()))
                .map(Refusal::reason);
    }

    /** @param knownPosition the furthest that any chain of this site has reported; one before it is a deposed leader's */
    void onFrame(EncodedFrame encoded, boolean isRelayed, long knownPosition, long arrivedAt, Now now) {
        int age = encoded.chain().compareTo(chain);
        if ((age < 0 && now.since(appliedAt) < QUIET_MILLIS)
                || (age != 0 && encoded.number() == 0 && !newChains.admits(now))) {
            return;
        }
        relayed = isRelayed;
        recency.onHeard(arrivedAt, now);
        if (age != 0 && encoded.number() == 0 && encoded.progress().position() >= knownPosition) {
            if (!chain.equals(FrameChainId.NONE) && encoded.chain().term() != chain.term()) {
                leaderChangedAt = now.elapsed();
            }
            begin(encoded.chain());
            firstFrame = new EncodedFrame(chain, 0, encoded.role(), encoded.progress(), encoded.origin(), new byte[0]);
            chainBeganAt = now.elapsed();
            firstGroupsAt = Now.LONG_AGO;
        }
        if (!encoded.chain().equals(chain) || decoder == null) {
            replies.add(
                    encoded.number() == 0 || age == 0 ? new Lost(encoded.chain()) : new Ack(encoded.chain(), 0, true));
        } else if (encoded.number() == received && encoded.frame().length > 0) {
            lead(!isRelayed && encoded.role() != Role.FOLLOW, now);
            enqueue(new Waiting(encoded, arrivedAt));
        } else if (inbox.isEmpty()) {
            replies.add(new Ack(chain, applied, encoded.number() > received));
        }
    }

    /** Whether the newest frame that is applied is too old for a fresh answer, and has waited long at this hub. */
    public boolean isLateAtHub(Now now) {
        return isReachable(now) && recency.isLate(now) && waitedMillis > LONG_WAIT_MILLIS;
    }

    long waitedMillis() {
        return waitedMillis;
    }

    boolean hasFrames() {
        return !inbox.isEmpty();
    }

    int nextBatchBytes() {
        return inbox.nextBatchBytes();
    }

    /** See {@link FrameInbox#decoding}. */
    CompletableFuture<?> decoding(Executor decoders) {
        return inbox.decoding(requireNonNull(decoder), decoders);
    }

    /** Takes the next batch of frames, once its {@link #decoding} is done. Different sites' receivers may do so at the same time. */
    List<WindowStore.Arrival> takeDecoded(KnownViews views, FrameApplyCostLimit limit, Now now) {
        try {
            List<Decoded> batch = inbox.takeDecoded();
            var reports = new ArrayList<Report>();
            for (Decoded one : batch) {
                FrameValidator.checkHeadings(one.frame(), one.of().encoded().progress(), views);
                reports.addAll(one.frame().reports());
            }
            if (firstGroupsAt == Now.LONG_AGO
                    && reports.stream().anyMatch(report -> !report.blocks().isEmpty())) {
                firstGroupsAt = now.elapsed();
            }
            limit.check(
                    site.name(),
                    reports,
                    batch.stream()
                            .map(Decoded::size)
                            .reduce(FrameApplyCostLimit.Size.NONE, FrameApplyCostLimit.Size::plus));
            List<WindowStore.Arrival> arrivals =
                    batch.stream().map(one -> take(one, views, now)).toList();
            unacknowledged = batch.stream().map(Decoded::of).toList();
            return arrivals;
        } catch (RuntimeException e) {
            LOG.warn(
                    "A frame from {} on of {} from {} is damaged, so the site must start over: {}",
                    applied,
                    chain,
                    site.name(),
                    e.toString());
            loseChain();
            return List.of();
        }
    }

    private WindowStore.Arrival take(Decoded decoded, KnownViews views, Now now) {
        Waiting next = decoded.of();
        Frame frame = decoded.frame();
        EncodedFrame encoded = next.encoded();
        recency.onApplied(next);
        traffic.onFrame(frame, decoded.bits(), progress(), encoded.frame().length, views, now);
        appliedAt = now.elapsed();
        applied++;
        check.setRefusal(Optional.empty());
        return new WindowStore.Arrival(
                site.name(),
                chain,
                encoded.number(),
                progress(),
                encoded.origin().map(Origin::log),
                recency.cutTimes()::lastAt,
                frame);
    }

    /**
     * Call it when the frames that were taken are on disk, and before the next. Each has its own reply, since the site goes
     * by how long each has waited here. Any other replies are about later frames.
     */
    void acknowledge(BacklogPace pace, Now now) {
        for (Waiting frame : unacknowledged.reversed()) {
            waitedMillis = now.since(frame.since());
            if (frame.encoded().progress().backlogKilobytes() > 0) {
                pace.onStored(frame.encoded().frame().length, waitedMillis);
            }
            replies.addFirst(new Ack(frame.encoded().chain(), frame.encoded().number() + 1, false, waitedMillis));
        }
        unacknowledged = List.of();
    }

    boolean hasReplies() {
        return !replies.isEmpty() || orders.hasNews();
    }

    /** Call it only when what was decoded is on disk. Different sites' receivers may do so at the same time. */
    List<Message.ToSite> takeReplies(Now now) {
        orders.take(chain, applied, now).ifPresent(replies::add);
        List<Message.ToSite> taken = List.copyOf(replies);
        replies.clear();
        return taken;
    }

    private void begin(FrameChainId newChain) {
        LOG.info("Following {} of {}", newChain, site.name());
        chain = newChain;
        decoder = codec.decoder();
        inbox.clear();
        received = 0;
        applied = 0;
        recency.onChainBegun();
        orders = new SiteOrderBatcher();
    }

    private void loseChain() {
        decoder = null;
        inbox.clear();
        replies.add(new Lost(chain));
    }

    private void enqueue(Waiting frame) {
        if (inbox.add(frame)) {
            received++;
        } else {
            loseChain();
        }
    }

    private void lead(boolean nowLeads, Now now) {
        if (nowLeads != leads) {
            leadChangedAt = now.elapsed();
            orders = new SiteOrderBatcher();
        }
        leads = nowLeads;
    }
}
