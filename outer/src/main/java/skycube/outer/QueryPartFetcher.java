package skycube.outer;

import static java.util.stream.Collectors.joining;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.DuckDbSessions;
import skycube.duckdb.Quoting;
import skycube.duckdb.ResultTable;
import skycube.hub.model.Answer;
import skycube.outer.cut.SemiJoinKeyFilter;
import skycube.sql.Plan;
import skycube.sql.RowLevelAccessFilter;
import skycube.sql.SqlException;

/**
 * Asks for the parts of one question. A part with a {@link SemiJoinKeyFilter} waits for the others, and is then asked only for the keys that they have
 * picked. Its other rows would not pass the outer SQL.
 */
record QueryPartFetcher(
        Schema schema, DuckDbSessions pool, PartAnswerSource source, OuterSqlRunner sql, BooleanSupplier isAbandoned) {
    private static final int MAX_KEYS = 1_000;
    private static final int MAX_CHARACTERS = 16_000;

    List<Answer> answer(List<Optional<SemiJoinKeyFilter>> keyLists, Span span, long timeoutMillis)
            throws InterruptedException {
        List<Integer> waiting = IntStream.range(0, keyLists.size())
                .filter(part -> keyLists.get(part).isPresent())
                .boxed()
                .toList();
        // Only a sealed span has the same records in both rounds.
        if (waiting.isEmpty() || span.end() > source.newestSealed()) {
            return sql.plans().isEmpty() ? List.of() : source.answer(sql.plans(), span, timeoutMillis, isAbandoned);
        }
        long began = System.nanoTime();
        var plans = new TreeMap<Integer, Plan>();
        IntStream.range(0, keyLists.size())
                .filter(part -> !waiting.contains(part))
                .forEach(part -> plans.put(part, sql.plans().get(part)));
        SortedMap<Integer, Answer> answers = ask(plans, span, timeoutMillis / 2);
        LongSupplier leftMillis =
                () -> Math.max(0, timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
        if (!answers.values().stream().allMatch(PartAnswerSource::isSettled)) {
            return source.answer(sql.plans(), span, leftMillis.getAsLong(), isAbandoned);
        }
        plans.clear();
        for (int part : waiting) {
            plans.put(part, restricted(sql.plans().get(part), keyLists.get(part).orElseThrow(), answers));
        }
        answers.putAll(ask(plans, span, leftMillis.getAsLong()));
        return List.copyOf(answers.values());
    }

    private SortedMap<Integer, Answer> ask(SortedMap<Integer, Plan> plans, Span span, long timeoutMillis)
            throws InterruptedException {
        Iterator<Answer> replies = source.answer(List.copyOf(plans.values()), span, timeoutMillis, isAbandoned)
                .iterator();
        var answers = new TreeMap<Integer, Answer>();
        plans.keySet().forEach(part -> answers.put(part, replies.next()));
        return answers;
    }

    /** The plan stays as it is if the keys are many, or need a part that has not been asked for. */
    private Plan restricted(Plan plan, SemiJoinKeyFilter keys, Map<Integer, Answer> known) throws InterruptedException {
        try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, isAbandoned)) {
            known.forEach((part, answer) -> sql.load(session, part, answer));
            // The empty text keeps the list from being empty.
            ResultTable values = session.query("SELECT coalesce(#1, '') FROM (" + keys.sql()
                    + ") UNION SELECT '' ORDER BY 1 LIMIT " + (MAX_KEYS + 1));
            String list = values.stream()
                    .map(row -> Quoting.literal(String.valueOf(row.getFirst())))
                    .collect(joining(", "));
            return values.size() > MAX_KEYS || list.length() > MAX_CHARACTERS
                    ? plan
                    : Plan.compile(
                            schema,
                            RowLevelAccessFilter.of(
                                            schema,
                                            Quoting.identifier(keys.column().name()) + " IN (" + list + ")")
                                    .restrict(plan.sql()));
        } catch (DuckDbException | SqlException _) {
            return plan;
        }
    }
}
