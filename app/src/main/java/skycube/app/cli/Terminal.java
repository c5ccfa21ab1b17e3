package skycube.app.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import skycube.app.CommandFailure;
import skycube.app.http.Json;

/** A command's output, as a mixin: results for people or as JSON, and remarks apart from them on standard error. */
final class Terminal {
    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
    private static final Pattern NUMERIC = Pattern.compile("-?[\\d∞].*|-|null");

    @Option(
            names = "--json",
            scope = CommandLine.ScopeType.INHERIT,
            description = "Print the cluster's JSON, one document to a line.")
    private boolean json;

    @Spec
    private @Nullable CommandSpec command;

    /** Domains and paths come from strangers, who must not be able to move the cursor or forge a line. */
    static String safe(String text) {
        return UNSAFE.matcher(text)
                .replaceAll(found -> "\\\\u%04x".formatted(found.group().codePointAt(0)));
    }

    /** Aligned columns under the first row. Those that hold only numbers are set to the right. */
    static String table(List<List<String>> rows) {
        var lines = rows.stream().map(_ -> new StringBuilder()).toList();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            int at = column;
            List<String> cells = rows.stream().map(row -> safe(row.get(at))).toList();
            int width = cells.stream().mapToInt(String::length).max().orElse(0);
            boolean right = cells.size() > 1 && cells.stream().skip(1).allMatch(NUMERIC.asMatchPredicate());
            for (int row = 0; row < rows.size(); row++) {
                String padding = " ".repeat(width - cells.get(row).length());
                lines.get(row)
                        .append(right ? padding + cells.get(row) : cells.get(row) + padding)
                        .append("  ");
            }
        }
        return lines.stream().map(line -> line.toString().stripTrailing()).collect(Collectors.joining("\n"));
    }

    static String bytes(long count) {
        return count < 1_000
                ? count + " B"
                : count < 1_000_000
                        ? String.format(Locale.ROOT, "%.1f kB", count / 1e3)
                        : String.format(Locale.ROOT, "%.1f MB", count / 1e6);
    }

    static String time(JsonNode millis) {
        return Instant.ofEpochMilli(millis.asLong()).toString();
    }

    static String joined(JsonNode names) {
        return names.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    }

    boolean printsJson() {
        return json;
    }

    void useJson() {
        json = true;
    }

    void print(JsonNode result, Function<JsonNode, String> forPeople) {
        out().println(json ? result.toString() : forPeople.apply(result));
        requireReader();
    }

    /** Says what has become of the query or board of that name. */
    void printOutcome(String name, String outcome) {
        print(Json.object().put("name", name).put("outcome", outcome), _ -> "%-9s %s".formatted(outcome, name));
    }

    /** The table says how many rows it lacks. A script that takes the JSON's rows might not look, so it gets a remark. */
    void printAnswer(JsonNode answer) {
        printAnswer("", answer);
    }

    /** @param title it stands before the table */
    void printAnswer(String title, JsonNode answer) {
        print(answer, _ -> title + AnswerText.of(answer));
        int shown = answer.get("rows").size();
        if (json && shown < answer.get("row_count").asLong()) {
            remark("Only the first %d of %s rows are printed; --limit sets how many."
                    .formatted(shown, answer.get("row_count")));
        }
    }

    void remark(String text) {
        requireNonNull(command).commandLine().getErr().println(text);
    }

    PrintWriter out() {
        return requireNonNull(command).commandLine().getOut();
    }

    /** Flushes. A command that prints for long must end when the other side of its pipe does. */
    void requireReader() {
        if (out().checkError()) {
            throw new CommandFailure(CommandFailure.REFUSED, "the output was closed, or its disk is full");
        }
    }
}
