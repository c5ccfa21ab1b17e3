package skycube.hub.claims;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;

class ClaimFrontierBuilderTest {
    @Test
    void aClaimIsNoLargerWithThreeHundredSitesThanWithSix() {
        assertThat(bytesOf(afterOneSiteWentAhead(300))).isEqualTo(bytesOf(afterOneSiteWentAhead(6)));
    }

    @Test
    void aWindowOfAllSitesIsNotClaimedBecauseOneSitesIs() {
        FinalsFrontier frontier = afterOneSiteWentAhead(300);

        assertThat(frontier.covers(List.of("s100"), 65_000)).isTrue();
        assertThat(frontier.covers(namesOf(300), 60_000)).isTrue();
        assertThat(frontier.covers(namesOf(300), 65_000)).isFalse();
    }

    /** A link's own thread notes when its site was last heard, so a site can come into reach at any moment of a hub's turn. */
    @Test
    void sitesMayComeIntoReachWhileAClaimIsMade() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 100; round++) {
            var heard = new HashSet<String>();
            Predicate<String> isInReach = site -> heard.contains(site) || (random.nextInt(8) == 0 && heard.add(site));

            assertThat(afterOneSiteWentAhead(300, isInReach).covers(namesOf(300), 65_000))
                    .isFalse();
        }
    }

    private static FinalsFrontier afterOneSiteWentAhead(int sites) {
        return afterOneSiteWentAhead(sites, _ -> true);
    }

    private static FinalsFrontier afterOneSiteWentAhead(int sites, Predicate<String> isInReach) {
        var wanted = new ClaimFrontierBuilder();
        wanted.add(namesOf(sites), 60_000);
        wanted.add(List.of("s100"), 65_000);
        List<ClusterLayout.Site> all = namesOf(sites).stream()
                .map(name -> new ClusterLayout.Site(
                        new SiteLocation(name, "europe"), "east", Long.MIN_VALUE, Long.MAX_VALUE))
                .toList();
        return wanted.frontierUnder(
                Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), all), 1)
                        .founded(0),
                isInReach,
                _ -> 65_000);
    }

    private static List<String> namesOf(int sites) {
        return IntStream.range(100, 100 + sites)
                .mapToObj(number -> "s" + number)
                .toList();
    }

    private static int bytesOf(FinalsFrontier frontier) {
        var out = new ByteWriter();
        FinalWindowClaims.of(1, frontier).write(out);
        return out.size();
    }
}
