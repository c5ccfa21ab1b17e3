package skycube.hub.answers.copying;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.answers.SealedWindows;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.ledger.IncomingSiteTotals;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.CopyMessage.SiteTotalsPart;
import skycube.wire.CopyMessage.SiteTotalsWanted;
import skycube.wire.Fleet;
import skycube.wire.StatelessValueCodec;

/** A hub that missed frames can follow a reader's {@code after} in time only if the other hub gives it a copy of that site's totals. */
final class SiteTotalsCopierTest {
    private static final long HEAP_BYTES = 512 << 20;
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT path, count(*) FROM requests GROUP BY path");
    private static final Span WINDOW = new Span(0, 60_000);

    private final SharedPlan sharedPlan =
            new SharedPlan(PLAN, Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of()), 1));
    private final WindowStore ours = newWindowStore();
    private final WindowStore theirs = newWindowStore();
    private final SiteTotalsSender sender = new SiteTotalsSender(theirs.synced(), HEAP_BYTES);

    @Test
    void aCopyOfSomeMegabytesIsSent() {
        assertThatIsLearned(300);
    }

    @Test
    void aCopyOfOverThirtyTwoMegabytesIsSentToo() {
        assertThatIsLearned(2_100);
    }

    @Test
    void aSmallCopyDoesNotWaitForALargeOneThatWasWantedFirst() {
        var later = new Span(60_000, 120_000);
        want(WINDOW, 300);
        want(later, 1);

        assertThat(Stream.generate(sender::nextPart).limit(2).filter(SiteTotalsPart::isLast))
                .extracting(part -> part.request().window())
                .containsExactly(later);
    }

    /** This hub knows of as many records, but has none of those paths. */
    private void assertThatIsLearned(int longPaths) {
        ours.commit(List.of(SealedWindows.of(sharedPlan, WINDOW, longPaths, "")), _ -> 1);
        want(WINDOW, longPaths);
        var copy = new IncomingSiteTotals(WINDOW);
        while (sender.hasParts()) {
            SiteTotalsPart part = sender.nextPart();
            copy.add(StatelessValueCodec.decompress(part.bytes()), part.isLast());
        }

        var id = new WindowId(sharedPlan.view(WINDOW), WINDOW);
        assertThat(ours.learnFrom(id, "fra", copy)).as("the copy is made").isPresent();
        assertThat(ours.synced().snapshotOf(id).siteTotals("fra").groups().size())
                .isEqualTo(2 * longPaths);
    }

    private void want(Span window, int longPaths) {
        theirs.commit(List.of(SealedWindows.of(sharedPlan, window, longPaths, "x".repeat(16_000))), _ -> 1);
        sender.onWanted(new SiteTotalsWanted(sharedPlan.view(window), window, "fra", 0));
        sender.beginNext();
    }

    private static WindowStore newWindowStore() {
        return new WindowStore(new MemoryStore(), WorkerPool.NONE, HubCapacity.USUAL.within(HEAP_BYTES), new Now(0, 0));
    }
}
