package skycube.hub.links;

import static skycube.hub.links.SiteClockEstimate.LONGEST_SEAL_LAG_MILLIS;
import static skycube.hub.links.SiteClockEstimate.TOLERANCE_MILLIS;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.PeerMessage;
import skycube.wire.Session;

/**
 * Decides what time it is at a hub. It trusts the hub's clock if some site agrees with it, and otherwise goes by the
 * sites. While they are silent it counts on from what they last said, and until it has heard one it can compare only
 * with the other hub. One site may be lying, so alone it outvotes neither a site that has fallen silent nor two hubs
 * that agree.
 *
 * <p>The more a wrong time would cost, the more evidence is asked for: {@link #now} tells which windows have begun,
 * {@link #confirmed} how many may be opened, {@link #earliest} where a query begins, and {@link #sealed} what expires.
 *
 * <pre>
 * 'C'     sealed expiredBy
 * </pre>
 */
public final class ClusterTime {
    private static final byte[] KEY = StoreTable.CLUSTER_TIME.prefix();
    private static final long TELL_MILLIS = 10_000;

    private record PeerClock(PeerMessage.Clock told, long toldAt) {
        long time(Now now) {
            return told.time() + now.since(toldAt);
        }
    }

    private final Store store;
    private final Collection<SiteReceiver> receivers;
    private long sealed;
    private long sealedAt;
    private long expiredBy;
    private Optional<PeerClock> peer = Optional.empty();
    private @Nullable Session toldOn;
    private long toldAt;

