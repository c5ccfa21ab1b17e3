package skycube.lab.sim.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;

/** The wide area: one bottleneck each way for a site, whichever hub it talks to, and one each way between the hubs. */
public final class Network {
    /** Each message is charged this much for its length and its TLS record. */
    public static final int OVERHEAD_BYTES = 26;

    private static final long DIAL_TIMEOUT_MILLIS = 10_000;
    private static final long REDIAL_MILLIS = 1_000;

    /** Hears of each message as it is sent. */
    public interface Tap {
        void onSend(String from, String to, byte[] message, long now);
    }

    /**
     * @param exit the machine from which a connection leaves its site: the one that dialed, or the end of its tunnel
     * @param isTunnelUp always true if there is no tunnel
     */
    record Route(SimulatedProcess exit, BooleanSupplier isTunnelUp) {}

    private record MachineCut(SimulatedProcess from, SimulatedProcess to) {}

    private final List<MachineCut> machineCuts = new ArrayList<>();
    private final VirtualTimeScheduler timeline;
    private final Map<String, SimulatedProcess> hubs = new TreeMap<>();
    private final Map<String, Bottleneck> outward = new TreeMap<>();
    private final Map<String, Bottleneck> inward = new TreeMap<>();
    private final Map<List<String>, Bottleneck> ownWays = new HashMap<>();
    /** From whom and to whom, for each cut that is in force. */
    private final List<List<String>> cuts = new ArrayList<>();

    /** The name in a machine's certificate, if that was ever replaced. */
    private final Map<SimulatedProcess, String> certificates = new HashMap<>();

    /** By site or hub, the cluster whose secrets it has, if that is not the first. */
    private final Map<String, Integer> clusters = new HashMap<>();

    /** By sender and receiver. */
    private final Map<List<String>, Long> deliveredAt = new HashMap<>();

    private final List<Socket> sockets = new ArrayList<>();
    private final List<Tap> taps = new ArrayList<>();
    private int newestCluster;

    Network(ClusterLayout layout, VirtualTimeScheduler timeline, SplittableRandom random, Tap tap) {
        this.timeline = timeline;
        taps.add(tap);
        long betweenHubs = random.nextLong(5, 60);
        layout.hubs().forEach(hub -> outward.put(hub, new Bottleneck(timeline, betweenHubs)));
        layout.sites().forEach(site -> addSite(site.name(), random));
    }

    /** Lets another party hear of each message too. */
    public void addTap(Tap tap) {
        taps.add(tap);
    }

    /** When bytes of the one site or hub last reached the other, or the least long if none ever have. */
    public long deliveredAt(String from, String to) {
        return deliveredAt.getOrDefault(List.of(from, to), Long.MIN_VALUE);
    }

    public Bottleneck way(String from, String to) {
        Bottleneck shared = inward.getOrDefault(to, outward.get(from));
        return requireNonNull(ownWays.isEmpty() ? shared : ownWays.getOrDefault(List.of(from, to), shared));
    }

    /** Later connections between the site and that hub cross a link of their own, whose rate can be set apart. */
    public void giveOwnWay(String site, String hub) {
        long delayMillis = way(site, hub).delayMillis();
        ownWays.put(List.of(site, hub), new Bottleneck(timeline, delayMillis));
        ownWays.put(List.of(hub, site), new Bottleneck(timeline, delayMillis));
    }

    public void setRate(String one, String other, long bytesPerSecond) {
        way(one, other).setRate(bytesPerSecond);
        way(other, one).setRate(bytesPerSecond);
    }

    /** Holds back all that goes one way, as a stuck proxy would, and tells neither end. */
    public void cut(String from, String to) {
        cuts.add(List.of(from, to));
    }

    public void mend(String from, String to) {
        cuts.remove(List.of(from, to));
        wake();
    }

    /** The same between two machines, while the other nodes of the site keep their way. */
    public void cut(SimulatedProcess from, SimulatedProcess to) {
        machineCuts.add(new MachineCut(from, to));
    }

    public void mend(SimulatedProcess from, SimulatedProcess to) {
        machineCuts.remove(new MachineCut(from, to));
        wake();
    }

    /** Breaks the connections of a site or hub, with whatever is on its way. */
    public void reset(String name) {
        sockets.stream()
                .filter(socket -> socket.owner().name().equals(name) && socket.isOpen())
                .forEach(socket -> socket.breakAfter(0));
    }

    /** Gives a hub one long turn, in which its thread computes and its connections are still read. */
    public void occupy(SimulatedProcess hub, long millis) {
        hub.occupy(
                millis,
                isMeant -> List.copyOf(sockets).stream()
                        .filter(socket -> socket.owner() == hub)
                        .forEach(socket -> socket.pulseIf(isMeant)));
    }

