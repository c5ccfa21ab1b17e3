package skycube.hub.links;

import static skycube.hub.links.SiteClockEstimate.TOLERANCE_MILLIS;

import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.wire.Feature;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/**
 * Finds the sites whose clocks are wrong, and tells them the time, so that one that is behind seals in time all the same. A site is
 * told only while its frames or its last reply give a reason, so a healthy fleet sends nothing.
 *
 * <p>The time is told only while the others bear out this machine's: half of the sites that speak, one of them another site, and the other
 * hub or a second site. Clocks that agree can differ by seconds, so it is the earlier of this machine's and the median of those sites'.
 * No one clock can therefore have a site seal early, and it takes three to move a seal by more than those seconds.
 */
public final class SiteClockMonitor {
    private static final long WRONG_MILLIS = 10_000;
    private static final long TELL_MILLIS = 5_000;

    /** Two slow clocks show only in the seal, which otherwise trails the time by the lateness and up to a slice. */
    private static final long LAGGING_SEAL_MILLIS = 13_000;

    /** A finding outlasts a change of the site's leader. */
    private static final long FINDING_LIFE_MILLIS = 60_000;

    private record Finding(long aheadMillis, long at) {}

    private final SiteReceiverRegistry sites;
    private final VoterLinks voters;

    /** By site, for those whose last reply was off. */
    private final Map<String, Finding> findings = new TreeMap<>();

    private long toldAt = Now.LONG_AGO;

    SiteClockMonitor(SiteReceiverRegistry sites, VoterLinks voters) {
        this.sites = sites;
        this.voters = voters;
    }

    /** By how much the site's clocks are at least ahead, or behind if it is negative. It is 0 unless they are more than 10 s off. */
    public long wrongByMillis(String site) {
        return findings.get(site) instanceof Finding found && Math.abs(found.aheadMillis) > WRONG_MILLIS
                ? found.aheadMillis
                : 0;
    }

    void poll(Now now) {
        voters.takeRepliesAboutClocks().forEach(received -> note(received.site(), received.reply(), now));
        if (now.since(toldAt) >= TELL_MILLIS && Feature.FLEET_TIME.isOnIn(sites.fleet())) {
            toldAt = now.elapsed();
            findings.values().removeIf(found -> now.since(found.at) > FINDING_LIFE_MILLIS);
            tellSuspects(now);
        }
    }

    /** The site read its clocks between the time that it was told and now, so a slow link makes none seem wrong. */
    private void note(String site, VoteReply.OwnTime reply, Now now) {
        long own = reply.clockMillis();
        long aheadMillis = own < reply.id() ? own - reply.id() : Math.max(0, own - Math.max(reply.id(), now.wall()));
        if (Math.abs(aheadMillis) > TOLERANCE_MILLIS) {
            findings.put(site, new Finding(aheadMillis, now.elapsed()));
        } else {
            findings.remove(site);
        }
    }

    private void tellSuspects(Now now) {
        var estimates = new TreeMap<String, SiteClockEstimate>();
        sites.active().stream()
                .filter(receiver -> receiver.isSpeaking(now))
                .forEach(receiver -> estimates.put(receiver.site().name(), SiteClockEstimate.of(receiver, now)));
        long time = now.wall();
        long[] clocks = estimates.values().stream()
                .filter(site -> site.leaderAgreesWith(time))
                .mapToLong(SiteClockEstimate::clock)
                .sorted()
                .toArray();
        int agreeing = clocks.length;
        if (2 * agreeing < estimates.size() || (agreeing < 2 && !sites.time().peerAgreesWith(time, now))) {
            return;
        }
        estimates.forEach((site, estimate) -> {
            boolean agrees = estimate.leaderAgreesWith(time);
            boolean isSuspect = !agrees
                    || estimate.sealed() > time + TOLERANCE_MILLIS
                    || estimate.sealed() < time - sites.latenessOf(site) - LAGGING_SEAL_MILLIS
                    || findings.containsKey(site);
            if (isSuspect && agreeing > (agrees ? 1 : 0)) {
                voters.send(site, new VoteRequest.TellTime(Math.min(time, clocks[(agreeing - 1) / 2])), now);
            }
        });
    }
}
