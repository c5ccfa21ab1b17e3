package skycube.app.hub;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skycube.app.http.Problem;
import skycube.cube.Now;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.Answer;
import skycube.outer.OneTimeSqlRunner.TypedAnswer;
import skycube.outer.PartAnswerSource;
import skycube.outer.ReaderScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.sql.SqlException;

/** The one-time questions that have last ended at this hub, which are the table {@code system.questions}. Safe for any thread. */
final class QuestionLog {
    static final TableName NAME = TableName.inSystem("questions");

    /** The oldest questions are forgotten beyond either limit. Their texts take 4 MB at most. */
    static final int MAX_QUESTIONS = 10_000;

    static final int MAX_CHARS = 2_000_000;

    /** A longer text is cut. */
    static final int MAX_SQL_CHARS = 4_000;

    private static final List<TypedColumn> COLUMNS = List.of(
            new TypedColumn("asked_at", "TIMESTAMP"),
            new TypedColumn("owner", "VARCHAR"),
            new TypedColumn("sql", "VARCHAR"),
            new TypedColumn("duration_ms", "BIGINT"),
            new TypedColumn("outcome", "VARCHAR"));

    interface Answering {
        TypedAnswer run() throws InterruptedException;
    }

    private record Ended(long askedAt, String owner, String sql, long millis, String outcome) {}

    private final Supplier<Now> clock;
    private final Deque<Ended> questions = new ArrayDeque<>();
    private int chars;

    QuestionLog(Supplier<Now> clock) {
        this.clock = clock;
    }

    /** Answers the question, and notes how that went. */
    TypedAnswer record(String owner, String sql, BooleanSupplier isAbandoned, Answering answering)
            throws InterruptedException {
        Now asked = clock.get();
        String outcome = "failed";
        try {
            TypedAnswer answer = answering.run();
            outcome = answer.parts().stream().allMatch(QuestionLog::isWhole) ? "answered" : "partial";
            return answer;
        } catch (RuntimeException failure) {
            outcome = outcomeOf(failure);
            throw failure;
        } finally {
            long millis = clock.get().since(asked.elapsed());
            add(new Ended(asked.wall(), owner, cut(sql), millis, isAbandoned.getAsBoolean() ? "cancelled" : outcome));
        }
    }

    /** A reader with a condition sees its own questions. */
    TableCatalog.Entry seenBy(ReaderScope scope) {
        return new TableCatalog.Entry() {
            @Override
            public List<TypedColumn> columns() {
                return COLUMNS;
            }

            @Override
            public boolean isFinal() {
                return false;
            }

            @Override
            public Iterable<List<?>> rows(OptionalLong from, OptionalLong to) {
                return all().stream()
                        .filter(one -> scope.includesOwner(one.owner))
                        .<List<?>>map(one -> List.of(one.askedAt, one.owner, one.sql, one.millis, one.outcome))
                        .toList();
            }
        };
    }

    private static boolean isWhole(Answer part) {
        return part.missing().isEmpty() && PartAnswerSource.isSettled(part);
    }

    private static String outcomeOf(RuntimeException failure) {
        return switch (failure) {
            case SqlException _ -> "invalid";
            case Problem problem when problem.status() == 429 -> "refused";
            case DuckDbException child ->
                switch (child.kind()) {
                    case INVALID -> "invalid";
                    case TOO_LARGE, TOO_SLOW -> "too_costly";
                    case UNAVAILABLE -> "refused";
                };
            default -> "failed";
        };
    }

    private static String cut(String sql) {
        return sql.length() <= MAX_SQL_CHARS
                ? sql
                : sql.substring(0, MAX_SQL_CHARS - (Character.isLowSurrogate(sql.charAt(MAX_SQL_CHARS)) ? 1 : 0));
    }

    private synchronized List<Ended> all() {
        return List.copyOf(questions);
    }

    private synchronized void add(Ended question) {
        questions.add(question);
        chars += question.sql.length();
        while (questions.size() > MAX_QUESTIONS || chars > MAX_CHARS) {
            chars -= questions.remove().sql.length();
        }
    }
}
