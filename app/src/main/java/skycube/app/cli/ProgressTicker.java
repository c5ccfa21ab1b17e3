package skycube.app.cli;

import java.util.function.Supplier;
import skycube.app.SystemClock;

/**
 * Prints the progress of long work to standard error every few seconds, until it is closed. Short work prints nothing.
 */
final class ProgressTicker implements AutoCloseable {
    private static final long EVERY_MILLIS = 3_000;

    private final Thread reporter;

    ProgressTicker(Terminal terminal, Supplier<String> state) {
        long began = SystemClock.elapsed();
        reporter = Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Thread.sleep(EVERY_MILLIS);
                    terminal.remark("%s (%d s)".formatted(state.get(), (SystemClock.elapsed() - began) / 1_000));
                }
            } catch (InterruptedException _) {
                // The work is done.
            }
        });
    }

    @Override
    public void close() {
        reporter.interrupt();
    }
}
