package skycube.postgres.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A rule that replaces some of a statement's tokens by other SQL. */
public interface TokenRewriteRule {
    /** @param end the place after the last token that it replaces */
    record Replacement(int end, String sql) {}

    /** A schema's name is left out, and so is the format of a time that DuckDB reads anyway. Superset writes both. DuckDB has another name for {@code date_bin}. */
    TokenRewriteRule OF_QUESTIONS = (statement, place) -> {
        if (statement.at(place).isName()
                && statement.at(place).value().equals("public")
                && statement.has(place + 1, ".")) {
            return Optional.of(new Replacement(place + 2, ""));
        }
        if (statement.has(place, "date_bin", "(")) {
            return Optional.of(new Replacement(place + 1, "time_bucket"));
        }
        boolean isDate = statement.has(place, "to_date", "(");
        if ((isDate || statement.has(place, "to_timestamp", "("))
                && statement.at(place + 2).kind() == Token.Kind.STRING
                && statement.has(place + 3, ",")
                && statement.at(place + 4).value().matches("YYYY-MM-DD( HH24:MI:SS(\\.[UM]S)?)?")
                && statement.has(place + 5, ")")) {
            return Optional.of(new Replacement(
                    place + 6,
                    (isDate ? "DATE " : "TIMESTAMP ") + statement.at(place + 2).text()));
        }
        return Optional.empty();
    };

    /** What to write instead of the tokens from that place on, if anything. */
    Optional<Replacement> at(Statement statement, int place);

    default Statement apply(Statement statement) {
        List<Token> tokens = new ArrayList<>();
        for (int place = 0; place < statement.tokens().size(); ) {
            Token token = statement.at(place);
            Optional<Replacement> found = at(statement, place);
            tokens.add(found.map(replacement -> token.replacedBy(replacement.sql()))
                    .orElse(token));
            place = found.isPresent() ? found.get().end() : place + 1;
        }
        return new Statement(tokens);
    }
}
