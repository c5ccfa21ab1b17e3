package skycube.site.log.port;

import java.io.IOException;

/** An address leads to another node than the one that was meant, or to one of another release. Only an operator can mend that. */
public final class WrongPeerException extends IOException {
    WrongPeerException(String reason) {
        super(reason);
    }
}
