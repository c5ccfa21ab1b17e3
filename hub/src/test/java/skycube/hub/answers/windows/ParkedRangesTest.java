package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.answers.policy.SiteReach;
import skycube.hub.answers.windows.ParkedRanges.Range;
import skycube.hub.answers.windows.ParkedRanges.Rhythm;
import skycube.hub.links.SiteStanding;
import skycube.hub.links.SiteStandings;
import skycube.hub.model.HubThread;
import skycube.hub.model.SiteNumbers;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;

final class ParkedRangesTest {
    private static final Rhythm RHYTHM = new Rhythm(60_000, 15_000, 5_000);
    private static final int SITES = 4;
    private static final long AWAY = Long.MIN_VALUE;

    private final ParkedRanges parked = new ParkedRanges(RHYTHM);

    @Test
    void neighboursThatWaitForTheSameSitesAreOneRange() {
        IntStream.range(0, 1_000)
                .forEach(number -> parked.add(window(number), sites(1), reach(AWAY, AWAY, AWAY, AWAY)));

        assertThat(parked.all())
                .containsExactly(new Range(window(0).start(), window(1_000).start(), sites(1), false));
    }

    @Test
    void aSealWakesOnlyTheWindowsThatEndByIt() {
        IntStream.range(0, 10).forEach(number -> parked.add(window(number), sites(1), reach(AWAY, AWAY, AWAY, AWAY)));

        assertThat(parked.newestToWake(reach(window(4).end(), AWAY, AWAY, AWAY)))
                .contains(window(4));
        assertThat(parked.newestToWake(reach(window(4).end() - 1, AWAY, AWAY, AWAY)))
                .contains(window(3));
        assertThat(parked.newestToWake(reach(window(0).end() - 1, Long.MAX_VALUE, AWAY, AWAY)))
                .isEmpty();
    }

    /** The map has each parked window with its sites. The ranges may claim more than that, but never less. */
    @ParameterizedTest
    @ValueSource(ints = {20, 400})
    void noWindowOrSiteIsEverForgottenAndTheRangesStayFew(int windows) {
        var random = new SplittableRandom(windows);
        var model = new TreeMap<Span, BitSet>();
        SiteReach nobody = reach(AWAY, AWAY, AWAY, AWAY);
        for (int step = 0; step < 2_000; step++) {
            Span window = window(random.nextInt(windows) - 10);
            if (random.nextInt(3) == 0) {
                model.remove(window);
                parked.remove(window.start(), window.start() + 1);
                assertThat(parked.has(window)).isFalse();
            } else {
                model.put(window, sites(random.nextInt(1, 1 << SITES)));
                parked.add(window, model.get(window), nobody);
                assertThat(parked.all().count()).isLessThanOrEqualTo(ParkedRanges.MOST_RANGES);
            }
            assertThat(parked.newestToWake(nobody)).isEmpty();
        }

        assertThat(model.keySet()).isNotEmpty().allMatch(parked::has);
        SiteReach first = reach(Long.MAX_VALUE, AWAY, AWAY, AWAY);
        while (parked.newestToWake(first).orElse(null) instanceof Span window) {
            model.remove(window);
            parked.remove(window.start(), window.start() + 1);
        }
        assertThat(model.values()).noneMatch(sites -> sites.get(0));
        assertThat(model.keySet()).allMatch(parked::has);
    }

    @Test
    void aWindowIsNotJoinedToARangeThatWouldWakeItAtOnce() {
        SiteReach reach = reach(Long.MAX_VALUE, AWAY, AWAY, AWAY);
        IntStream.range(0, 100).forEach(number -> parked.add(window(number), sites(1 + number % 2), reach));

        assertThat(parked.newestToWake(reach)).contains(window(98));
    }

    @Test
    void progressWithoutRangesIsStoredAsRelease030ReadsIt() {
        var parkedProgress = new QueryProgress(7, true, false, 42, List.of(new Range(-5_000, 10_000, sites(5), false)));

        assertThat(new QueryProgress(7, true, false, 42, List.of()).toBytes()).containsExactly(14, 1);
        assertThat(new QueryProgress(7, true, true, 42, List.of()).toBytes()).containsExactly(14, 1, 1);
        assertThat(QueryProgress.of(parkedProgress.toBytes())).isEqualTo(parkedProgress);
    }

    private static Span window(int number) {
        return RHYTHM.window(RHYTHM.phase() + number * RHYTHM.slide());
    }

    private static BitSet sites(long bits) {
        return BitSet.valueOf(new long[] {bits});
    }

    /** @param seals by site, how far it has sealed, or {@link #AWAY} */
    private static SiteReach reach(long... seals) {
        List<ClusterLayout.Site> layout = IntStream.range(0, SITES)
                .mapToObj(site -> new ClusterLayout.Site(new SiteLocation("s" + site, "r"), "east"))
                .toList();
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), layout), 1);
        var standings = new TreeMap<String, SiteStanding>();
        for (int site = 0; site < SITES; site++) {
            boolean isAway = seals[site] == AWAY;
            standings.put(
                    "s" + site,
                    new SiteStanding(
                            fleet.sites().get(site),
                            new FrameMessage.Progress(1, 0, seals[site], 0, 0, 0),
                            new SiteStanding.Chain(new FrameChainId(1, 0), !isAway, true, 0, 0, 0, 0),
                            new SiteStanding.Contact(isAway ? 3_600_000 : 0, true, 0, Long.MIN_VALUE),
                            new SiteStanding.CutTimes(Long.MAX_VALUE, 0, 0),
                            Optional.empty()));
        }
        return new SiteReach(
                SiteStandings.of(standings, standings.keySet(), standings.keySet()), new SiteNumbers(new HubThread()));
    }
}
