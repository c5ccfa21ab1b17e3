package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.FrameMessage.Role;
import skycube.wire.FreshnessBudget;
import skycube.wire.LinkControl;
import skycube.wire.Session;

/**
 * Delivers one chain's frames to both hubs. They go to one hub, the <em>lead</em>, which relays them. While the relay
 * is cut or slow, they go to each hub directly. Both hubs read the same chain either way, so a change of route costs
 * only the frames in flight. A hub that falls behind the frames kept here needs a new chain, and gets nothing until it
 * has room for one.
 *
 * <p>A lead that is slow holds up the relay, and a hub that is slow to reach holds up the link's budget, which both share. Such a hub is passed over
 * for a while, and gets only what the other relays.
 */
final class FrameDelivery {
    /**
     * This much is kept for a hub that is away. It is about a minute of frames under 400 queries, and takes a squeezed
     * link a few seconds.
     */
    private static final long KEPT_BYTES = 1_000_000;

    /**
     * The relay counts as slow after this time. It is longer than the other hub needs when sixty sites' frames come at
     * once.
     */
    private static final long RELAY_LAG_MILLIS = FreshnessBudget.RELAY_LAG_MILLIS;

    private static final long RELAY_REST_MILLIS = 20_000;
    private static final long PROBE_MILLIS = 2_000;

    /** Each new try of a slow hub delays the other's frames by a few seconds. */
    private static final long PASS_OVER_MILLIS = 60_000;

    /** A hub is slow if it says that a frame waited there for longer than this. */
    private static final long SLOW_MILLIS = 2_000;

    /** A hub is passed over once it has kept a frame for so long, and three times as long as the other does. */
    private static final long HELD_MILLIS = FreshnessBudget.HUB_HOLD_MILLIS;

    /** A hub at which frames wait longer than this is busy itself, and no help. */
    private static final long PROMPT_MILLIS = 1_000;

    /**
     * Only a route that is slower than this is compared with the route to the other hub. It is half the thinnest
     * supported link.
     */
    private static final long SLOW_WAY_BYTES_PER_SECOND = 125_000;

    enum State {
        RUNNING,
        /** One hub wants a new chain, and the other has been following this one. */
        RENEWAL_DUE,
        /** No hub that can be reached is able to go on, or one has found a frame damaged. */
        BROKEN
    }

    private static final class Reader {
        final HubConnection hubConnection;
        /** It tests the other reader's way while this one's is stalled. */
        final SpeedTest otherWay = new SpeedTest();

        long acknowledged;
        long sent;
        /** The session that its frames go out on, its own or the lead's. */
        @Nullable
        Session way;

        /** Whether that session was its own, though it may have been replaced since. */
        boolean wasDirect;

        long waitingSince;
        long stirredAt;
        long advancedAt;
        boolean hasGap;

        /** Present once it has lost its place in the chain. */
        @Nullable
        RenewalWait renewal;
        /** How long its last frame waited at the hub. */
        long waitedMillis;

        Reader(HubConnection hubConnection) {
            this.hubConnection = hubConnection;
        }

        /** How long frames wait at the hub, by the last that it has acknowledged and by those that it still has. */
        long hubWaitMillis(Now now) {
            return Math.max(waitedMillis, hubConnection.heldMillis(now));
        }
    }

    /** @param sent the frames before this had been sent to it directly */
    private record PassedOver(Reader reader, long sent, long since) {}

    private record Kept(FrameSource.Built built, long builtAt) {}

    private final FrameChainId chain;
    private final Origin origin;
    private final LinkControl budget;
    /** The home hub first. */
    private final List<Reader> readers;

    private final TreeMap<Long, Kept> kept = new TreeMap<>();
    private long keptBytes;
    private long next;
    private long relayRestsUntil = Now.LONG_AGO;
    private @Nullable PassedOver passedOver;
    private long probedAt = Now.LONG_AGO;
    private long heardAt;
    private State state = State.RUNNING;

    FrameDelivery(FrameChainId chain, Origin origin, List<HubConnection> hubConnections, LinkControl budget, Now now) {
        this.chain = chain;
        this.origin = origin;
        this.budget = budget;
        this.readers = hubConnections.stream().map(Reader::new).toList();
        this.heardAt = now.elapsed();
    }

