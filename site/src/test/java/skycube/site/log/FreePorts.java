package skycube.site.log;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports below those that the kernel hands out, so that none is taken while its node is down. */
public final class FreePorts {
    private static final AtomicInteger LAST = new AtomicInteger(2_000 + new SplittableRandom().nextInt(4_000));

    private FreePorts() {}

    public static int next() {
        while (true) {
            try (var probe = new ServerSocket(LAST.incrementAndGet(), 1, InetAddress.getLoopbackAddress())) {
                return probe.getLocalPort();
            } catch (IOException _) {
                // It is in use.
            }
        }
    }
}
