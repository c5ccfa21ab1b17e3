package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.windows.PaneSnapshot;
import skycube.hub.asks.DecidingGroups;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.asks.SiteOrderBatcher;
import skycube.hub.asks.SiteOrders;
import skycube.hub.asks.WatchedGroups;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.SiteStanding;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.SendThreshold;

/** Keeps the large groups of a sliding listing exact while sites withhold part of its panes, as they do in a flood. */
final class PaneSteering {
    private static final List<SendThreshold> LARGE = List.of(new SendThreshold(0, 0, DecidingGroups.WITHHELD_SHARE));

    private record Need(PaneSnapshot pane, List<GroupKey> names) {}

    private final long plan;
    private final long records;
    private final DecidingGroups.Blur blur;
    private final WatchedGroups watch;
    private final List<Need> needs;

    PaneSteering(Plan plan, BoundedGroups groups, Result result, List<PaneSnapshot> panes) {
        this.plan = plan.fingerprint();
        records = LongStream.of(groups.low()[0]).sum();
        DecidingGroups deciding = DecidingGroups.of(plan, groups, result, new long[] {records});
        IntFunction<GroupKey> nameOf = row -> new GroupKey(groups.keys().get(row));
        blur = deciding.blur() == DecidingGroups.Blur.NONE && !result.exact()
                ? DecidingGroups.Blur.SLIGHT
                : deciding.blur();
        watch = new WatchedGroups(
                IntStream.of(deciding.watch()).mapToObj(nameOf).toList());
        needs = panes.stream()
                .filter(pane -> pane.groups().groups().unseen() != null)
                .map(pane -> new Need(
                        pane,
                        pane.groups()
                                .inexactAmong(deciding.watch())
                                .mapToObj(nameOf)
                                .toList()))
                .toList();
    }

    DecidingGroups.Blur blur() {
        return blur;
    }

    /** Has the sites watch those groups in their open panes, and send them from their sealed ones. */
    void order(SiteOrders orders, HubKnowledge hub) {
        for (Need need : needs) {
            need.pane.parts().forEach((name, part) -> {
                if (part.withholds() && hub.sites().get(name).isSpeaking()) {
                    order(hub.sites().get(name), orders.to(name), part, need, hub.now());
                }
            });
        }
    }

    private void order(SiteStanding site, SiteOrderBatcher orders, PaneSnapshot.Part part, Need need, Now now) {
        WindowId id = need.pane.id();
        if (!part.isComplete() && site.leads()) {
            orders.steer(
                    new OpenWindowSteering.Wish(plan, id, LARGE, records, watch, List.of(), true, false, List.of()),
                    now);
        } else if (part.isComplete() && !need.names.isEmpty()) {
            boolean restarts =
                    !part.sources().getLast().chain().equals(site.chain().id());
            orders.ask(new Ask(id.view(), id.window(), restarts, LARGE, need.names, List.of()), now);
        }
    }
}
