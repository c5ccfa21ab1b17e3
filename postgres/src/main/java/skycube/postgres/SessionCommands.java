package skycube.postgres;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import skycube.duckdb.TypedColumn;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;

/**
 * The statements that concern only the session. Nothing can be written, so a transaction is no more than the life of portals and of
 * local settings. An error does not end it.
 */
final class SessionCommands {
    private static final Set<String> VERBS = Set.of(
            "set",
            "reset",
            "begin",
            "start",
            "commit",
            "end",
            "rollback",
            "abort",
            "savepoint",
            "release",
            "discard",
            "deallocate",
            "unlisten");

    private final Settings settings;
    private final PreparedStatements prepared;
    private boolean isInTransaction;

    SessionCommands(Settings settings, PreparedStatements prepared) {
        this.settings = settings;
        this.prepared = prepared;
    }

    /** Whether it is one that {@link #run} takes. */
    static boolean isCommand(Statement statement) {
        // Pools send CLOSE ALL. No cursor can be declared, so it has nothing to do.
        return (statement.at(0).kind() == Token.Kind.WORD
                        && VERBS.contains(statement.at(0).value()))
                || statement.has(0, "close", "all");
    }

    boolean isInTransaction() {
        return isInTransaction;
    }

    StatementResult.Done run(Statement statement) {
        String verb = statement.at(0).value();
        Token last = statement.at(statement.tokens().size() - 1);
        switch (verb) {
            case "set" -> set(statement);
            case "reset" -> reset(nameOf(statement, 1, statement.tokens().size()));
            case "begin", "start" -> isInTransaction = true;
            case "commit", "end", "rollback", "abort" -> end(statement);
            case "deallocate" -> deallocate(last);
            case "discard" -> discard(last);
            default -> {} // There is nothing to go back to, and nothing to listen to.
        }
        return new StatementResult.Done(
                switch (verb) {
                    case "start" -> "START TRANSACTION";
                    case "close" -> "CLOSE CURSOR ALL";
                    case "end" -> "COMMIT";
                    case "abort" -> "ROLLBACK";
                    default -> verb.toUpperCase(Locale.ROOT) + (last.is("all") && verb.startsWith("d") ? " ALL" : "");
                });
    }

    StatementResult.Rows show(Statement statement) {
        String name = nameOf(statement, 1, statement.tokens().size());
        if (name.equals("all")) {
            return new StatementResult.Rows(
                    List.of(new TypedColumn("name", "VARCHAR"), new TypedColumn("setting", "VARCHAR")),
                    settings.all().entrySet().stream()
                            .map(one -> List.of(one.getKey(), one.getValue()))
                            .toList(),
                    0);
        }
        return new StatementResult.Rows(
                List.of(new TypedColumn(name, "VARCHAR")), List.of(List.of(settings.get(name))), 0);
    }

    private void set(Statement statement) {
        boolean isLocal = statement.has(1, "local");
        int start = isLocal || statement.has(1, "session") ? 2 : 1;
        if (statement.has(start, "transaction") || statement.has(start, "characteristics")) {
            return;
        }
        int end = statement.has(start, "time", "zone") ? start + 2 : start + 1;
        while (statement.has(end, ".")) {
            end += 2;
        }
        int value = statement.has(end, "=") || statement.has(end, "to") ? end + 1 : end;
        if (value >= statement.tokens().size()) {
            throw SqlState.SYNTAX_ERROR.error("write SET name = value");
        }
        String name = nameOf(statement, start, end);
        if (statement.has(value, "default")) {
            settings.reset(name, isLocal);
        } else {
            settings.set(
                    name,
                    joined(statement, value, statement.tokens().size())
                            .replace(",", ", ")
                            .replace(",  ", ", "),
                    isLocal);
        }
    }

    private void reset(String name) {
        if (name.equals("all")) {
            settings.resetAll();
        } else {
            settings.reset(name, false);
        }
    }

    private void end(Statement statement) {
        if (statement.tokens().stream().noneMatch(token -> token.is("to"))) {
            isInTransaction = false;
            settings.endTransaction();
        }
    }

    private void deallocate(Token name) {
        if (name.is("all")) {
            prepared.clear();
        } else {
            prepared.remove(name.value());
        }
    }

    private void discard(Token what) {
        if (what.is("all")) {
            settings.resetAll();
            prepared.clear();
        }
    }

    private static String nameOf(Statement statement, int from, int to) {
        String words = joined(statement, from, to);
        return words.equals("transactionisolationlevel") ? "transaction_isolation" : words;
    }

    private static String joined(Statement statement, int from, int to) {
        return statement.part(from, to).tokens().stream().map(Token::value).collect(joining());
    }
}
