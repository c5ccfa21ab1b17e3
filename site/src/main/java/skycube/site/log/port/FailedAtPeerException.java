package skycube.site.log.port;

import java.io.IOException;

/** The other node got a request and could not serve it. Any other failure says nothing of what that node has. */
public final class FailedAtPeerException extends IOException {
    FailedAtPeerException(String reason) {
        super(reason);
    }
}
