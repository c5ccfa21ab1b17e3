package skycube.outer.hub;

import java.util.List;
import java.util.function.BooleanSupplier;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.outer.OneTimeQuestion;
import skycube.outer.PartAnswerSource;
import skycube.outer.UnansweredException;
import skycube.sql.Plan;
import skycube.wire.Feature;

/** Answers the parts of one-time questions at a hub, which asks the sites for all of them at once. */
public final class HubPartSource implements PartAnswerSource {
    /** Each makes every site read its cube and spend its link. One token may have 16. */
    private static final int MAX_QUESTIONS = 22;

    private final HubThreadCaller hub;
    private final QuestionQueue queue;
    private final String owner;
    private final boolean waitsForMissing;

    public HubPartSource(HubThreadCaller hub) {
        this(hub, new QuestionQueue(MAX_QUESTIONS), "", false);
    }

    private HubPartSource(HubThreadCaller hub, QuestionQueue queue, String owner, boolean waitsForMissing) {
        this.hub = hub;
        this.queue = queue;
        this.owner = owner;
        this.waitsForMissing = waitsForMissing;
    }

    /** The same for the questions of one token's owner. See {@link OneTimeQuestion#waitsForMissing}. */
    public HubPartSource shareOf(String asker, boolean waitsForMissingSites) {
        return new HubPartSource(hub, queue, asker, waitsForMissingSites);
    }

    @Override
    public long newestSealed() {
        return hub.ask((it, now) -> PartAnswerSource.endOfQuestion(
                it.sealedByReachableSites(now), it.time(now), it.latenessOfReachableSites(now)));
    }

    @Override
    public boolean takesFormulas() {
        return hub.ask((it, _) -> Feature.FORMULAS.isOnIn(it.fleet()));
    }

    @Override
    public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned)
            throws InterruptedException {
        List<String> parts = plans.stream().map(Plan::sql).toList();
        return queue.answer(
                new QuestionQueue.Question(owner, parts, span, timeoutMillis, waitsForMissing),
                isAbandoned,
                (leftMillis, haveAllLeft) -> askSites(parts, span, leftMillis, haveAllLeft));
    }

    private List<Answer> askSites(List<String> parts, Span span, long timeoutMillis, BooleanSupplier isAbandoned) {
        List<AnswerReply> replies = hub.await(
                timeoutMillis,
                (it, now) -> HubThreadCaller.all(parts.stream()
                        .map(sql -> it.lookBack(sql, span, owner, timeoutMillis, waitsForMissing, isAbandoned, now))
                        .toList()));
        return replies.stream().map(UnansweredException::require).toList();
    }
}
