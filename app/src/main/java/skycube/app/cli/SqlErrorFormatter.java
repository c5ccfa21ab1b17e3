package skycube.app.cli;

import java.util.function.Supplier;
import skycube.app.CommandFailure;

/** Shows an error in SQL under the text that it is about. */
final class SqlErrorFormatter {
    private SqlErrorFormatter() {}

    static <T> T pointingInto(String sql, Supplier<T> request) {
        try {
            return request.get();
        } catch (FailoverClient.Refusal refusal) {
            if (!refusal.problem.has("line")) {
                throw refusal;
            }
            String line = sql.lines()
                    .skip(refusal.problem.get("line").asInt() - 1)
                    .findFirst()
                    .orElse("");
            String pointer = " ".repeat(refusal.problem.get("column").asInt() - 1) + "^";
            throw new CommandFailure(
                    CommandFailure.REFUSED, refusal.getMessage() + "\n  " + line.replace('\t', ' ') + "\n  " + pointer);
        }
    }
}
