package skycube.hub.answers.policy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.answers.policy.HubKnowledge.OtherHub;
import skycube.hub.links.SiteStanding;
import skycube.hub.links.SiteStandings;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.SealDigest;

/** Builds what the hub east knows. Unless a test changes it, all is well and the first window has just ended. */
public final class MadeUpKnowledge {
    public static final Span WINDOW = new Span(60_000, 120_000);
    static final long CLAIMANT = 1;
    public static final Fleet FLEET = Fleet.draft(
                    new ClusterLayout(
                            Schema.CDN,
                            List.of("east", "west"),
                            Stream.of("fra", "gru")
                                    .map(site -> new ClusterLayout.Site(placeOf(site), "east"))
                                    .toList()),
                    1)
            .founded(0)
            .withVoting(List.of(), FinalWindowClaims.NONE);

    final Set<String> absent = new HashSet<>();
    final Set<String> withSilentProducer = new HashSet<>();
    final Map<String, SiteStanding.Dispute> disputes = new HashMap<>();

    Fleet fleet = FLEET;
    long latestTime = WINDOW.end();
    long endedBy = WINDOW.end();
    long sealedBefore = WINDOW.start();
    public boolean isSureOfFleet = true;
    boolean knowsRegions = true;
    OtherHub otherHub = OtherHub.UP;
    HubAbsence absence = new HubAbsence(false, false, 0, 0, Long.MIN_VALUE);

    static SiteLocation placeOf(String site) {
        return new SiteLocation(site, "europe");
    }

    public HubKnowledge build() {
        var sites = new TreeMap<String, SiteStanding>();
        fleet.sites().forEach(site -> sites.put(site.name(), standingOf(site)));
        return new HubKnowledge(
                new Now(0, latestTime),
                new HubKnowledge.Times(latestTime, latestTime, endedBy),
                new HubKnowledge.FleetView(fleet, List.of(), isSureOfFleet, knowsRegions),
                otherHub,
                absence,
                SiteStandings.of(sites, sites.keySet(), sites.keySet()),
                new ChangedWindowPolicy(fleet, fleet.digest(), CLAIMANT, Optional.empty(), Long.MIN_VALUE));
    }

    private SiteStanding standingOf(FleetSite site) {
        boolean isAbsent = absent.contains(site.name());
        return new SiteStanding(
                site,
                new FrameMessage.Progress(
                        1, 0, sealedBefore, 0, 0, 0, withSilentProducer.contains(site.name()) ? 1 : 0, SealDigest.NONE),
                new SiteStanding.Chain(new FrameChainId(1, 0), !isAbsent, true, 0, 0, 0, 0),
                new SiteStanding.Contact(isAbsent ? 3_600_000 : 0, true, 0, Long.MIN_VALUE),
                new SiteStanding.CutTimes(Long.MAX_VALUE, 0, Now.LONG_AGO),
                Optional.ofNullable(disputes.get(site.name())));
    }
}
