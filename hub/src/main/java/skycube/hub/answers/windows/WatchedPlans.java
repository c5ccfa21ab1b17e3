package skycube.hub.answers.windows;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.Now;
import skycube.hub.links.WatchedViewsExchange;
import skycube.wire.WatchTag;

/** Decides which plans this hub watches: those that are followed, or were read lately. Sites report the views of all others less. */
public final class WatchedPlans {
    /** Plans cease to be watched only this often, so that many share one message to the sites. */
    private static final long REVIEW_MILLIS = 5_000;

    private final SharedPlans sharedPlans;
    private final WatchedViewsExchange exchange;
    private final List<SharedPlan> woken = new ArrayList<>();
    private long reviewedAt = Now.LONG_AGO;

    public WatchedPlans(SharedPlans sharedPlans, WatchedViewsExchange exchange) {
        this.sharedPlans = sharedPlans;
        this.exchange = exchange;
    }

    /** Call it before a reader or a follower is given anything of that plan. The first one gets no answer that was made before. */
    public void onRead(SharedPlan plan) {
        if (plan.watch().onRead()) {
            woken.add(plan);
            plan.pendingAnswers().values().forEach(PendingAnswer::onFirstReader);
        }
    }

    /** A new version of the fleet can give views new ids. */
    public void onFleetChanged() {
        reviewedAt = Now.LONG_AGO;
    }

    /** Call it in each turn, before any evaluation. */
    public void poll(Now now) {
        if (now.since(reviewedAt) >= REVIEW_MILLIS) {
            review(now);
        }
        for (SharedPlan plan : woken) {
            plan.watch().onSitesTold(exchange.watch(tagsOf(plan), now));
        }
        woken.clear();
    }

    private void review(Now now) {
        reviewedAt = now.elapsed();
        var tags = new IntOpenHashSet();
        for (SharedPlan plan : sharedPlans.all()) {
            if (!plan.followedQueries().isEmpty()) {
                onRead(plan);
            }
            if (plan.watch().review(now)) {
                tags.addAll(tagsOf(plan));
            }
        }
        exchange.watch(tags, now);
        exchange.unwatchAllBut(tags);
    }

    private static IntSet tagsOf(SharedPlan plan) {
        return IntOpenHashSet.toSet(plan.views().stream()
                .mapToInt(view -> WatchTag.of(view, plan.plan().listsAll())));
    }
}
