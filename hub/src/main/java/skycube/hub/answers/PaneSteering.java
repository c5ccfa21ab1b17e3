package skycube.hub.answers;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skycube.cube.Name;
import skycube.cube.Now;
import skycube.hub.asks.Focus;
import skycube.hub.asks.Steering;
import skycube.hub.asks.Watch;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.SiteReceiver;
import skycube.hub.links.SiteRoster;
import skycube.sql.Groups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.SendThreshold;

/** Keeps the large groups of a sliding listing exact while sites withhold part of its panes, as they do in a flood. */
final class PaneSteering {
    private static final List<SendThreshold> LARGE = List.of(new SendThreshold(0, 0, Focus.WITHHELD_SHARE));

    private record Need(Pane pane, List<Name> names) {}

    private final long plan;
    private final long records;
    private final Focus.Blur blur;
    private final Watch watch;
    private final List<Need> needs;

    /** Any thread may call it. */
    PaneSteering(Plan plan, Groups groups, Result result, List<Pane> panes) {
        this.plan = plan.fingerprint();
        records = LongStream.of(groups.low()[0]).sum();
        Focus focus = Focus.of(plan, groups, result, new long[] {records});
        IntFunction<Name> nameOf = row -> new Name(groups.keys().get(row));
        blur = focus.blur() == Focus.Blur.NONE && !result.exact() ? Focus.Blur.SLIGHT : focus.blur();
        watch = new Watch(IntStream.of(focus.watch()).mapToObj(nameOf).toList());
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

    Focus.Blur blur() {
        return blur;
    }

    /** Has the sites watch those groups in their open panes, and send them from their sealed ones. */
    void order(SiteRoster sites, Now now) {
        for (Need need : needs) {
            need.pane.parts().forEach((name, part) -> {
                if (part.withholds() && sites.get(name).isSpeaking(now)) {
                    order(sites.get(name), part, need, now);
                }
            });
        }
    }

    private void order(SiteReceiver site, Pane.Part part, Need need, Now now) {
        WindowId id = need.pane.id();
        if (!part.isComplete() && site.leads()) {
            site.orders()
                    .steer(new Steering.Wish(plan, id, LARGE, records, watch, List.of(), true, false, List.of()), now);
        } else if (part.isComplete() && !need.names.isEmpty()) {
            boolean restarts = !part.sources().getLast().chain().equals(site.chain());
            site.orders().ask(new Ask(id.view(), id.window(), restarts, LARGE, need.names, List.of()), now);
        }
    }
}
