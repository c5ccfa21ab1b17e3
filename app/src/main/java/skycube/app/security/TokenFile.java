package skycube.app.security;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import skycube.app.CommandFailure;
import skycube.app.security.TokenGrant.Role;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Shares;
import skycube.outer.Quota;

/**
 * A token with its grant, as a file has them. That is the token alone if the grant is the usual one for the file's place, and otherwise a JSON
 * object with both. So a copy that is cut short, or a release that knows no grants, never takes a limited token for an unlimited one.
 */
public record TokenFile(String token, TokenGrant grant) {
    private static final int MIN_LENGTH = 16;
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** A file that is missing, cut short or not understood lets nobody in. */
    static Optional<TokenFile> read(Path file, TokenGrant usual) {
        try {
            String text = SecretsFolder.textOf(file);
            TokenFile read =
                    text.startsWith("{") ? parse(JSON.readTree(text), usual.name()) : new TokenFile(text, usual);
            return Optional.of(read).filter(_ -> read.token.length() >= MIN_LENGTH);
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** For the file of a named token. */
    public String text() {
        return (isUsual() ? token : describe(grant).put("token", token)) + "\n";
    }

    /** Whether it may do just what a named token may by default. */
    public boolean isUsual() {
        return grant.equals(TokenGrant.unlimited(grant.name(), Role.WRITE));
    }

    /** For a client, which may have been given either form. */
    public static String tokenIn(Path file) {
        String token = read(file, TokenGrant.unlimited("", Role.WRITE))
                .map(TokenFile::token)
                .orElseGet(() -> SecretsFolder.read(file));
        if (!token.matches("\\p{Print}*")) {
            throw new CommandFailure(file + " must hold one token, in ASCII and on one line");
        }
        return token;
    }

    public static ObjectNode describe(TokenGrant grant) {
        ObjectNode json = JSON.createObjectNode().put("role", grant.role().toString());
        grant.where().ifPresent(condition -> json.put("where", condition));
        grant.lookups().forEach(lookup -> json.withArray("lookups").add(lookup));
        grant.sites().forEach(site -> json.withArray("sites").add(site));
        if (grant.tolerateMissing() > 0) {
            json.put("tolerate_missing", grant.tolerateMissing());
        }
        Quota quota = grant.quota();
        putLimit(json, "max_queries", quota.queries());
        putLimit(json, "max_questions", quota.questionsPerMinute());
        putLimit(json, "max_link_bytes", quota.linkBytesPerMinute());
        return json;
    }

    private static void putLimit(ObjectNode json, String key, long limit) {
        if (limit != Quota.NO_LIMIT) {
            json.put(key, limit);
        }
    }

    private static long limit(ConfigValueReader file, String key) {
        return file.get(key).as(Long::parseLong, Quota.NO_LIMIT);
    }

    private static TokenFile parse(JsonNode json, String name) {
        ConfigValueReader file = ConfigValueReader.root(json)
                .allowing(
                        "token",
                        "role",
                        "where",
                        "lookups",
                        "sites",
                        "max_queries",
                        "max_questions",
                        "max_link_bytes",
                        "tolerate_missing");
        var grant = new TokenGrant(
                name,
                Role.valueOf(file.get("role").text().toUpperCase(Locale.ROOT)),
                json.has("where") ? Optional.of(file.get("where").text()) : Optional.empty(),
                texts(json, "lookups"),
                texts(json, "sites"),
                new Quota(limit(file, "max_queries"), limit(file, "max_questions"), limit(file, "max_link_bytes")),
                file.get("tolerate_missing").as(Shares::tolerance, 0.0));
        return new TokenFile(file.get("token").text(), grant);
    }

    private static List<String> texts(JsonNode json, String key) {
        return json.hasNonNull(key) ? List.of(JSON.convertValue(json.get(key), String[].class)) : List.of();
    }
}
