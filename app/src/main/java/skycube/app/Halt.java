package skycube.app;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the node at once. Every node is built to be killed, so there is nothing to tidy up first. */
public final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);

    private Halt() {}

    public static void because(Throwable cause) {
        try {
            LOG.error("Stopping, since going on could give wrong answers", cause);
        } finally {
            Runtime.getRuntime().halt(Failure.BROKEN);
        }
    }
}
