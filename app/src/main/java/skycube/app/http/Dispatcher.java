package skycube.app.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.SystemClock;
import skycube.app.security.AuditLog;
import skycube.app.security.TokenGrant;
import skycube.app.security.Tokens;
import skycube.duckdb.DuckDbException;
import skycube.outer.UnansweredException;
import skycube.sql.SqlException;
import skycube.wire.LogThrottle;

/** Finds a request's route, checks its token, and turns whatever goes wrong into a problem. */
final class Dispatcher extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

    /** Failures with this many frames in common count as the same. */
    private static final int TELLING_FRAMES = 5;

    private final AccessCheck access;
    private final Routes routes;
    private final LogThrottle failures = new LogThrottle();

    Dispatcher(Tokens tokens, Routes routes) {
        access = new AccessCheck(tokens);
        this.routes = routes;
    }

    @Override
    public boolean handle(Request request, Response response, Callback done) {
        request.addIdleTimeoutListener(_ -> false); // a handler may wait long; a stalled read or write still fails
        try {
            dispatchWithinLimits(request, response);
            done.succeeded();
        } catch (Problem problem) {
            refuse(problem, request, response, problem.status() == 413 ? afterRestOfBody(request, done) : done);
        } catch (SqlException e) {
            refuse(Problem.of(e), request, response, done);
        } catch (UnansweredException e) {
            refuse(Problem.of(e), request, response, done);
        } catch (DuckDbException e) {
            refuse(Problem.of(e), request, response, done);
        } catch (IOException | InterruptedException e) {
            done.failed(new EofException(e));
        } catch (RuntimeException e) {
            logFailure(request, e);
            refuse(Problem.ownFault(), request, response, done);
        }
        return true;
    }

    void refuse(Problem problem, Request request, Response response, Callback done) {
        if (response.isCommitted()) {
            done.failed(new EofException(problem));
            return;
        }
        ErrorForm.Reply reply = routes.errorFormOf(request.getHttpURI().getDecodedPath())
                .replyTo(problem, request.getHeaders().get(HttpHeader.CONTENT_TYPE));
        response.setStatus(reply.status());
        response.getHeaders().put("Content-Type", reply.contentType());
        if (reply.invitesRetry()) {
            response.getHeaders().put("Retry-After", "1");
        } else if (problem.status() == 401) {
            response.getHeaders().put("WWW-Authenticate", "Bearer");
        }
        response.write(true, ByteBuffer.wrap(reply.body()), done);
    }

    /** Closing on a client that is still sending would reset the connection, and lose the reply. The limit on idle connections ends the wait. */
    private static Callback afterRestOfBody(Request request, Callback done) {
        return Callback.from(() -> Content.Source.consumeAll(request, Callback.from(done::succeeded)), done::failed);
    }

    /** Whoever has found a request that fails must not be able to fill the disk by repeating it. */
    private synchronized void logFailure(Request request, RuntimeException failure) {
        String place = Arrays.stream(failure.getStackTrace())
                .limit(TELLING_FRAMES)
                .toList()
                .toString();
        if (failures.admits(failure.getClass().getName() + place, SystemClock.now())) {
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
                serve(match, request, response);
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

    private void serve(Routes.Match match, Request request, Response response)
            throws IOException, InterruptedException {
        Routes.Route route = match.route();
        String authorization = request.getHeaders().get("Authorization");
        var call = new HttpCall(request, response, match.segments(), () -> access.admit(authorization, route));
        if (route.access() == Routes.Access.PUBLIC) {
            LimitedConnection.of(request).chargeForUnread();
            handle(route, call);
            return;
        }
        TokenGrant grant = call.grant();
        LimitedConnection.of(request)
                .beginRequest(grant.owner(), call.bufferedBodyBytes(), () -> call.isStillGrantedTo(grant.owner()));
        response.getHeaders().remove(HttpHeader.CONNECTION);
        if (grant.role() != TokenGrant.Role.INGEST) {
            Request.addCompletionListener(request, _ -> audit(grant, call, request, response.getStatus()));
        }
        handle(route, call);
    }

    private void audit(TokenGrant grant, HttpCall call, Request request, int status) {
        if (call.readsRecords() || !request.getMethod().equals("GET")) {
            String line = request.getMethod() + " " + request.getHttpURI().getPathQuery();
            routes.audit().accept(new AuditLog.Entry(grant.name(), call.peer(), line, call.jsonText(), status));
        }
    }

    private static void handle(Routes.Route route, HttpCall call) throws IOException, InterruptedException {
        call.requireOnly(route.parameters());
        route.handler().handle(call);
    }
}
