package skycube.outer.hub;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.Lookup;
import skycube.outer.PartSource;
import skycube.outer.Unanswered;
import skycube.sql.Plan;

/** Answers the parts of one-time questions at a hub, which asks the sites for all of them at once. */
public final class HubPartSource implements PartSource {
    /** Each makes every site read its cube and spend its link. */
    private static final int MAX_QUESTIONS = 16;

    private final HubAccess hub;
    private final Semaphore places = new Semaphore(MAX_QUESTIONS);

    public HubPartSource(HubAccess hub) {
        this.hub = hub;
    }

    @Override
    public long newestSealed() {
        return hub.ask((it, now) -> PartSource.endOfQuestion(it.sealedByReachableSites(now), it.time(now)));
    }

    @Override
    public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned) {
        if (!places.tryAcquire()) {
            throw new Unanswered(
                    Unanswered.Reason.BUSY,
                    "this hub has as many looks back under way as it takes; ask again, or ask the other hub");
        }
        try {
            List<Lookup> parts = hub.await(
                    timeoutMillis,
                    (it, now) -> HubAccess.all(plans.stream()
                            .map(plan -> it.lookBack(plan.sql(), span, timeoutMillis, isAbandoned, now))
                            .toList()));
            return parts.stream().map(Unanswered::require).toList();
        } finally {
            places.release();
        }
    }
}
