package skycube.outer.hub;

import java.util.List;
import java.util.function.BooleanSupplier;
import skycube.cube.Span;
import skycube.duckdb.SharedCapacity;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.outer.OneTimeQuestion;
import skycube.outer.PartAnswerSource;
import skycube.outer.UnansweredException;
import skycube.sql.Plan;

/** Answers the parts of one-time questions at a hub, which asks the sites for all of them at once. */
public final class HubPartSource implements PartAnswerSource {
    /** Each makes every site read its cube and spend its link. One token may have 16. */
    private static final int MAX_QUESTIONS = 22;

    private final HubThreadCaller hub;
    private final SharedCapacity places;
    private final String owner;
    private final boolean waitsForMissing;

    public HubPartSource(HubThreadCaller hub) {
        this(hub, new SharedCapacity(MAX_QUESTIONS), "", false);
    }

    private HubPartSource(HubThreadCaller hub, SharedCapacity places, String owner, boolean waitsForMissing) {
        this.hub = hub;
        this.places = places;
        this.owner = owner;
        this.waitsForMissing = waitsForMissing;
    }

    /** The same for the questions of one token's owner. See {@link OneTimeQuestion#waitsForMissing}. */
    public HubPartSource shareOf(String asker, boolean waitsForMissingSites) {
        return new HubPartSource(hub, places, asker, waitsForMissingSites);
    }

    @Override
    public long newestSealed() {
        return hub.ask((it, now) -> PartAnswerSource.endOfQuestion(it.sealedByReachableSites(now), it.time(now)));
    }

    @Override
    public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned) {
        if (!places.tryTake(owner, 1)) {
            throw new UnansweredException(
                    UnansweredException.Reason.BUSY,
                    "this hub has as many looks back under way as it takes; ask again, or ask the other hub");
        }
        try {
            List<AnswerReply> parts = hub.await(
                    timeoutMillis,
                    (it, now) -> HubThreadCaller.all(plans.stream()
                            .map(plan -> it.lookBack(
                                    plan.sql(), span, owner, timeoutMillis, waitsForMissing, isAbandoned, now))
                            .toList()));
            return parts.stream().map(UnansweredException::require).toList();
        } finally {
            places.giveBack(owner, 1);
        }
    }
}
