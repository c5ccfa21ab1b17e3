package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Coarsener;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Name;
import skycube.cube.Now;
import skycube.cube.Partial;
import skycube.cube.Range;
import skycube.cube.Schema;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.cube.Split;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.Report.Status;
import skycube.wire.SendThreshold;

final class OutboxTest {
    private static final Shape SHAPE = new Shape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    private static final Span WINDOW = new Span(0, 60_000);
    private static final Now NOW = new Now(0, 0);

    private final Outbox outbox =
            new Outbox(WINDOW, SHAPE, new SendPolicy(new WantedBands()), new Coarsener(Schema.CDN, List.of()));

    @Test
    void theLastFewGroupsGoWhenAskedForTogetherWithSplits() {
        Partial groups = Partial.empty(SHAPE);
        for (int group = 0; group <= Outbox.FEW_GROUPS; group++) {
            groups.groups().set(groups.groups().row(new Key().text("g" + group)), 0, 1 + group);
        }
        outbox.add(new Increment(groups, SHAPE));
        outbox.seal(1);
        assertThat(drain().withheld()).isNotNull();

        var range = new Range(0, new Name(new Key().text("g0").toArray()), 0, 9);
        outbox.onAsk(new Ask(1, WINDOW, false, List.of(SendThreshold.OPEN), List.of(), List.of(range)), NOW);

        assertThat(drain().withheld()).isNull();
    }

    @Test
    void splitsOfLongNamesGoInSeveralStatusesThatAHubTakes() {
        var split = new Split(new Range(0, new Name(new byte[16_000]), 0, 0), List.of());
        outbox.onSplits(Collections.nCopies(600, split));

        int sent = 0;
        while (outbox.backlog() > 0) {
            Status status = outbox.drain(1_000_000, true, 0, new ArrayList<>(), NOW);
            assertThat(status.detailBytes()).isLessThanOrEqualTo(Status.MAX_DETAIL_BYTES);
            sent += status.splits().size();
        }

        assertThat(sent).isEqualTo(600);
    }

    private Status drain() {
        return outbox.drain(1_000, true, 0, new ArrayList<>(), NOW);
    }
}
