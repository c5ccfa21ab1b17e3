package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.app.http.Problem;
import skycube.cube.Now;
import skycube.duckdb.DuckDbException;
import skycube.outer.ReaderScope;
import skycube.sql.SqlException;

class QuestionLogTest {
    private long time;
    private final QuestionLog log = new QuestionLog(() -> new Now(time, 1_000 + time));

    @Test
    void aQuestionThatGetsNoAnswerIsNotedWithTheReasonAndItsDuration() {
        fail("a", false, new SqlException("no", 1, 1));
        fail("b", false, new Problem(429, "no"));
        fail("c", false, new DuckDbException(DuckDbException.Kind.TOO_SLOW, "no"));
        fail("d", true, new DuckDbException(DuckDbException.Kind.TOO_SLOW, "no"));
        fail("e", false, new Problem(503, "no"));

        assertThat(rows().getFirst()).isEqualTo(List.of(1_000L, "owner", "a", 7L, "invalid"));
        assertThat(rows().stream().map(row -> (String) row.getLast()))
                .containsExactly("invalid", "refused", "too_costly", "cancelled", "failed");
    }

    @Test
    void itForgetsTheOldestQuestionsAndCutsLongTextsBetweenCharacters() {
        var refusal = new Problem(429, "no");
        for (int number = 0; number <= QuestionLog.MAX_QUESTIONS; number++) {
            fail("" + number, false, refusal);
        }
        assertThat(rows()).hasSize(QuestionLog.MAX_QUESTIONS);
        assertThat(rows().getFirst().get(2)).isEqualTo("1");

        for (int number = 0; number < 1_000; number++) {
            fail("x" + "😀".repeat(10_000), false, refusal);
        }
        assertThat(rows()).hasSize(QuestionLog.MAX_CHARS / QuestionLog.MAX_SQL_CHARS);
        assertThat((String) rows().getLast().get(2)).endsWith("😀");
    }

    private void fail(String sql, boolean isAbandoned, RuntimeException failure) {
        assertThatThrownBy(() -> log.record("owner", sql, () -> isAbandoned, () -> {
                    time += 7;
                    throw failure;
                }))
                .isSameAs(failure);
    }

    private List<List<?>> rows() {
        var rows = new ArrayList<List<?>>();
        log.seenBy(ReaderScope.EVERYTHING)
                .rows(OptionalLong.empty(), OptionalLong.empty())
                .forEach(rows::add);
        return rows;
    }
}
