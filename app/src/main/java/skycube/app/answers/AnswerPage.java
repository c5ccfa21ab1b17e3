package skycube.app.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.http.HttpCall;
import skycube.cube.Span;
import skycube.outer.OneTimeQuestion;
import skycube.sql.Plan;
import skycube.sql.Rows;

/** One page of an answer, whose cursor is already good. Its rows are rendered as it is written, on one line. */
public final class AnswerPage {
    private final AnswerHeading heading;
    private final Rows rows;
    private final int from;
    private final int to;
    private final @Nullable String cursor;
    private final RowJsonCache text;
    private final Supplier<PinnedAnswers.Hold> hold;

    AnswerPage(
            AnswerHeading heading,
            Rows rows,
            int from,
            int to,
            @Nullable String cursor,
            RowJsonCache text,
            Supplier<PinnedAnswers.Hold> hold) {
        this.heading = heading;
        this.rows = rows;
        this.from = from;
        this.to = to;
        this.cursor = cursor;
        this.text = text;
        this.hold = hold;
    }

    Span window() {
        return heading.window();
    }

    /** Whether it may be a page of the answer to that question. Without the plans of both, it is judged by the span alone. */
    boolean answers(OneTimeQuestion question, Optional<Plan> plan) {
        return question.from().orElse(window().start()) == window().start()
                && question.to().orElse(window().end()) == window().end()
                && plan.stream()
                        .allMatch(asked ->
                                rows.plan().stream().allMatch(own -> own.fingerprint() == asked.fingerprint()));
    }

    public void replyTo(HttpCall call) throws IOException {
        var out = new BufferedOutputStream(call.stream("application/json"), 32 << 10);
        writeTo(out);
        out.flush();
    }

    /** Does not flush. */
    public void writeTo(OutputStream out) throws IOException {
        try (var _ = hold.get()) {
            out.write(("{" + heading.before() + ",\"rows\":[").getBytes(UTF_8));
            text.write(heading.columns(), rows, from, to, out);
            String paging =
                    "\"row_count\":" + rows.count() + ",\"cursor\":" + (cursor == null ? "null" : '"' + cursor + '"');
            out.write(("]," + paging + "," + heading.after() + "}").getBytes(UTF_8));
        }
    }
}
