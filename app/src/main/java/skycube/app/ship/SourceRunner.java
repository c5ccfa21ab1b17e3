package skycube.app.ship;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;
import skycube.shipper.refusal.ShipperStopException;

/** Gives the commands that send records their exit codes, and lets them finish a batch on SIGTERM. */
final class SourceRunner {
    private static final Logger LOG = LoggerFactory.getLogger(SourceRunner.class);
    private static final int STOP_SECONDS = 5;

    interface Run {
        /** Returns what it has left undone. */
        List<String> run() throws IOException, InterruptedException;
    }

    private SourceRunner() {}

    static int exitCodeOf(Run run) throws InterruptedException {
        try {
            List<String> problems = run.run();
            if (!problems.isEmpty()) {
                throw new CommandFailure(String.join("\n", problems));
            }
            return 0;
        } catch (ShipperStopException refusal) {
            throw new CommandFailure(
                    refusal.by() == ShipperStopException.By.SITE
                            ? CommandFailure.REFUSED
                            : CommandFailure.MISCONFIGURED,
                    String.valueOf(refusal.getMessage()));
        } catch (IOException e) {
            throw new CommandFailure(CommandFailure.BROKEN, "cannot go on shipping: " + e);
        }
    }

    /** A source that stops with no batch under way is free to start again at another site. */
    static List<String> untilStopped(Run run, Runnable stop) throws IOException, InterruptedException {
        var ended = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop.run();
            await(ended);
        }));
        try {
            return run.run();
        } finally {
            ended.countDown();
        }
    }

    private static void await(CountDownLatch ended) {
        try {
            if (!ended.await(STOP_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("Stopping before the site has answered. The next start sends the last batch again");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
