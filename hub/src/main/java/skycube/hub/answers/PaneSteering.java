package skycube.hub.answers;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.hub.asks.DecidingGroups;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.asks.WatchedGroups;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.SiteReceiver;
import skycube.hub.links.SiteReceiverRegistry;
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

    /** Any thread may call it. */
    PaneSteering(Plan plan, BoundedGroups groups, Result result, List<PaneSnapshot> panes) {
        this.plan = plan.fingerprint();
        records = LongStream.of(groups.low()[0]).sum();
        DecidingGroups focus = DecidingGroups.of(plan, groups, result, new long[] {records});
        IntFunction<GroupKey> nameOf = row -> new GroupKey(groups.keys().get(row));
        blur = focus.blur() == DecidingGroups.Blur.NONE && !result.exact() ? DecidingGroups.Blur.SLIGHT : focus.blur();
        watch = new WatchedGroups(IntStream.of(focus.watch()).mapToObj(nameOf).toList());
        needs = panes.stream()
                .filter(pane -> pane.groups().groups().unseen() != null)
                .map(pane -> new Need(
                        pane,
                        pane.groups()
                                .inexactAmong(focus.watch())
                                .mapToObj(nameOf)
                                .toList()))
                .toList();
    }

    DecidingGroups.Blur blur() {
        return blur;
    }

    /** Has the sites watch those groups in their open panes, and send them from their sealed ones. */
    void order(SiteReceiverRegistry sites, Now now) {
        for (Need need : needs) {
            need.pane.parts().forEach((name, part) -> {
                if (part.withholds() && sites.get(name).isSpeaking(now)) {
                    order(sites.get(name), part, need, now);
                }
            });
        }
    }

    private void order(SiteReceiver site, PaneSnapshot.Part part, Need need, Now now) {
        WindowId id = need.pane.id();
        if (!part.isComplete() && site.leads()) {
            site.orders()
                    .steer(
                            new OpenWindowSteering.Wish(
                                    plan, id, LARGE, records, watch, List.of(), true, false, List.of()),
                            now);
        } else if (part.isComplete() && !need.names.isEmpty()) {
            boolean restarts = !part.sources().getLast().chain().equals(site.chain());
            site.orders().ask(new Ask(id.view(), id.window(), restarts, LARGE, need.names, List.of()), now);
        }
    }
}
