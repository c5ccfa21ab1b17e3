package skycube.outer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.Table;
import skycube.hub.model.Answer;
import skycube.hub.model.MissingReason;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.QueryCutter;
import skycube.sql.SqlException;

/**
 * Asks for the parts of one question. If some of them pick the records of others, it asks for those first and has the question cut again with
 * their rows, so that the sites send only what was picked. An instance is used once.
 */
final class QueryPartFetcher {
    /** Cuts the question, given the tables of its first parts. */
    interface Cutter {
        QueryCutter.Result cut(List<Table> answered) throws InterruptedException;
    }

    /** @param sql that of the last cut, to which the answers belong */
    record Fetched(OuterSqlRunner sql, List<Answer> parts) {}

    private final PartAnswerSource source;
    private final Function<CutQuery, OuterSqlRunner> compiler;
    private final Span span;
    private final long timeoutMillis;
    private final BooleanSupplier isAbandoned;
    private final long beganNanos = System.nanoTime();
    private final List<Answer> answers = new ArrayList<>();

    QueryPartFetcher(
            PartAnswerSource source,
            Function<CutQuery, OuterSqlRunner> compiler,
            Span span,
            long timeoutMillis,
            BooleanSupplier isAbandoned) {
        this.source = source;
        this.compiler = compiler;
        this.span = span;
        this.timeoutMillis = timeoutMillis;
        this.isAbandoned = isAbandoned;
    }

    Fetched fetch(QueryCutter.Result result, Cutter cutter) throws InterruptedException {
        OuterSqlRunner sql = compiler.apply(result.cut());
        // Only a sealed span has the same records in every round.
        boolean takesAnotherRound =
                result.awaitedParts() > 0 && (!result.isUsable() || span.end() <= source.newestSealed());
        if (takesAnotherRound && nextCut(result, sql, cutter).orElse(null) instanceof QueryCutter.Result next) {
            return fetch(next, cutter);
        }
        return new Fetched(sql, answersOfFirst(sql.plans().size(), sql, leftMillis()));
    }

    /** It is empty if the present cut is to be used after all. */
    private Optional<QueryCutter.Result> nextCut(QueryCutter.Result result, OuterSqlRunner sql, Cutter cutter)
            throws InterruptedException {
        int count = result.awaitedParts();
        List<Answer> first = answersOfFirst(count, sql, leftMillis() / 2);
        if (result.isUsable() && !first.stream().allMatch(QueryPartFetcher::isSettled)) {
            return Optional.empty();
        }
        try {
            QueryCutter.Result next = cutter.cut(IntStream.range(0, count)
                    .mapToObj(part -> sql.tableOf(part, first.get(part)))
                    .toList());
            if (Collections.indexOfSubList(
                            next.cut().parts(), result.cut().parts().subList(0, count))
                    != 0) {
                throw new SqlException(
                        "with its subqueries' values, the question is too large for the sites; ask for those first",
                        1,
                        1);
            }
            answers.addAll(first.subList(answers.size(), count));
            return Optional.of(next);
        } catch (DuckDbException | SqlException e) {
            if (!result.isUsable()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Asks for those of the first so many parts that earlier rounds have not answered. */
    private List<Answer> answersOfFirst(int count, OuterSqlRunner sql, long millis) throws InterruptedException {
        var all = new ArrayList<>(answers);
        if (count > all.size()) {
            all.addAll(source.answer(sql.plans().subList(all.size(), count), span, millis, isAbandoned));
        }
        return all;
    }

    private long leftMillis() {
        return Math.max(0, timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos));
    }

    /** Whether more time would not change it. */
    private static boolean isSettled(Answer part) {
        return part.exact()
                && part.sites().stream().allMatch(Answer.Coverage::complete)
                && !part.missingBecause().containsValue(MissingReason.TIMEOUT);
    }
}
