package skycube.hub.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.MissingReason;
import skycube.sql.Plan;
import skycube.wire.DeletedIds;
import skycube.wire.QueryDefinition;

/** Answers a one-time question. It adds the question to the catalog as a query with one window, and removes it afterwards. */
public final class LookBackRunner {
    private final CatalogWriter writer;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final Supplier<Now> polledAt;

    public LookBackRunner(
            CatalogWriter writer, LinkComponents links, AnswerComponents answers, Supplier<Now> polledAt) {
        this.writer = writer;
        this.links = links;
        this.answers = answers;
        this.polledAt = polledAt;
    }

    /** @param waitsForMissing whether it waits even for the sites that have long been unreachable */
    public CompletableFuture<AnswerReply> ask(
            String sql,
            Span span,
            String owner,
            long timeoutMillis,
            boolean waitsForMissing,
            BooleanSupplier isAbandoned,
            Now now) {
        boolean listsRecords = Plan.compile(links.sites().fleet().schema(), sql).listsRecords();
        var question = new QueryDefinition(
                writer.nextId(),
                QueryDefinition.LOOK_BACK,
                sql,
                WindowSeries.once(span),
                Span.SLICE_MILLIS,
                false,
                owner,
                writer.time(),
                false);
        if (writer.tryAdd(question).orElse(null) instanceof String refusal) {
            return CompletableFuture.completedFuture(new AnswerReply.NotYet(refusal));
        }
        return writer.await(
                        () -> answers.reader().isOver(question)
                                || hasAllThatIsAwaited(question, listsRecords, waitsForMissing)
                                || isAbandoned.getAsBoolean(),
                        now.elapsed() + timeoutMillis)
                .thenCompose(_ -> answers.reader().read(question, span.start(), null, polledAt.get()))
                .thenApply(reply -> withMostSites(question, reply))
                .thenApply(lookup -> lookup instanceof AnswerReply.Found(Answer answer)
                                && !answer.missing().isEmpty()
                        ? new AnswerReply.Found(explainMissing(question, answer))
                        : lookup)
                .whenComplete((_, _) ->
                        writer.await(() -> true, 0).thenRun(() -> writer.learn(List.of(DeletedIds.of(question)))));
    }

    /** A question gets no later revision, so wide bounds are no reason to keep a site out of its answer. */
    private AnswerReply withMostSites(QueryDefinition question, AnswerReply reply) {
        return answers.reader()
                .heldAnswer(question, polledAt.get())
                .filter(held -> reply instanceof AnswerReply.Found(Answer shown)
                        && held.sites().size() > shown.sites().size())
                .<AnswerReply>map(AnswerReply.Found::new)
                .orElse(reply);
    }

    private Answer explainMissing(QueryDefinition question, Answer answer) {
        Set<String> inReach = links.connections().sitesInReach(polledAt.get()).collect(Collectors.toSet());
        Set<String> expired = answers.reader().sitesThatLack(question);
        var reasons = new HashMap<String, MissingReason>();
        answer.missing()
                .forEach(site ->
                        reasons.put(site, inReach.contains(site) ? MissingReason.TIMEOUT : MissingReason.UNREACHABLE));
        sitesThatRefuse(question).forEach(site -> reasons.replace(site, MissingReason.TOO_COSTLY));
        expired.forEach(site -> reasons.replace(site, MissingReason.EXPIRED));
        return answer.withMissingBecause(reasons);
    }

    private Set<String> sitesThatRefuse(QueryDefinition question) {
        return answers.costlyViews()
                .sitesThatRefuse(
                        answers.plans()
                                .viewOf(question)
                                .map(SharedPlans.PartView::reportedAs)
                                .orElse(Set.of()),
                        question.windows().window(question.windows().first()));
    }

    /**
     * Whether an answer that is not final lacks only sites that find the question too costly, or are not waited for. Log lines need no seal,
     * and waiting for one would only have them sent again.
     */
    private boolean hasAllThatIsAwaited(QueryDefinition question, boolean listsRecords, boolean waitsForMissing) {
        if (!(answers.reader().openAnswer(question).orElse(null) instanceof Answer answer) || !answer.exact()) {
            return false;
        }
        Set<String> missing = Set.copyOf(answer.missing());
        boolean hasOpenSite =
                answer.sites().stream().anyMatch(site -> !site.complete() && !missing.contains(site.site()));
        if (hasOpenSite ? !listsRecords : missing.isEmpty()) {
            return false;
        }
        Set<String> refusing = sitesThatRefuse(question);
        return missing.stream().allMatch(site -> refusing.contains(site) || (!waitsForMissing && isUnreachable(site)));
    }

    private boolean isUnreachable(String site) {
        return links.sites()
                .find(site)
                .filter(known -> known.isReachable(polledAt.get()))
                .isEmpty();
    }
}
