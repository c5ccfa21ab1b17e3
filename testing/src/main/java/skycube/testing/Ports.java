package skycube.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Loopback ports that stay free while their node is down. They lie above the range that Linux gives to outgoing
 * connections, in blocks that a process reserves against others by listening on the first port until it exits.
 */
public final class Ports {
    private static final int FIRST = 61_000;
    private static final int BLOCK = 32;
    private static final int BLOCKS = (65_536 - FIRST) / BLOCK;

    private static final List<ServerSocket> reservations = new ArrayList<>();
    private static final Deque<Integer> free = new ArrayDeque<>();

    private Ports() {}

    public static synchronized int take() {
        for (int block = 0; block < BLOCKS && free.isEmpty(); block++) {
            int first = FIRST + block * BLOCK;
            listen(first).ifPresent(reservation -> {
                reservations.add(reservation);
                IntStream.range(first + 1, first + BLOCK).filter(Ports::isFree).forEach(free::add);
            });
        }
        if (free.isEmpty()) {
            throw new IllegalStateException("no port is free from " + FIRST + " on");
        }
        return free.remove();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    private static Optional<ServerSocket> listen(int port) {
        try {
            return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException inUse) {
            return Optional.empty();
        }
    }
}
