package skycube.hub.answers.stored;

import java.util.Map;
import java.util.OptionalLong;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;

/**
 * Deletes expired finals plan by plan. That is needed only while some query has a {@code keep} of its own, since an hour can then not go as a
 * whole. It goes round and round through the old hours, on a worker, so it has nothing to store. Only the hub's thread calls it.
 */
public final class KeptPlansSweeper {
    /** Each is one seek. With a call every ten seconds, a round over 10,000 plans and 62 days takes five hours. */
    private static final int PLANS_AT_ONCE = 8_192;

    private final Store store;
    private final FinalAnswerStore finals;
    private final WorkerPool workers;
    private boolean isBusy;

    /** Where the round goes on. Only the worker uses them. */
    private long hour = Long.MIN_VALUE;

    private OptionalLong lastPlan = OptionalLong.empty();

    public KeptPlansSweeper(Store store, FinalAnswerStore finals, WorkerPool workers) {
        this.store = store;
        this.finals = finals;
        this.workers = workers;
    }

    /**
     * @param expiredByPlan for each plan, the time by which a window must have ended for its final to go, unless that is held
     * @param expiredBy the same for all other plans
     */
    public void poll(Map<Long, Long> expiredByPlan, long expiredBy) {
        if (!isBusy) {
            isBusy = true;
            workers.later(() -> sweep(expiredByPlan, expiredBy), (_, _) -> isBusy = false);
        }
    }

    private long sweep(Map<Long, Long> expiredByPlan, long expiredBy) {
        long latest = expiredByPlan.values().stream().reduce(expiredBy, Math::max);
        for (int looked = 0; looked < PLANS_AT_ONCE; looked++) {
            long next = finals.expiry().firstHourFrom(hour).orElse(Long.MAX_VALUE);
            if (next >= Math.floorDiv(latest, FinalAnswerStore.HOUR_MILLIS)) {
                return hour = Long.MIN_VALUE;
            }
            lastPlan = FinalKeys.planAfter(store, next, next == hour ? lastPlan : OptionalLong.empty());
            hour = lastPlan.isPresent() ? next : next + 1;
            lastPlan.ifPresent(plan -> {
                if (plan != FinalKeys.NO_PLAN
                        && (next + 1) * FinalAnswerStore.HOUR_MILLIS <= expiredByPlan.getOrDefault(plan, expiredBy)) {
                    finals.expiry().deleteUnlessHeld(next, plan);
                }
            });
        }
        return hour;
    }
}
