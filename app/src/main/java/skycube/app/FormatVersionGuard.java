package skycube.app;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import skycube.wire.FormatVersions;

/**
 * Holds a node to the format that the fleet has confirmed. It labels the data folder with it, so that an older release refuses
 * that folder, and it stops a node of such a release.
 */
public final class FormatVersionGuard {
    private static final Duration PAUSE = Duration.ofMillis(200);

    private FormatVersionGuard() {}

    public static void start(DataFolder folder, IntSupplier confirmed) {
        Thread.ofPlatform().name("format").daemon().start(() -> {
            while (true) {
                int format = confirmed.getAsInt();
                FormatVersions.requireKnown(format);
                folder.raiseFormat(format);
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        });
    }
}
