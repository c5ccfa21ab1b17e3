package skycube.hub.answers;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.Backlog;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.Keeping;
import skycube.wire.FleetSite;

/** Says what the windows that are not final still need of each site: what it must keep, and what it has yet to send. */
final class SiteNeeds {
    /** Sites are told what is still needed in steps this coarse, so that it is seldom news. */
    private static final long NEEDED_STEP_MILLIS = 600_000;

    private final SharedPlans sharedPlans;
    private final LinkState links;
    private final Evaluator evaluator;

    private Map<String, Long> neededFrom = Map.of();

    SiteNeeds(SharedPlans sharedPlans, LinkState links, Evaluator evaluator) {
        this.sharedPlans = sharedPlans;
        this.links = links;
        this.evaluator = evaluator;
    }

    void refresh(long time) {
        neededFrom = sharedPlans.neededBySite(time);
    }

    /** As of the last {@link #refresh}. */
    long neededFrom(String site) {
        return Math.floorDiv(neededFrom.getOrDefault(site, 0L), NEEDED_STEP_MILLIS) * NEEDED_STEP_MILLIS;
    }

    Keeping keepingOf(SiteReceiver site, long time, Now now) {
        List<FleetSite> absent = links.sites().active().stream()
                .filter(line -> !line.isReachable(now))
                .map(SiteReceiver::site)
                .toList();
        var awaited = new ArrayList<>(sharedPlans.awaitedWith(site.site(), absent, time));
        links.peer().name().filter(_ -> !links.peer().isUp()).ifPresent(awaited::add);
        return new Keeping(
                neededFrom(site.site().name()), awaited, !site.isReachable(now) || !links.hasAllQueries(now));
    }

    Backlog.Debt debtOf(String site, long time) {
        int windows = 0;
        FleetSite member = links.sites().get(site).site();
        var unsent = new HashSet<WindowId>();
        for (SharedPlan sharedPlan : sharedPlans.all()) {
            for (PendingAnswer question : sharedPlan.questions().values()) {
                PendingAnswer.Want want =
                        question.window().end() <= time ? question.wants().get(site) : null;
                // A site past its `until` must still seal the windows that it is in, however late they end.
                if (want != null || (time >= member.until() && sharedPlan.counts(member, question.window()))) {
                    windows++;
                }
                if (want != null && want.ask.restart()) {
                    unsent.add(question.board());
                }
            }
        }
        Stream<PendingAnswer> withSite = sharedPlans.all().stream()
                .flatMap(sharedPlan -> sharedPlan.questions().values().stream())
                .filter(question ->
                        question.groupsToMerge() > 0 && question.sharedPlan().restsOn(site, question.window()));
        return new Backlog.Debt(windows, unsent, evaluator.millisToMerge(withSite));
    }
}
