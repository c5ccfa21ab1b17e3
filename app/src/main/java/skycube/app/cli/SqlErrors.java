package skycube.app.cli;

import java.util.function.Supplier;
import skycube.app.Failure;

/** Shows an error in SQL under the text that it is about. */
final class SqlErrors {
    private SqlErrors() {}

    static <T> T pointingInto(String sql, Supplier<T> request) {
        try {
            return request.get();
        } catch (Client.Refusal refusal) {
            if (!refusal.problem.has("line")) {
                throw refusal;
            }
            String line = sql.lines()
                    .skip(refusal.problem.get("line").asInt() - 1)
                    .findFirst()
                    .orElse("");
            String pointer = " ".repeat(refusal.problem.get("column").asInt() - 1) + "^";
            throw new Failure(
                    Failure.REFUSED, refusal.getMessage() + "\n  " + line.replace('\t', ' ') + "\n  " + pointer);
        }
    }
}
