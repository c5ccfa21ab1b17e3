package skycube.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** How the replies that refuse a request are written. A path has its own only if another protocol prescribes one. */
public interface ErrorForm {
    ErrorForm RFC_9457 = (problem, _) -> new Reply(
            problem.status(),
            "application/problem+json",
            problem.body().toString().getBytes(UTF_8));

    record Reply(int status, String contentType, byte[] body) {
        boolean invitesRetry() {
            return status == 429 || status == 503 || status == 507;
        }
    }

    /** @param contentType that of the request */
    Reply replyTo(Problem problem, @Nullable String contentType);
}