    FrameChainId chain() {
        return chain;
    }

    long nextNumber() {
        return next;
    }

    /** When a hub last acknowledged anything. */
    long heardAt() {
        return heardAt;
    }

    /** Whether that hub has taken the chain's first frame, and so has found nothing missing in the site's log. */
    boolean isFollowedBy(HubConnection hub) {
        return readers.stream().anyMatch(reader -> reader.hubConnection == hub && reader.acknowledged > 0);
    }

    State state() {
        return state;
    }

    /** Whether the link can take a new frame, and none is waiting for it. */
    boolean hasRoom() {
        return budget.hasRoom()
                && readers.stream().anyMatch(reader -> reader.way != null)
                && readers.stream().allMatch(reader -> !canGoOn(reader) || reader.sent == next);
    }

    /** The share of the link that a frame gets: half, while it must cross twice. */
    long bytesPerSecond() {
        return budget.bytesPerSecond()
                / Math.max(1, readers.stream().filter(this::isDirect).count());
    }

    void add(FrameSource.Built frame, Now now) {
        kept.put(next++, new Kept(frame, now.elapsed()));
        keptBytes += frame.frame().length;
        readers.stream().filter(reader -> reader.sent == next - 1).forEach(reader -> send(reader, now));
    }

    void onAck(HubConnection from, Ack ack, Now now) {
        Reader reader = readerOf(from);
        heardAt = now.elapsed();
        if (ack.next() > reader.acknowledged && ack.next() <= next) {
            reader.acknowledged = ack.next();
            reader.sent = Math.max(reader.sent, ack.next());
            reader.waitingSince = now.elapsed();
            reader.advancedAt = now.elapsed();
            reader.waitedMillis = ack.waitedMillis();
        }
        reader.hasGap = ack.gap() && ack.next() <= reader.acknowledged;
        // A hub that has restarted has lost its place. An overtaken relayed reply looks the same.
        if (ack.gap() && ack.next() < reader.acknowledged && now.since(reader.advancedAt) > RELAY_LAG_MILLIS) {
            leaveBehind(reader, now);
        }
    }

    void onLost(HubConnection from) {
        state = readerOf(from).renewal == null || state == State.BROKEN ? State.BROKEN : State.RENEWAL_DUE;
    }

    void poll(Now now) {
        reviewSlowHub(now);
        chooseWays(now);
        trim();
        for (Reader reader : readers) {
            // Each frame behind a gap reports it, so going back once is enough for a while.
            if (reader.hasGap && now.since(reader.stirredAt) >= PROBE_MILLIS) {
                rewind(reader, now);
            }
            if (reader.way != null && !canGoOn(reader)) {
                leaveBehind(reader, now);
            }
            while (canGoOn(reader) && reader.sent < next && budget.hasRoom()) {
                send(reader, now);
            }
        }
        probe(now);
        awaitRenewals(now);
    }

    private Reader readerOf(HubConnection hubConnection) {
        return readers.stream()
                .filter(one -> one.hubConnection == hubConnection)
                .findFirst()
                .orElseThrow();
    }

    private void leaveBehind(Reader reader, Now now) {
        reader.hubConnection.abandon(chain);
        reader.renewal = reader.renewal != null ? reader.renewal : new RenewalWait(reader.hubConnection, chain, now);
    }

    private void awaitRenewals(Now now) {
        for (Reader reader : readers) {
            if (state == State.RUNNING && reader.renewal instanceof RenewalWait wait) {
                boolean isFollowed = readers.stream().anyMatch(FrameDelivery::canLead);
                state = !isFollowed ? State.BROKEN : wait.poll(now) ? State.RUNNING : State.RENEWAL_DUE;
            }
        }
    }

    private static boolean canLead(Reader reader) {
        return reader.hubConnection.isUp() && reader.renewal == null;
    }

