package skycube.lab.history;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Connection;
import skycube.wire.Endpoint;

/** Drives an endpoint whose connections are queues in this process. One thread at a time takes its turns. */
final class InProcessEndpointDriver {
    private final String name;
    private final Queue<BiConsumer<Endpoint, Now>> arrivals = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    InProcessEndpointDriver(String name) {
        this.name = name;
    }

    /** Its tasks run in the next turn. */
    Executor executor() {
        return tasks::add;
    }

    Connection.Dialer dialer(Map<String, InProcessEndpointDriver> hubs) {
        return hub -> {
            var near = new QueueConnection(this, hub);
            var far = new QueueConnection(requireNonNull(hubs.get(hub)), name);
            near.other = far;
            far.other = near;
            return near;
        };
    }

    void turn(Endpoint endpoint, Now now) {
        for (var arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            arrival.accept(endpoint, now);
        }
        do {
            runTasks();
            endpoint.poll(now);
        } while (endpoint.hasWork());
        runTasks();
    }

    void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    private static final class QueueConnection implements Connection {
        private final InProcessEndpointDriver owner;
        private final String peer;
        private @Nullable QueueConnection other;
        private long heardAt = Now.LONG_AGO;
        private boolean isClosed;

        QueueConnection(InProcessEndpointDriver owner, String peer) {
            this.owner = owner;
            this.peer = peer;
        }

        @Override
        public String peer() {
            return peer;
        }

        @Override
        public void send(byte[] message) {
            deliver((endpoint, now) -> endpoint.onMessage(requireNonNull(other), message, now));
        }

        @Override
        public void close() {
            deliver((endpoint, now) -> {
                requireNonNull(other).isClosed = true;
                endpoint.onClose(other, now);
            });
            isClosed = true;
        }

        @Override
        public long heardAt() {
            return heardAt;
        }

        private void deliver(BiConsumer<Endpoint, Now> event) {
            QueueConnection receiver = requireNonNull(other);
            if (!isClosed) {
                receiver.owner.arrivals.add((endpoint, now) -> {
                    if (!receiver.isClosed) {
                        receiver.heardAt = now.elapsed();
                        event.accept(endpoint, now);
                    }
                });
            }
        }
    }
}