    /** @param receivers a live view of those of the sites that may be running */
    ClusterTime(Store store, Collection<SiteReceiver> receivers, Now start) {
        this.store = store;
        this.receivers = receivers;
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            sealed = in.signed();
            expiredBy = in.signed();
        }
        sealedAt = start.elapsed();
    }

    /** The best guess. */
    public long now(Now now) {
        return judge(opinions(now), now);
    }

    /** Any later time rests on the word of one site, or lies further beyond the last seal than a working site's can. */
    public long confirmed(Now now) {
        return Math.min(byTwoClocks(now), sealed + now.since(sealedAt) + LONGEST_SEAL_LAG_MILLIS);
    }

    /** Where only two clocks speak and they differ, the earlier of them, unless a seal shows it to be wrong. */
    public long earliest(Now now) {
        List<SiteClockEstimate> opinions = opinions(now);
        long time = judge(opinions, now);
        long second = switch (opinions.size()) {
            case 0 -> peer.map(clock -> clock.time(now)).orElse(time);
            case 1 -> now.wall();
            default -> time;
        };
        long passed = opinions.size() == 1 ? opinions.getFirst().sealed() : sealed;
        return second >= passed && second < time - TOLERANCE_MILLIS ? second : time;
    }

    /** A later time has surely not come: neither by the best guess, nor by another clock that may yet prove right. */
    public long latest(Now now) {
        List<SiteClockEstimate> opinions = opinions(now);
        long time = Math.max(judge(opinions, now), now.wall());
        if (opinions.size() == 1
                && opinions.getFirst().isLeaderCredible()
                && !opinions.getFirst().leaderAgreesWith(time)) {
            return Math.max(time, opinions.getFirst().time());
        }
        return peer.filter(_ -> opinions.isEmpty())
                .map(clock -> Math.max(time, clock.time(now)))
                .orElse(time);
    }

    /**
     * A time that most of the sites in reach have sealed, and that is no later than a second clock says. Nothing expires by
     * a later one. It stands still while no site speaks, and outlasts a restart.
     */
    public long sealed() {
        return sealed;
    }

    /** The newest of those seals, as far as a second site or the best guess bears it out. An only site's needs neither. */
    long newestCredible(LongStream seals, Now now) {
        long[] sorted = seals.sorted().toArray();
        if (sorted.length == 0) {
            return Long.MIN_VALUE;
        }
        long second = sorted.length > 1 ? sorted[sorted.length - 2] : Long.MIN_VALUE;
        long newest = sorted[sorted.length - 1];
        return receivers.size() == 1 || newest - 2 * TOLERANCE_MILLIS <= second
                ? newest
                : Math.max(second, Math.min(newest, now(now) + 2 * TOLERANCE_MILLIS));
    }

    /** The finals of windows that ended by this time may have been deleted at either hub. A longer retention leaves it. */
    public long expiredBy() {
        return expiredBy;
    }

    /** Call it before deleting the finals of the windows that ended by that time. */
    public void noteExpiry(long time) {
        store(sealed, Math.min(sealed, Math.max(expiredBy, time)));
    }

    /** The other hub or an earlier release may have deleted the finals of the windows that ended by that time. */
    public void noteEarlierExpiry(long time) {
        store(sealed, Math.max(expiredBy, time));
    }

    /** Whether a site or the other hub has told its time since this hub started. */
    public boolean hasSecondClock(Now now) {
        return peer.isPresent() || !opinions(now).isEmpty();
    }

    /** Whether {@link #now} rests on a site's word, or on both hubs' clocks. */
    public boolean isVouchedFor(Now now) {
        return !opinions(now).isEmpty() || peerAgreesWith(now(now), now);
    }

    /** Whether {@link #now} rests on the sites: on two of them, on the only one, or on one that agrees with this machine's clock. */
    boolean isBySites(Now now) {
        List<SiteClockEstimate> opinions = opinions(now);
        return !opinions.isEmpty() && !isOneAgainstThisClock(opinions, now);
    }

    /** Moves {@link #sealed} on, and stores it ahead of whatever is deleted by it. */
    public void noteSeals(Now now) {
        long[] seals = receivers.stream()
                .filter(receiver -> receiver.isSpeaking(now))
                .mapToLong(receiver -> receiver.progress().sealedBefore())
                .toArray();
        if (seals.length == 0) {
            return;
        }
        // It goes back only with the time itself, after most clocks of the cluster have been ahead.
        long next = Math.min(now(now), Math.max(sealed, Math.min(median(LongStream.of(seals)), byTwoClocks(now))));
        sealedAt = next == sealed ? sealedAt : now.elapsed();
        store(next, expiredBy);
    }

    void tell(Session otherHub, Now now) {
        if (otherHub != toldOn || now.since(toldAt) >= TELL_MILLIS) {
            toldOn = otherHub;
            toldAt = now.elapsed();
            boolean isBySites = isBySites(now);
            otherHub.send(new PeerMessage.Clock(isBySites ? now(now) : now.wall(), isBySites, expiredBy), now);
        }
    }

    void onPeerClock(PeerMessage.Clock told, long arrivedAt) {
        peer = Optional.of(new PeerClock(told, arrivedAt));
        noteEarlierExpiry(told.expiredBy());
    }

    private void store(long nextSealed, long nextExpiredBy) {
        if (nextSealed != sealed || nextExpiredBy != expiredBy) {
            sealed = nextSealed;
            expiredBy = nextExpiredBy;
            store.write(List.of(new Store.Put(
                    KEY, new ByteWriter().signed(sealed).signed(expiredBy).toArray())));
        }
    }

    private long byTwoClocks(Now now) {
        List<SiteClockEstimate> opinions = opinions(now);
        long time = judge(opinions, now);
        return opinions.size() > 1 ? time : Math.min(time, now.wall());
    }

    private long judge(List<SiteClockEstimate> opinions, Now now) {
        if (opinions.isEmpty()) {
            return judgeWithoutSites(now);
        }
        if (isBorneOut(now.wall(), opinions)
                || (isOneAgainstThisClock(opinions, now) && peerAgreesWith(now.wall(), now))) {
            return now.wall();
        }
        long time = median(opinions.stream().mapToLong(SiteClockEstimate::time));
        // It takes two clocks to put the time back behind the stored seal.
        return opinions.size() > 1 ? time : Math.max(time, Math.min(sealed, now.wall()));
    }

    /** A seal that lags fits a slow clock too, so it does not outweigh two leaders that agree. */
    private static boolean isBorneOut(long time, List<SiteClockEstimate> opinions) {
        if (opinions.stream().anyMatch(opinion -> opinion.leaderAgreesWith(time))) {
            return true;
        }
        long bySites = median(opinions.stream().mapToLong(SiteClockEstimate::time));
        return leadersWith(bySites, opinions) < 2 && opinions.stream().anyMatch(opinion -> opinion.bearsOut(time));
    }

    private static long leadersWith(long time, List<SiteClockEstimate> opinions) {
        return opinions.stream()
                .filter(opinion -> opinion.isLeaderCredible() && opinion.leaderAgreesWith(time))
                .count();
    }

    /** Whether just one of several sites has been heard, and it contradicts this machine's clock. */
    private boolean isOneAgainstThisClock(List<SiteClockEstimate> opinions, Now now) {
        return receivers.size() > 1
                && opinions.size() == 1
                && !opinions.getFirst().bearsOut(now.wall());
    }

    boolean peerAgreesWith(long time, Now now) {
        return peer.filter(clock -> Math.abs(clock.time(now) - time) <= TOLERANCE_MILLIS)
                .isPresent();
    }

    /** This machine's clock yields to the other hub if that has heard the sites, or if it is behind the stored seal. */
    private long judgeWithoutSites(Now now) {
        boolean isBehind = now.wall() < sealed;
        long time = peer.filter(clock -> clock.told.isBySites() || isBehind)
                .map(clock -> clock.time(now))
                .filter(told -> Math.abs(told - now.wall()) > TOLERANCE_MILLIS)
                .orElse(now.wall());
        return Math.max(time, sealed);
    }

    /** Those of the sites that speak or, if fewer than two do, of all that have spoken. */
    private List<SiteClockEstimate> opinions(Now now) {
        boolean twoSpeak = receivers.stream()
                        .filter(receiver -> receiver.isSpeaking(now))
                        .limit(2)
                        .count()
                == 2;
        return receivers.stream()
                .filter(receiver -> twoSpeak
                        ? receiver.isSpeaking(now)
                        : receiver.progress().sealedBefore() != Long.MIN_VALUE)
                .map(receiver -> SiteClockEstimate.of(receiver, now))
                .toList();
    }

    /** For an even count, it takes the earlier of the two in the middle. */
    private static long median(LongStream times) {
        long[] sorted = times.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