    private void reviewSlowHub(Now now) {
        if (readers.size() < 2 || !readers.stream().allMatch(FrameDelivery::canLead)) {
            passedOver = null;
        } else if (passedOver instanceof PassedOver slow) {
            Reader other = otherThan(slow.reader);
            // Without the relay it has no other way to get frames, so it is tried again as soon as it has the last, or
            // finds a gap.
            boolean isStarved =
                    !other.hubConnection.relays() && (slow.reader.acknowledged >= slow.sent || slow.reader.hasGap);
            boolean isOtherSlow =
                    other.hubWaitMillis(now) > Math.max(SLOW_MILLIS, slow.reader.hubConnection.heldMillis(now));
            if (isStarved || isOtherSlow || now.since(slow.since) > PASS_OVER_MILLIS) {
                slow.reader.hubConnection.abandon(chain);
                passedOver = null;
            }
        } else {
            for (Reader reader : readers) {
                if (passedOver == null && (isSlower(reader, now) || testsSlowerToReach(reader, now))) {
                    passedOver = new PassedOver(reader, isDirect(reader) ? reader.sent : 0, now.elapsed());
                    reader.hubConnection.giveBackRoom(chain);
                }
            }
        }
    }

    private boolean isSlower(Reader reader, Now now) {
        long othersWait = otherThan(reader).hubWaitMillis(now);
        // Without receipts, a frame that waits at the hub seems to be on its way.
        boolean seemsHeld = reader.waitedMillis > SLOW_MILLIS && reader.hubConnection.isStalled(now);
        return reader.hubConnection.heldMillis(now) >= Math.max(HELD_MILLIS, 3 * othersWait)
                || (seemsHeld && othersWait < PROMPT_MILLIS);
    }

    /**
     * A frame is just as slow if the site's whole link is starved, and sending it to the other hub too would then do
     * harm. So the other route is tested first.
     */
    private boolean testsSlowerToReach(Reader reader, Now now) {
        Reader other = otherThan(reader);
        boolean crawls = reader.hubConnection.isStalled(now)
                && reader.hubConnection.rateNotReached(now) < SLOW_WAY_BYTES_PER_SECOND
                && Math.max(reader.waitedMillis, other.waitedMillis) < PROMPT_MILLIS;
        return crawls
                && !other.hubConnection.isStalled(now)
                && other.hubConnection.session() instanceof Session way
                && reader.otherWay.showsFasterThan(reader.hubConnection.rateNotReached(now), way, now);
    }

    private Reader otherThan(Reader reader) {
        return readers.get(1 - readers.indexOf(reader));
    }

    private void chooseWays(Now now) {
        Reader lead = lead();
        for (Reader reader : readers) {
            if (reader.acknowledged >= lead.acknowledged) {
                reader.waitingSince = now.elapsed();
            } else if (reader.way != null && !isDirect(reader) && doesRelayLag(reader, lead, now)) {
                relayRestsUntil = now.elapsed() + RELAY_REST_MILLIS;
            }
            Session way = wayOf(reader, lead, now);
            if (way != reader.way) {
                reader.way = way;
                reader.wasDirect = isDirect(reader);
                rewind(reader, now);
            }
        }
    }

    /** Neither the time that frames wait at the other hub is the relay's, nor the time for which the lead's own replies are overdue. */
    private boolean doesRelayLag(Reader reader, Reader lead, Now now) {
        long waitedMillis = lead.hubConnection.confirmedUpTo(now) - reader.waitingSince;
        return waitedMillis - Math.min(reader.waitedMillis, RELAY_LAG_MILLIS)
                > (hasJustReturned(reader) ? 2 : 1) * RELAY_LAG_MILLIS;
    }

    private @Nullable Session wayOf(Reader reader, Reader lead, Now now) {
        if (reader.renewal != null) {
            return null;
        }
        if (passedOver != null && passedOver.reader == reader) {
            return lead.hubConnection.relays() ? lead.hubConnection.session() : null;
        }
        boolean relayed = reader != lead
                && lead.hubConnection.relays()
                && (now.elapsed() >= relayRestsUntil || !reader.hubConnection.isUp());
        // Frames on the direct way could be overtaken by relayed ones, so that change waits until they have arrived.
        // If their session was replaced, they go directly again, or the lead's own would queue behind them.
        boolean busy = reader.wasDirect && reader.hubConnection.isUp() && reader.acknowledged < reader.sent;
        return relayed && !busy ? lead.hubConnection.session() : reader.hubConnection.session();
    }

