package skycube.hub.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.sql.BundleMember;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** A new leader that is still loading a bundle's window gives only caps, which are those of its largest member. */
final class BundleSliceTest {
    private static final Span WINDOW = new Span(0, 60_000);
    private static final String SQL =
            "SELECT count(*) AS n, sum(bytes), min(bytes), max(bytes), avg(bytes) FROM requests WHERE domain = '%s' %s";

    @ParameterizedTest
    @ValueSource(strings = {"", "GROUP BY domain", "GROUP BY site", "GROUP BY domain HAVING n > 5000"})
    void aMembersAnswerTellsNothingOfTheOtherMembers(String rest) {
        Result besideSmall = answerOf("withheld", rest, 1_000);
        Result besideLarge = answerOf("withheld", rest, 1_000_000);

        assertThat(besideSmall.exact()).isFalse();
        assertThat(shown(besideSmall)).isEqualTo(shown(besideLarge));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GROUP BY domain"})
    void aMemberThatTheSiteHasNamedStaysExact(String rest) {
        assertThat(answerOf("named", rest, 1_000).exact()).isTrue();
    }

    private static List<Object> shown(Result result) {
        return Arrays.asList(result.page(0, 10), result.unlisted());
    }

    private static Result answerOf(String domain, String rest, long cap) {
        Plan plan = Plan.compile(Schema.CDN, SQL.formatted(domain, rest));
        BundleMember member = BundleMember.of(plan.view()).orElseThrow();
        View bundle = member.viewOf(List.of("named", "other", "withheld"));
        var store = new WindowStore(new MemoryStore(), WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0));
        var progress = new Progress(7, 0, WINDOW.end(), 0, 0, 0);
        var frame = new Frame(List.of(reportOf(bundle, cap)));
        store.commit(
                List.of(new WindowStore.Arrival(
                        "fra", new FrameChainId(1, 0), 0, progress, Optional.empty(), _ -> 0, frame)),
                _ -> 1);
        var slice = new BundleSlice(
                plan.view(),
                member,
                store.synced().snapshotOf(new WindowId(bundle.id(), WINDOW)),
                store.synced().snapshotOf(new WindowId(plan.view().id(), WINDOW)));
        var site = slice.contribution(new SiteLocation("fra", "europe")).orElseThrow();
        return new BoundsMerger(plan, slice, List.of(site)).evaluate(null);
    }

    private static Report reportOf(View bundle, long cap) {
        ViewShape shape = bundle.shape();
        PartialTotals named = PartialTotals.empty(shape);
        int row = named.groups().row(new GroupKeyBuilder().text("named"));
        long[] caps = new long[shape.width()];
        for (int measure = 0; measure < caps.length; measure++) {
            named.groups().merge(row, measure, shape.folds().get(measure) == Fold.NULLS ? 0 : 1);
            caps[measure] = cap;
        }
        var status = new Status(WINDOW, true, 7, 0, new Withheld(caps, caps, false, null), List.of());
        return new Report(
                bundle.id(), shape, 7, List.of(), false, List.of(new Block(List.of(WINDOW), named)), List.of(status));
    }
}
