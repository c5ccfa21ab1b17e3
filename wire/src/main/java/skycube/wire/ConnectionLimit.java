package skycube.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds what a set of connections may cost together, and makes room by dropping old ones. A limit that refused new
 * connections would let whoever holds sockets open keep everybody else out.
 *
 * <p>The victim comes from the source that holds the most, so a flood from one address displaces only itself. Within that
 * source it is the connection with the greatest cost times age: the oldest, if all cost the same. Any thread may call.
 */
public final class ConnectionLimit<T> {
    private static final class Source {
        final String name;
        long cost;

        Source(String name) {
            this.name = name;
        }
    }

    /** @param arrival how many connections had been added before this one */
    private record Held(Source source, long arrival, long cost) {}

    private final long maxCost;
    private final Consumer<T> drop;
    private final Map<T, Held> held = new LinkedHashMap<>();
    private final Map<String, Source> sources = new HashMap<>();
    private long cost;
    private long arrivals;

    /** @param drop closes a connection. It is called with no lock held, and must not block. */
    public ConnectionLimit(long maxCost, Consumer<T> drop) {
        this.maxCost = maxCost;
        this.drop = drop;
    }

    /** @param source where the connection comes from, such as its IP address */
    public void add(T connection, String source, long cost) {
        synchronized (this) {
            remove(connection);
            put(connection, new Held(sources.computeIfAbsent(source, Source::new), arrivals++, cost));
        }
        takeVictims().forEach(drop);
    }

    /** Does nothing if the connection is not held, or already costs that much. */
    public void raiseCost(T connection, long cost) {
        synchronized (this) {
            Held before = held.get(connection);
            if (before == null || before.cost >= cost) {
                return;
            }
            charge(before.source, -before.cost);
            put(connection, new Held(before.source, before.arrival, cost));
        }
        takeVictims().forEach(drop);
    }

    public synchronized void remove(T connection) {
        Held gone = held.remove(connection);
        if (gone != null) {
            charge(gone.source, -gone.cost);
            if (gone.source.cost == 0) {
                sources.remove(gone.source.name);
            }
        }
    }

    private void put(T connection, Held entry) {
        held.put(connection, entry);
        charge(entry.source, entry.cost);
    }

    private void charge(Source source, long more) {
        source.cost += more;
        cost += more;
    }

    private synchronized List<T> takeVictims() {
        var victims = new ArrayList<T>();
        while (cost > maxCost) {
            victims.add(nextVictim());
            remove(victims.getLast());
        }
        return victims;
    }

    private T nextVictim() {
        Map.Entry<T, Held> worst = held.entrySet().iterator().next();
        for (Map.Entry<T, Held> entry : held.entrySet()) {
            if (goesBefore(entry.getValue(), worst.getValue())) {
                worst = entry;
            }
        }
        return worst.getKey();
    }

    private boolean goesBefore(Held one, Held other) {
        return one.source.cost != other.source.cost
                ? one.source.cost > other.source.cost
                : one.cost * (arrivals - one.arrival) > other.cost * (arrivals - other.arrival);
    }
}