    private void rewind(Reader reader, Now now) {
        if (reader.hasGap) {
            // The frames behind the gap will never be acknowledged, and may be all that a thin link has room for.
            reader.hubConnection.abandon(chain);
        }
        reader.sent = reader.acknowledged;
        reader.hasGap = false;
        reader.stirredAt = now.elapsed();
        reader.waitingSince = now.elapsed();
    }

    /** Sends a reader its next frame. If that goes through the lead, one crossing serves both. */
    private void send(Reader reader, Now now) {
        if (!canGoOn(reader)) {
            return;
        }
        long number = reader.sent;
        List<Reader> served = readers.stream()
                .filter(one -> one.way == reader.way && one.sent == number)
                .toList();
        Kept frame = requireNonNull(kept.get(number));
        FrameSource.Built built = frame.built;
        int waitedSeconds = (int) (now.since(frame.builtAt) / 1_000);
        HubConnection hubConnection = isDirect(reader) ? reader.hubConnection : lead().hubConnection;
        hubConnection.send(
                new EncodedFrame(
                        chain,
                        number,
                        roleOf(hubConnection, served),
                        built.progress(),
                        originIn(number),
                        waitedSeconds,
                        frame.builtAt,
                        built.frame()),
                now);
        served.forEach(one -> one.hubConnection.onSetOut(chain, ++one.sent));
    }

    /** The relay may drop the last frames, and then no later one would reveal the gap. */
    private void probe(Now now) {
        for (Reader reader : readers) {
            boolean overdue = now.since(Math.max(reader.waitingSince, probedAt)) > PROBE_MILLIS;
            if (canGoOn(reader) && !isDirect(reader) && reader.acknowledged < reader.sent && overdue) {
                probedAt = now.elapsed();
                FrameSource.Built last = kept.lastEntry().getValue().built;
                lead().hubConnection
                        .send(
                                new EncodedFrame(
                                        chain,
                                        reader.sent,
                                        Role.LEAD_AND_RELAY,
                                        last.progress(),
                                        Optional.empty(),
                                        new byte[0]),
                                now);
            }
        }
    }

    private Optional<Origin> originIn(long number) {
        return number == 0 ? Optional.of(origin) : Optional.empty();
    }

    private Role roleOf(HubConnection hubConnection, List<Reader> served) {
        if (hubConnection != lead().hubConnection) {
            return Role.FOLLOW;
        }
        return served.stream().allMatch(this::isDirect) ? Role.LEAD : Role.LEAD_AND_RELAY;
    }

    private void trim() {
        long neededByAll =
                readers.stream().mapToLong(reader -> reader.acknowledged).min().orElseThrow();
        long neededByLead = readers.stream()
                .filter(this::isDirect)
                .mapToLong(reader -> reader.acknowledged)
                .min()
                .orElse(neededByAll);
        long budgetBytes = readers.stream().allMatch(reader -> reader.way != null) ? 64 * KEPT_BYTES : KEPT_BYTES;
        while (!kept.isEmpty() && kept.firstKey() < (keptBytes > budgetBytes ? neededByLead : neededByAll)) {
            keptBytes -= kept.pollFirstEntry().getValue().built.frame().length;
        }
    }

    private boolean canGoOn(Reader reader) {
        return reader.way != null && (reader.sent == next || kept.containsKey(reader.sent));
    }

    private boolean isDirect(Reader reader) {
        return reader.way != null && reader.way == reader.hubConnection.session();
    }

    private boolean hasJustReturned(Reader reader) {
        return readers.stream()
                .anyMatch(other -> canLead(other) && reader.hubConnection.hasJustReturned(other.hubConnection));
    }

    /** The home hub, if it can: the other would have to wait for one that is catching up. */
    private Reader lead() {
        if (passedOver != null) {
            return otherThan(passedOver.reader);
        }
        return readers.stream()
                .filter(reader -> canLead(reader) && !hasJustReturned(reader))
                .findFirst()
                .orElse(readers.getFirst());
    }
}
