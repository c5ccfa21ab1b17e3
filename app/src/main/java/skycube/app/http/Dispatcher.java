package skycube.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.Clock;
import skycube.app.security.Tokens;
import skycube.duckdb.DuckDbException;
import skycube.outer.Unanswered;
import skycube.sql.SqlException;
import skycube.wire.LogThrottle;

/** Finds a request's route, checks its token, and turns whatever goes wrong into a problem. */
final class Dispatcher extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final String SCHEME = "Bearer ";

    /** Failures with this many frames in common count as the same. */
    private static final int TELLING_FRAMES = 5;

    private final Tokens tokens;
    private final Routes routes;
    private final LogThrottle failures = new LogThrottle();

    Dispatcher(Tokens tokens, Routes routes) {
        this.tokens = tokens;
        this.routes = routes;
    }

    @Override
    public boolean handle(Request request, Response response, Callback done) {
        request.addIdleTimeoutListener(_ -> false); // a handler may wait long; a stalled read or write still fails
        try {
            dispatchWithinLimits(request, response);
            done.succeeded();
        } catch (Problem problem) {
            refuse(problem, response, done);
        } catch (SqlException e) {
            refuse(Problem.of(e), response, done);
        } catch (Unanswered e) {
            refuse(Problem.of(e), response, done);
        } catch (DuckDbException e) {
            refuse(Problem.of(e), response, done);
        } catch (IOException | InterruptedException e) {
            done.failed(new EofException(e));
        } catch (RuntimeException e) {
            logFailure(request, e);
            refuse(new Problem(500, "the node met a fault of its own; its log says more"), response, done);
        }
        return true;
    }

    static void refuse(Problem problem, Response response, Callback done) {
        if (response.isCommitted()) {
            done.failed(new EofException(problem));
            return;
        }
        response.setStatus(problem.status());
        response.getHeaders().put("Content-Type", "application/problem+json");
        if (problem.invitesRetry()) {
            response.getHeaders().put("Retry-After", "1");
        } else if (problem.status() == 401) {
            response.getHeaders().put("WWW-Authenticate", "Bearer");
        }
        response.write(true, ByteBuffer.wrap(problem.body().toString().getBytes(UTF_8)), done);
    }

    /** Whoever has found a request that fails must not be able to fill the disk by repeating it. */
    private synchronized void logFailure(Request request, RuntimeException failure) {
        String place = Arrays.stream(failure.getStackTrace())
                .limit(TELLING_FRAMES)
                .toList()
                .toString();
        if (failures.admits(failure.getClass().getName() + place, Clock.now())) {
            LOG.error("{} {} failed", request.getMethod(), request.getHttpURI().getPath(), failure);
        }
    }

    /** Only a request with a valid token keeps its connection, so a stranger can neither idle nor pipeline. */
    private void dispatchWithinLimits(Request request, Response response) throws IOException, InterruptedException {
        response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
        try {
            dispatch(request, response);
        } finally {
            LimitedConnection.of(request).endRequest();
        }
    }

    private void dispatch(Request request, Response response) throws IOException, InterruptedException {
        String path = request.getHttpURI().getDecodedPath();
        var matches = routes.matching(path);
        for (Routes.Match match : matches) {
            if (match.route().method().equals(request.getMethod())) {
                var call = new Call(
                        request,
                        response,
                        match.segments(),
                        () -> authorize(request, match.route().access()));
                if (match.route().access() == Routes.Access.PUBLIC) {
                    LimitedConnection.of(request).chargeForUnread();
                } else {
                    LimitedConnection.of(request).beginRequest(call.bearer(), call.bufferedBodyBytes());
                    response.getHeaders().remove(HttpHeader.CONNECTION);
                }
                call.requireOnly(match.route().parameters());
                match.route().handler().handle(call);
                return;
            }
        }
        if (matches.isEmpty()) {
            throw new Problem(404, "this node serves nothing at " + path)
                    .with(
                            "routes",
                            routes.all().stream()
                                    .map(route -> route.method() + " " + route.template())
                                    .toList());
        }
        String allowed = matches.stream().map(match -> match.route().method()).collect(Collectors.joining(", "));
        response.getHeaders().put("Allow", allowed);
        throw new Problem(405, path + " takes " + allowed);
    }

    private String authorize(Request request, Routes.Access access) {
        if (access == Routes.Access.PUBLIC) {
            return "";
        }
        boolean needsOperator = access == Routes.Access.OPERATOR;
        String needed = needsOperator ? "an operator's token" : "the ingest token";
        var bearer = Optional.ofNullable(request.getHeaders().get("Authorization"))
                .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
                .flatMap(header ->
                        tokens.bearerOf(header.substring(SCHEME.length()).strip()))
                .orElseThrow(() -> new Problem(401, "send " + needed + " as \"Authorization: Bearer TOKEN\""));
        if (bearer.isOperator() != needsOperator && access != Routes.Access.INGEST_OR_OPERATOR) {
            throw new Problem(403, "this needs " + needed);
        }
        return bearer.name();
    }
}
