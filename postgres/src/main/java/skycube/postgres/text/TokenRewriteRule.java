package skycube.postgres.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A rule that replaces some of a statement's tokens by other SQL. */
public interface TokenRewriteRule {
    /** @param end the place after the last token that it replaces */
    record Replacement(int end, String sql) {}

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
