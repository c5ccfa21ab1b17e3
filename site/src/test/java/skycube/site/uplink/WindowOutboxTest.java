package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Coarsener;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.Report.Status;
import skycube.wire.SendThreshold;

final class WindowOutboxTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    private static final Span WINDOW = new Span(0, 60_000);
    private static final Now NOW = new Now(0, 0);

    private final WindowOutbox outbox = newOutbox();

    @Test
    void theLastFewGroupsGoWhenAskedForTogetherWithSplits() {
        PartialTotals groups = PartialTotals.empty(SHAPE);
        for (int group = 0; group <= WindowOutbox.FEW_GROUPS; group++) {
            groups.groups().set(groups.groups().row(new GroupKeyBuilder().text("g" + group)), 0, 1 + group);
        }
        outbox.add(new SharedTotalsDelta(groups, SHAPE));
        outbox.seal(1);
        assertThat(drain().withheld()).isNotNull();

        var range = new DistributionValueRange(
                0, new GroupKey(new GroupKeyBuilder().text("g0").toArray()), 0, 9);
        outbox.onAsk(new Ask(1, WINDOW, false, List.of(SendThreshold.OPEN), List.of(), List.of(range)), NOW);

        assertThat(drain().withheld()).isNull();
    }

    @Test
    void splitsOfLongNamesGoInSeveralStatusesThatAHubTakes() {
        var split = new RangeSplit(new DistributionValueRange(0, new GroupKey(new byte[16_000]), 0, 0), List.of());
        outbox.wanted().addSplits(Collections.nCopies(600, split));

        int sent = 0;
        while (outbox.backlog() > 0) {
            Status status = outbox.drain(1_000_000, true, 0, new ArrayList<>(), NOW);
            assertThat(status.detailBytes()).isLessThanOrEqualTo(Status.MAX_DETAIL_BYTES);
            sent += status.splits().size();
        }

        assertThat(sent).isEqualTo(600);
    }

    @Test
    void overlappingWindowsAreChargedOnceForTheFloodThatTheyShare() {
        List<WindowOutbox> windows =
                Stream.generate(WindowOutboxTest::newOutbox).limit(4).toList();
        windows.forEach(WindowOutbox::onFull);
        long floodBytes = 0;
        for (int refresh = 0; refresh < 2; refresh++) {
            PartialTotals flood = PartialTotals.empty(SHAPE);
            for (int name = 0; name < 20_000; name++) {
                flood.groups()
                        .set(
                                flood.groups()
                                        .row(new GroupKeyBuilder().text(refresh + "." + name + ".victim.example")),
                                0,
                                1);
            }
            windows.forEach(window -> window.add(new SharedTotalsDelta(flood, SHAPE)));
            floodBytes += flood.memoryBytes();
        }

        long ownBytes = windows.getFirst().memoryBytes() - floodBytes;
        assertThat(OutboxBudget.memoryBytesOf(windows)).isEqualTo(floodBytes + 4 * ownBytes);
    }

    private static WindowOutbox newOutbox() {
        return new WindowOutbox(
                WINDOW, SHAPE, new SendPolicy(new WantedPercentileBands()), new Coarsener(Schema.CDN, List.of()));
    }

    private Status drain() {
        return outbox.drain(1_000, true, 0, new ArrayList<>(), NOW);
    }
}
