package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.evidence.BoundsMerger;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.FrameChainId;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** One site reports the same records again and again, under a rule on their error rate. */
final class RatioExcessBoundsTest {
    private static final Plan PLAN = Plan.compile(
            Schema.CDN,
            "SELECT domain FROM requests GROUP BY domain"
                    + " HAVING count(*) >= 100 AND count(*) FILTER (WHERE status >= 500) / count(*) > 0.2");
    private static final ViewShape SHAPE = PLAN.view().shape();
    private static final Span WINDOW = new Span(0, 60_000);

    /** By group, its requests and its errors. Only relative caps rule out the first two while they are withheld. */
    private long[][] truth = {{4_000, 300}, {2_000, 150}, {10, 0}};

    private int chains;

    @Test
    void anExactAnswerStaysExactWhenTheChainChangesTwice() {
        SiteTotals site = new SiteTotals(SHAPE, WINDOW);
        long[][] all = truth;
        truth = new long[][] {{100, 50}, {0, 0}, {10, 0}};
        startChain(site, true, 0, 0);
        truth = all;
        startChain(site, true, 0.1f);
        assertThat(resultOf(site).exact()).isTrue();

        startChain(site, false, 0);

        assertThat(resultOf(site).exact()).isTrue();
        assertThat(resultOf(reread(site)).exact()).isTrue();
    }

    @Test
    void aCopyFromTheOtherHubBringsWhatMadeItsAnswerExact() {
        SiteTotals theirs = new SiteTotals(SHAPE, WINDOW);
        startChain(theirs, true, 0.1f);
        SiteTotals ours = new SiteTotals(SHAPE, WINDOW);
        startChain(ours, true, 0);
        assertThat(resultOf(ours).exact()).isFalse();

        copy(theirs, ours);

        assertThat(resultOf(ours).exact()).isTrue();
    }

    @Test
    void aRevisionNamesAnOldChainWhoseCapsStillCount() {
        SiteTotals site = new SiteTotals(SHAPE, WINDOW);
        startChain(site, true, 0.1f);
        startChain(site, false, 0);

        assertThat(site.outdoneSources()).isZero();
    }

    @Test
    void newRecordsVoidTheCeilingsEvenWithoutAStatus() {
        SiteTotals site = new SiteTotals(SHAPE, WINDOW);
        startChain(site, true, 0.1f);
        site.begin(new FrameChainId(chains, 0), 1, false, new Status(WINDOW, false, Status.OPEN, 0, null, List.of()));
        IntStream.range(0, truth.length).forEach(group -> send(site, group, truth[group]));

        site.begin(new FrameChainId(chains, 0), 2, true, null);
        send(site, 2, new long[] {500, 500});

        assertThat(site.ratioCeilings().over(new MeasureRatio(1, 0, 0.1f)).of(2))
                .isGreaterThan(400);
    }

    @Test
    void noSeriesOfChainsCopiesAndRestartsMakesAnExactAnswerDegradedOrWrong() {
        int exactAnswers = 0;
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            SiteTotals site = new SiteTotals(SHAPE, WINDOW);
            truth = new long[6][2];
            for (int refresh = 0; refresh < 2; refresh++) {
                addRecords(random);
                startRandomChain(site, true, random);
            }
            boolean wasExact = false;
            for (int step = 0; step < 6; step++) {
                Result result = resultOf(site);
                assertThat(result.exact() || !wasExact).as("seed %d", seed).isTrue();
                wasExact = result.exact();
                if (wasExact) {
                    exactAnswers++;
                    assertThat(result.count()).as("seed %d", seed).isEqualTo(trueRows());
                }
                site = afterRandomEvent(site, random);
            }
        }
        assertThat(exactAnswers).isBetween(300, 1_500);
    }

    private SiteTotals afterRandomEvent(SiteTotals site, Random random) {
        if (random.nextBoolean()) {
            startRandomChain(site, false, random);
        } else {
            SiteTotals theirs = new SiteTotals(SHAPE, WINDOW);
            startRandomChain(theirs, true, random);
            copy(theirs, site);
        }
        return random.nextBoolean() ? reread(site) : site;
    }

    private void addRecords(Random random) {
        for (long[] group : truth) {
            int requests = 1 + random.nextInt(random.nextBoolean() ? 150 : 3_000);
            group[0] += requests;
            group[1] += (long) (requests * random.nextDouble(requests < 150 ? 0.6 : 0.12));
        }
    }

    private long trueRows() {
        return IntStream.range(0, truth.length)
                .filter(group -> truth[group][0] >= 100 && (double) truth[group][1] / truth[group][0] > 0.2)
                .count();
    }

    private void startRandomChain(SiteTotals site, boolean advances, Random random) {
        int[] sent = IntStream.range(1, truth.length)
                .filter(_ -> random.nextInt(3) == 0)
                .toArray();
        startChain(site, advances, 0.05f * random.nextInt(4), sent);
    }

    /** A new chain sends those groups, and the tightest caps on the rest. A factor of 0 stands for no relative cap. */
    private void startChain(SiteTotals site, boolean advances, float factor, int... sent) {
        List<long[]> withheld = new ArrayList<>(List.of(truth));
        IntStream.of(sent).forEach(group -> withheld.remove(truth[group]));
        long[] caps = new long[2];
        long[] totals = new long[2];
        double offset = 0;
        for (long[] group : withheld) {
            for (int measure = 0; measure < 2; measure++) {
                caps[measure] = Math.max(caps[measure], group[measure]);
                totals[measure] += group[measure];
            }
            offset = Math.max(offset, Math.ceil(group[1] / (double) factor - group[0]));
        }
        List<RelativeCap> relative =
                factor == 0 ? List.of() : List.of(new RelativeCap(1, new ProportionalLimit(0, factor, (long) offset)));
        var status = new Status(
                WINDOW, true, Status.OPEN, 0, new Withheld(caps, totals, false, null).with(relative), List.of());
        site.begin(new FrameChainId(++chains, 0), 0, advances, status);
        IntStream.of(sent).forEach(group -> send(site, group, truth[group]));
    }

    private static void send(SiteTotals site, int group, long[] totals) {
        site.addGroup(
                group,
                new ByteReader(
                        new ByteWriter().varint(totals[0]).varint(totals[1]).toArray()));
    }

    private static void copy(SiteTotals from, SiteTotals to) {
        to.learnFrom(
                reread(from),
                IntStream.range(0, from.groups().size())
                        .map(row -> (int) from.groups().number(row))
                        .toArray());
    }

    private static SiteTotals reread(SiteTotals site) {
        var out = new ByteWriter();
        site.write(out);
        var reread = new SiteTotals(SHAPE, WINDOW);
        reread.read(new ByteReader(out.toArray()));
        return reread;
    }

    private Result resultOf(SiteTotals site) {
        var keys = new NumberedKeySet();
        IntStream.range(0, truth.length)
                .forEach(group ->
                        keys.add(new GroupKeyBuilder().text("d" + group).toArray()));
        var contribution = new SiteContribution(new SiteLocation("fra", "europe"), 1, 0, false, site);
        return new BoundsMerger(PLAN, keys, List.of(contribution)).evaluate(new long[] {site.total(0), site.total(1)});
    }
}