    /** Hubs take the machine's later connections for that site's. They still cross the machine's own link. */
    public void certify(SimulatedProcess machine, String site) {
        certificates.put(machine, site);
    }

    /** Makes the secrets of another cluster. The sites that are added from now on have them. */
    public void beginCluster(int number) {
        newestCluster = number;
    }

    /** The site or hub loses its connections, and from now on links only with those that have the same secrets. */
    public void giveNewestSecrets(String name) {
        clusters.put(name, newestCluster);
        reset(name);
    }

    /** The most that any connection has waiting to be sent. */
    public long longestQueueBytes() {
        return sockets.stream()
                .filter(Socket::isOpen)
                .mapToLong(Socket::queuedBytes)
                .max()
                .orElse(0);
    }

    void addSite(String name, SplittableRandom random) {
        long delayMillis = random.nextLong(1, 150);
        clusters.put(name, newestCluster);
        outward.put(name, new Bottleneck(timeline, delayMillis));
        inward.put(name, new Bottleneck(timeline, delayMillis));
    }

    /** The hub keeps its link. Whoever dials its old name is refused. */
    void rename(SimulatedProcess hub, String name) {
        outward.put(name, requireNonNull(outward.get(hub.name())));
        clusters.put(name, clusterOf(hub));
        hub.rename(name);
        listen(hub);
    }

    void listen(SimulatedProcess hub) {
        hubs.put(hub.name(), hub);
    }

    Connection.Dialer dialer(SimulatedProcess owner) {
        return dialer(owner, new Route(owner, () -> true));
    }

    Connection.Dialer dialer(SimulatedProcess owner, Route route) {
        return hub -> {
            var socket = new Socket(this, owner, hub, way(owner.name(), hub), route, true);
            sockets.add(socket);
            timeline.after(0, () -> shakeHands(socket, requireNonNull(hubs.get(hub)), 0));
            return socket;
        };
    }

    /** The peers of a killed process are told at once. Those of a machine that lost power find out when it is back. */
    void kill(SimulatedProcess machine, boolean byPowerLoss) {
        machine.kill(byPowerLoss);
        sockets.stream().filter(socket -> socket.owner() == machine).forEach(Socket::close);
        sockets.stream()
                .filter(socket -> socket.route().exit() == machine && socket.isOpen() && !byPowerLoss)
                .forEach(socket -> socket.breakAfter(0));
    }

    void wake() {
        sockets.removeIf(socket -> !socket.isOpen());
        sockets.forEach(Socket::wake);
    }

    boolean hasPath(SimulatedProcess one, SimulatedProcess other, Route route) {
        return route.isTunnelUp().getAsBoolean()
                && !machineCuts.contains(new MachineCut(route.exit(), other))
                && !machineCuts.contains(new MachineCut(one, route.exit()))
                && !one.isDark()
                && !other.isDark()
                && (cuts.isEmpty() || !cuts.contains(List.of(one.name(), other.name())));
    }

    void onSend(String from, String to, byte[] message) {
        timeline.note(Arrays.hashCode(message));
        taps.forEach(tap -> tap.onSend(from, to, message, timeline.now()));
    }

    void onDelivered(String from, String to) {
        deliveredAt.put(List.of(from, to), timeline.now());
    }

    private int clusterOf(SimulatedProcess machine) {
        return clusters.getOrDefault(machine.name(), 0);
    }

    private void shakeHands(Socket socket, SimulatedProcess hub, long waitedMillis) {
        if (!socket.isOpen()) {
            return;
        }
        long roundTripMillis = 2 * way(socket.owner().name(), hub.name()).delayMillis();
        boolean answers = hasPath(socket.owner(), hub, socket.route()) && hasPath(hub, socket.owner(), socket.route());
        if (!hub.name().equals(socket.peer()) || clusterOf(hub) != clusterOf(socket.owner())) {
            socket.breakAfter(roundTripMillis);
        } else if (answers && hub.isRunning()) {
            SimulatedProcess caller = socket.owner();
            String certified = certificates.getOrDefault(caller, caller.name());
            var accepted = new Socket(this, hub, certified, way(hub.name(), caller.name()), socket.route(), false);
            sockets.add(accepted);
            timeline.after(2 * roundTripMillis, () -> socket.join(accepted));
        } else if ((answers && !hub.isUp()) || waitedMillis >= DIAL_TIMEOUT_MILLIS) {
            socket.breakAfter(roundTripMillis);
        } else {
            timeline.after(REDIAL_MILLIS, () -> shakeHands(socket, hub, waitedMillis + REDIAL_MILLIS));
        }
    }
}
