package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.Message;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.Report;
import skycube.wire.SendThreshold;
import skycube.wire.TailMessage.Declined;

class FloodedWindowTest {
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());
    private static final Span WINDOW = new Span(0, 60_000);
    private static final Now NOW = new Now(0, 0);

    private final List<Message> notices = new ArrayList<>();

    @Test
    void itsFramesCarryOnlyHeavyGroupsCapsAndVictimsAndAnAskForMoreIsDeclined() {
        Report report = reportOfWindowWithNamesOf(1);

        assertThat(notices).containsExactly(new Declined(VIEW.id(), WINDOW, 0, 0));
        assertThat(report.blocks().getFirst().totals().size()).isEqualTo(1);
        Report.Withheld withheld = report.statuses().getFirst().withheld();
        assertThat(withheld.caps()).containsExactly(1);
        assertThat(GroupKeyBuilder.textAt(withheld.coarse().cells().keys().get(0), 0))
                .isEqualTo("victim.example");
    }

    @Test
    void asManyGroupsThatRecurAreNoFlood() {
        assertThat(reportOfWindowWithNamesOf(2).blocks().getFirst().totals().size())
                .isGreaterThan(1);
        assertThat(notices).isEmpty();
    }

    private Report reportOfWindowWithNamesOf(int records) {
        PartialTotals totals = PartialTotals.empty(VIEW.shape());
        totals.groups().set(totals.groups().row(new GroupKeyBuilder().text("www.shop.example")), 0, 500);
        for (int name = 0; name < 80_000; name++) {
            totals.groups().set(totals.groups().row(new GroupKeyBuilder().text(name + ".victim.example")), 0, records);
        }
        var cube = new SealedCube(Map.of(WINDOW, totals));
        var scheduler = new FrameScheduler(
                FeedParts.of(
                        cube, FrameCodec.STANDARD, Long.MAX_VALUE, OutboxBudget.UNLIMITED, Uplink.WORK_TAKES_NO_TIME),
                NOW);
        var demand = new ViewDemand(VIEW, new WindowSeries(WINDOW.length(), WINDOW.length(), 0), 5_000, true, 0, true);
        scheduler.demand(new TreeMap<>(Map.of(VIEW.id(), List.of(demand))), NOW);
        var ask = new Ask(VIEW.id(), WINDOW, true, List.of(SendThreshold.OPEN), List.of(), List.of());
        scheduler.onOrders(new Orders(FrameChainId.NONE, 0, List.of(), List.of(ask)), NOW);
        scheduler.poll(notices::add, NOW);
        scheduler.poll(notices::add, NOW);
        byte[] frame =
                scheduler.build(0, 250_000, Long.MAX_VALUE, NOW).orElseThrow().frame();
        return FrameCodec.STANDARD.decoder().decode(frame).reports().getFirst();
    }
}
