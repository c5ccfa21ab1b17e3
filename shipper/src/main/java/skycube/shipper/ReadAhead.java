package skycube.shipper;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * Reads on into the {@link skycube.shipper.state.ReadAheadSpoolFile} whenever the site keeps the shipper waiting, since
 * logs are rotated and deleted meanwhile too.
 */
final class ReadAhead {
    private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);

    private final LogFollower logs;
    private final ShipperCheckpoint checkpoint;
    private final Limits limits;
    private long nextLookNanos;
    private boolean wasFull;

    ReadAhead(LogFollower logs, ShipperCheckpoint checkpoint, Limits limits) {
        this.logs = logs;
        this.checkpoint = checkpoint;
        this.limits = limits;
        onLook();
    }

    void onLook() {
        nextLookNanos = System.nanoTime() + limits.lookInterval().toNanos();
    }

    void pause() throws IOException, InterruptedException {
        during(() -> {
            Thread.sleep(limits.idlePause());
            return true;
        });
    }

    /** The request runs on a thread of its own, and must touch nothing that reading changes. */
    <T> T during(Callable<T> request) throws IOException, InterruptedException {
        var reply = new FutureTask<>(request);
        Thread.startVirtualThread(reply);
        try {
            while (true) {
                try {
                    return reply.get(nextLookNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    Duration pause = look() ? Duration.ZERO : limits.lookInterval();
                    checkpoint.progress().advance(pause.toMillis());
                    nextLookNanos = System.nanoTime() + pause.toNanos();
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } finally {
            reply.cancel(true);
        }
    }

    /** Returns whether more lines are waiting. */
    private boolean look() throws IOException {
        boolean isFull = checkpoint.spoolFile().isFull(limits.maxBacklogBytes());
        boolean isBehind = false;
        if (isFull) {
            if (!wasFull) {
                LOG.error("--state has no room for more unsent lines. Later ones wait in their"
                        + " files. Those that are deleted are kept open,"
                        + " and take room on their disk. Stopping the shipper would lose their lines");
            }
            logs.holdUnread();
        } else {
            LogFollower.Look look = logs.read(LogFollower.Mode.AHEAD);
            isBehind = look.isBehind();
            if (!look.batchLines().parts().isEmpty()) {
                checkpoint.spoolFile().append(look.batchLines());
            }
        }
        wasFull = isFull;
        checkpoint.saveIfChanged();
        return isBehind;
    }
}
