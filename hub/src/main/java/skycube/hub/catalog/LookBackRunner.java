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

    public CompletableFuture<AnswerReply> ask(
            String sql, Span span, String owner, long timeoutMillis, BooleanSupplier isAbandoned, Now now) {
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
                                || (listsRecords && hasOpenLines(question))
                                || lacksOnlyRefusingSites(question)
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

    /** Whether all the sites have answered that do not find the question too costly. */
    private boolean lacksOnlyRefusingSites(QueryDefinition question) {
        Set<String> refusing = sitesThatRefuse(question);
        return !refusing.isEmpty()
                && answers.reader()
                        .openAnswer(question)
                        .filter(answer -> !answer.missing().isEmpty() && refusing.containsAll(answer.missing()))
                        .filter(answer ->
                                answer.exact() && answer.sites().stream().allMatch(Answer.Coverage::complete))
                        .isPresent();
    }

    /** Whether every site has sent its log lines, and one has done so without waiting for its seal. Waiting longer would only have them sent again. */
    private boolean hasOpenLines(QueryDefinition question) {
        return answers.reader()
                .openAnswer(question)
                .filter(answer -> answer.exact() && answer.missing().isEmpty())
                .filter(answer -> answer.sites().stream().anyMatch(site -> !site.complete()))
                .isPresent();
    }
}
