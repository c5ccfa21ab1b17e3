package skycube.site.log.raft;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The newest incarnation that this node knows of each of the three nodes.
 *
 * <p>An incarnation of a node lasts as long as its {@link SharedMemoryMark} does, across restarts of the process. A node without a
 * usable hint begins a new one with a greater number, and takes no part until both other nodes have recorded it. Either
 * of them can therefore tell a hint that is out of date. Each Raft request names the incarnations of its sender and its
 * receiver, so a node that has recorded a new incarnation has no more dealings with an earlier one that still runs.
 *
 * <p>The records are kept in the hint, since a disk may be old. Safe for any thread.
 */
public final class NodeIncarnationTable {
    public static final long NONE = 0;

    /** A number is a time in milliseconds, followed by this many random bits. */
    private static final int RANDOM_BITS = 20;

    private final String self;
    private final SharedMemoryMark memoryMark;
    private final Map<String, Long> peers = new HashMap<>();
    private long recalled;
    private long claimed = NONE;
    private volatile boolean hasJoined;

    public NodeIncarnationTable(String self, SharedMemoryMark memoryMark) {
        this.self = self;
        this.memoryMark = memoryMark;
        peers.putAll(memoryMark.recallIncarnations());
        recalled = peers.containsKey(self) ? peers.remove(self) : NONE;
        save();
    }

    /** The incarnation in the hint, until this node has joined or has claimed another. */
    public synchronized long recalled() {
        return recalled;
    }

    /** What this node asks its peers to record for it. A hint that no peer has confirmed yet does not count. */
    public synchronized long claimed() {
        return claimed;
    }

    /** Whether the claimed incarnation may take part in Raft. */
    public boolean hasJoined() {
        return hasJoined;
    }

    public synchronized long of(String peer) {
        return peers.getOrDefault(peer, NONE);
    }

    public synchronized Map<String, Long> ofPeers() {
        return new TreeMap<>(peers);
    }

    /** Only a greater number replaces a record. */
    public synchronized void record(String peer, long incarnation) {
        if (!peer.equals(self) && incarnation > of(peer)) {
            peers.put(peer, incarnation);
            save();
        }
    }

    public synchronized void resumeRecalled() {
        claimed = recalled;
        join();
    }

    /** Begins an incarnation after the given one. The clock only keeps numbers rising when all records were lost. */
    public synchronized void claimAfter(long earlier, long wallMillis) {
        resign();
        long time = Math.max((earlier >> RANDOM_BITS) + 1, wallMillis);
        claimed = time << RANDOM_BITS | new SecureRandom().nextInt(1 << RANDOM_BITS);
    }

    /** Call it once the gate has a floor for the claimed incarnation. */
    public synchronized void join() {
        recalled = NONE;
        hasJoined = true;
        save();
    }

    public synchronized void resign() {
        hasJoined = false;
        recalled = NONE;
        claimed = NONE;
        save();
    }

    /** Whether a request between those two incarnations is one between this node and the peer that it knows. */
    synchronized boolean areCurrent(String peer, long peerIncarnation, long ownIncarnation) {
        return hasJoined && ownIncarnation == claimed && peerIncarnation != NONE && peerIncarnation == of(peer);
    }

    private void save() {
        Map<String, Long> all = ofPeers();
        all.put(self, hasJoined ? claimed : recalled);
        memoryMark.write(all);
    }

    public static void write(Map<String, Long> byNode, ByteWriter out) {
        out.list(byNode.entrySet(), entry -> out.text(entry.getKey()).fixed(entry.getValue()));
    }

    public static Map<String, Long> read(ByteReader in) {
        var byNode = new TreeMap<String, Long>();
        for (int left = in.count(); left > 0; left--) {
            byNode.put(in.text(), in.fixed());
        }
        return byNode;
    }
}
