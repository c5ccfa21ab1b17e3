package skycube.app.http;

import java.io.IOException;
import java.nio.channels.Selector;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import skycube.app.SystemClock;

/** Jetty's selector for a port's sockets, with the pauses that a {@link ReadPacer} asks for. */
final class PacedSelector extends ManagedSelector {
    private final ReadPacer pacer;

    PacedSelector(SelectorManager manager, int id, ReadPacer pacer) {
        super(manager, id);
        this.pacer = pacer;
    }

    @Override
    protected int nioSelect(Selector selector, boolean now) throws IOException {
        if (pause(pacer.millisUntilLook(SystemClock.elapsed()))) {
            return 0; // Jetty then notes which connections have had their replies meanwhile, and calls again.
        }
        if (pacer.millisUntilRead(0, SystemClock.elapsed()) <= 0) {
            return super.nioSelect(selector, now);
        }
        pause(pacer.millisUntilRead(selector.selectNow(), SystemClock.elapsed()));
        selector.selectNow();
        return selector.selectedKeys().size();
    }

    private static boolean pause(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
        return millis > 0;
    }
}
