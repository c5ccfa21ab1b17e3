package skycube.app.http;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Routes.Access;
import skycube.app.security.TokenGrant;
import skycube.app.security.TokenGrant.Role;
import skycube.app.security.Tokens;

/** Decides whether a request's token admits it to a route. */
record AccessCheck(Tokens tokens) {
    private static final String SCHEME = "Bearer ";

    /**
     * @param authorization the request's header of that name
     * @throws Problem with the status 401 or 403
     */
    TokenGrant admit(@Nullable String authorization, Routes.Route route) {
        TokenGrant grant = Optional.ofNullable(authorization)
                .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
                .flatMap(header ->
                        tokens.grantOf(header.substring(SCHEME.length()).strip()))
                .orElseThrow(() ->
                        new Problem(401, "send " + tokenFor(route.access()) + " as \"Authorization: Bearer TOKEN\""));
        if (!admitsRole(route.access(), grant.role())) {
            throw new Problem(403, "this needs " + tokenFor(route.access()));
        }
        if (grant.role() == Role.READ && route.changesSomething()) {
            throw new Problem(403, "a token with the role read changes nothing");
        }
        if (grant.where().isPresent() && route.access() != Access.SCOPED && route.access() != Access.SCOPED_QUESTION) {
            throw new Problem(403, "this needs a token without a condition");
        }
        return grant;
    }

    private static boolean admitsRole(Access access, Role role) {
        return switch (access) {
            case PUBLIC, INGEST_OR_OPERATOR -> true;
            case INGEST -> role == Role.INGEST;
            case OPERATOR, SCOPED, SCOPED_QUESTION -> role != Role.INGEST;
            case ADMIN -> role == Role.ADMIN;
        };
    }

    private static String tokenFor(Access access) {
        return switch (access) {
            case INGEST, INGEST_OR_OPERATOR -> "an ingest token that is valid at this site";
            case PUBLIC, OPERATOR, SCOPED, SCOPED_QUESTION -> "an operator's token";
            case ADMIN -> "operator.token, or a token with the role admin";
        };
    }
}
