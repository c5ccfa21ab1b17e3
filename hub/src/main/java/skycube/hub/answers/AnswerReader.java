package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.links.LinkState;
import skycube.hub.model.Lookup;
import skycube.wire.Definition;

/** Finds one window's answer for a reader: in the stored finals, or in the window's {@link PendingAnswer}, which it opens if need be. */
final class AnswerReader {
    private final SharedPlans sharedPlans;
    private final Finals finals;
    private final WindowExpiry expiry;
    private final LinkState links;

    AnswerReader(SharedPlans sharedPlans, Finals finals, WindowExpiry expiry, LinkState links) {
        this.sharedPlans = sharedPlans;
        this.finals = finals;
        this.expiry = expiry;
        this.links = links;
    }

    CompletableFuture<Lookup> read(Definition definition, long start, @Nullable Revision revision, long time, Now now) {
        Query query = sharedPlans.query(definition).orElse(null);
        Span window = definition.windows().window(start);
        if (query == null || !definition.windows().has(window)) {
            return CompletableFuture.completedFuture(new Lookup.NotFound(
                    "the query's windows start at " + definition.windows().first() + " and then every "
                            + definition.windows().slide() + " ms"));
        }
        if (expiry.verdictOn(query, window).orElse(null) instanceof Lookup.Expired verdict) {
            return CompletableFuture.completedFuture(verdict);
        }
        PendingAnswer pending = query.sharedPlan().pendingAnswers().get(window);
        Optional<Lookup> known = pending != null ? Optional.empty() : lookUp(query, window, revision, time, now);
        return known.map(CompletableFuture::completedFuture)
                .orElseGet(() -> requireNonNull(query.open(window)).read(revision, now));
    }

    /** For a window that has not expired and is not pending. It is empty if the window should be opened. */
    private Optional<Lookup> lookUp(Query query, Span window, @Nullable Revision after, long time, Now now) {
        query.holdFinal(window);
        return query.sharedPlan()
                .finalAnswer(window, finals)
                .map(answer -> Shown.ofFinal(answer).asFinalAfter(after))
                .or(() -> {
                    if (window.start() > time) {
                        return Optional.of(
                                after == null
                                                && window.start()
                                                        > links.sites().time().latest(now)
                                        ? new Lookup.NotFound("that window has not begun")
                                        : new Lookup.NotYet("that window has not begun here"));
                    }
                    return Optional.empty();
                });
    }
}
