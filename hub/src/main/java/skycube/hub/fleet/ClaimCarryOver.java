package skycube.hub.fleet;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.claims.SentClaims;
import skycube.hub.links.LinkComponents;
import skycube.hub.migration.LegacyFinalClaims;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage.Consent;
import skycube.wire.FleetSite;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;
import skycube.wire.vote.Quorum;

/** Works out the claims that the next version of the fleet must carry: all that may have been granted so far. */
final class ClaimCarryOver {
    private final ActiveFleet active;
    private final LinkComponents links;
    private final SentClaims sent;
    private final LegacyFinalClaims earlier;

    ClaimCarryOver(ActiveFleet active, LinkComponents links, SentClaims sent, LegacyFinalClaims earlier) {
        this.active = active;
        this.links = links;
        this.sent = sent;
        this.earlier = earlier;
    }

    FinalWindowClaims ofThisHub(Now now) {
        if (active.get().voting().isPresent()) {
            return sent.all();
        }
        long lostAt = links.membership().diskLosses().atEitherHub();
        return sent.all()
                .with(earlier.claims(
                        active.get(), sent.claimant(), links.sites().latestTime(now), lostAt));
    }

    /** Whether the voters that have granted the fence know of every claim, so that the hubs need not stand in for any. */
    boolean areKnownTo(Map<String, FinalWindowClaims> byVoter) {
        return active.get().voting().isPresent() && trusted(byVoter).size() >= quorum() && quorum() > 0;
    }

    /**
     * The voters for which a version that accepts a loss must wait. The restored site has forgotten its claims, so a vote that needs it for
     * a quorum must assume {@linkplain #ofLostDisks the worst}. Empty if that costs no window, or if all other voters could not prevent it.
     *
     * @param heard the voters that take part
     */
    List<String> votersAwaitedForLoss(Fleet next, Collection<String> heard) {
        Fleet fleet = active.get();
        if (lossesIn(next).equals(lossesIn(fleet)) || !wouldAssumedClaimsCostWindows(next)) {
            return List.of();
        }
        List<String> unheard = fleet.voters().stream()
                .filter(voter -> !heard.contains(voter) && !hasGoneBack(voter))
                .toList();
        long lacking = quorum() - heard.stream().filter(this::isTrusted).count();
        return lacking > 0 && lacking <= unheard.size() ? unheard : List.of();
    }

    /** Whether that version changes a window that had ended when a hub last lost its disk, and that no known claim covers. */
    private boolean wouldAssumedClaimsCostWindows(Fleet next) {
        Fleet fleet = active.get();
        long assumedEnd = FinalsFrontier.everythingBy(
                        links.membership().diskLosses().atEitherHub())
                .end();
        return assumedEnd > Math.max(next.firstDifferenceFrom(fleet), fleet.foundedAt())
                && fleet.claims().with(sent.all()).byClaimant().values().stream()
                        .noneMatch(known -> known.covers(fleet.voters(), assumedEnd));
    }

    /**
     * @param byVoter what each voter that has granted the fence holds
     * @param consent the other hub's, unless it has no say or the voters know of every claim
     */
    FinalWindowClaims collect(Fleet next, Map<String, FinalWindowClaims> byVoter, Optional<Consent> consent, Now now) {
        FinalWindowClaims all = ofThisHub(now).with(consent.map(Consent::claims).orElse(FinalWindowClaims.NONE));
        all = byVoter.values().stream().reduce(all, FinalWindowClaims::with);
        long lostAt = Math.max(
                consent.map(Consent::diskLostAt).orElse(Long.MIN_VALUE),
                links.membership().diskLosses().atEitherHub());
        if (active.get().voting().isPresent() && !areKnownTo(byVoter) && !mayLeaveClaimsAtVoters(next, lostAt)) {
            all = all.with(ofLostDisks(lostAt, trusted(byVoter)));
        }
        // A claim for the future is forged, and would block every change.
        return active.get()
                .claims()
                .with(all.limitedTo(links.sites().latestTime(now) + Span.SLICE_MILLIS, writeOffTimes()))
                .raisedTo(drainsEndedBy(next));
    }

    /** By site, the end of a drain that an accepted loss takes out of the fleet. Its windows then count the site, but their claims do not name it. */
    private Map<String, Long> drainsEndedBy(Fleet next) {
        var ends = new TreeMap<String, Long>();
        for (FleetSite site : active.get().sites()) {
            long end = site.drained().end();
            if (next.site(site.name())
                    .filter(later -> later.drained().end() < end)
                    .isPresent()) {
                ends.put(site.name(), end);
            }
        }
        return ends;
    }

    /**
     * Whether a later vote can still collect the claims that this one has not heard. That takes a version which changes no window that
     * had ended by that time, keeps the voters, and trusts none anew that has forgotten its votes.
     */
    private boolean mayLeaveClaimsAtVoters(Fleet next, long time) {
        Fleet fleet = active.get();
        return next.firstDifferenceFrom(fleet) >= time
                && next.voters().equals(fleet.voters())
                && lossesIn(next).equals(lossesIn(fleet));
    }

    private static List<FleetSite.DataLoss> lossesIn(Fleet fleet) {
        return fleet.sites().stream().flatMap(site -> site.losses().stream()).toList();
    }

    /** No final under the present version counts a site after its write-off, although a claim does not say so. */
    private Map<String, Long> writeOffTimes() {
        var times = new TreeMap<String, Long>();
        if (active.get().voting().isPresent()) {
            active.get().sites().forEach(site -> site.writeOff().ifPresent(off -> times.put(site.name(), off.from())));
        }
        return times;
    }

    /**
     * A hub that lost its disk may have made claims that only the unheard voters have. But each of two voters has every claim of a
     * window in which it counts.
     */
    private FinalWindowClaims ofLostDisks(long lostAt, List<String> trusted) {
        Fleet fleet = active.get();

        var spared = new TreeMap<String, Long>();
        if (fleet.voters().size() == 2) {
            trusted.forEach(voter -> spared.put(voter, FinalsFrontier.NEVER));
        }
        return FinalWindowClaims.of(FinalWindowClaims.UNKNOWN_CLAIMANT, new FinalsFrontier(lostAt, spared));
    }

    /** A site that has gone back to an earlier log has forgotten its votes too. */
    List<String> trusted(Map<String, FinalWindowClaims> byVoter) {
        return byVoter.keySet().stream().filter(this::isTrusted).toList();
    }

    private boolean isTrusted(String voter) {
        return !hasGoneBack(voter) && !links.membership().mayHaveForgottenVotes(voter);
    }

    private boolean hasGoneBack(String voter) {
        return links.sites().get(voter).fork().isPresent();
    }

    private int quorum() {
        return Quorum.of(active.get().voters().size());
    }
}
