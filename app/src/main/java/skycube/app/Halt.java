package skycube.app;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.wire.TopologyRefusedException;

/** Stops the node at once. Every node is built to be killed, so there is nothing to tidy up first. */
public final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);

    private Halt() {}

    /** For trouble that the operator can mend, found after the node has started. */
    public static void with(CommandFailure failure) {
        try {
            LOG.error("Stopping: {}", failure.getMessage());
        } finally {
            Runtime.getRuntime().halt(failure.exitCode());
        }
    }

    public static void because(Throwable cause) {
        if (cause instanceof TopologyRefusedException) {
            LOG.error("Stopping, since {}", cause.getMessage());
            Runtime.getRuntime().halt(CommandFailure.MISCONFIGURED);
        }
        try {
            LOG.error("Stopping, since going on could give wrong answers", cause);
        } finally {
            Runtime.getRuntime().halt(CommandFailure.BROKEN);
        }
    }
}
