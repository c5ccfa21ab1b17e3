package skycube.app.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import skycube.app.SystemClock;
import skycube.app.http.Problem;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.outer.PartAnswerSource;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.cost.LinkCostEstimator;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.SqlException;

/** Gives {@code explain} the estimates of a {@link LinkCostEstimator}, which asks the sites in the reader's name. Safe for any thread. */
final class LinkCostEstimates {
    /** For all the questions of one estimate. */
    private static final long TIMEOUT_MILLIS = 8_000;

    private static final int KEPT_CHARS = 1 << 20;

    private final Supplier<Schema> schema;
    private final Function<ReaderScope, PartAnswerSource> sites;

    /** The request has the reader's name, and its parts have the reader's condition. */
    private final Cache<QueryRequest, Double> recent = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(Duration.ofSeconds(20))
            .maximumWeight(KEPT_CHARS)
            .weigher((QueryRequest query, Double _) -> query.sql().length()
                    + query.parts().stream().mapToInt(String::length).sum())
            .build();

    LinkCostEstimates(Supplier<Schema> schema, Function<ReaderScope, PartAnswerSource> sites) {
        this.schema = schema;
        this.sites = sites;
    }

    /** It is empty if the sites do not answer in time, or the reader may ask them no more at present. */
    Optional<Double> kilobytesPerSiteMinute(ReaderScope scope, QueryRequest query, List<Plan> parts)
            throws InterruptedException {
        if (recent.getIfPresent(query) instanceof Double known) {
            return Optional.of(known);
        }
        PartAnswerSource source = sites.apply(scope);
        long deadline = SystemClock.elapsed() + TIMEOUT_MILLIS;
        try {
            var estimator = new LinkCostEstimator(
                    schema.get(), (sql, span) -> rowsOf(source, sql, span, deadline), source.newestSealed());
            double kilobytes = Math.ceil(estimator.bytesPerSiteMinute(parts, query) / 100) / 10;
            recent.put(query, kilobytes);
            return Optional.of(kilobytes);
        } catch (UnansweredException | SqlException | Problem _) {
            return Optional.empty();
        }
    }

    private List<List<?>> rowsOf(PartAnswerSource source, String sql, Span span, long deadline)
            throws InterruptedException {
        long millis = Math.max(1, deadline - SystemClock.elapsed());
        Answer answer = source.answer(
                        List.of(Plan.compile(schema.get(), sql)), span, millis, () -> SystemClock.elapsed() > deadline)
                .getFirst();
        if ((answer.sites().isEmpty() && !answer.missing().isEmpty())
                || !answer.sites().stream().allMatch(Answer.Coverage::complete)
                || SystemClock.elapsed() >= deadline) {
            throw new UnansweredException(UnansweredException.Reason.NOT_YET, "the sites have not answered");
        }
        return answer.rows().page(0, answer.rows().count()).stream()
                .<List<?>>map(row -> row.values().stream().map(Row.Value::shown).toList())
                .toList();
    }
}
