package skycube.lab.witness;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One state of a site and its hubs, up to a power cut. The model favours the witness: messages take no time, the hubs
 * agree and forget nothing, and the log never forks, so a disk is just a number of entries.
 */
record SiteModel(
        Design design,
        Map<Node, Disk> disks,
        int receipts,
        Optional<Node> down,
        Optional<Node> leftOut,
        boolean isLinked,
        boolean hasLease,
        Disk hubs,
        Optional<Snapshot> snapshot) {
    private static final int MAX_RECEIPTS = 2;

    enum Node {
        A,
        B,
        C
    }

    /** What a node or the hubs have stored: how long the log is, and which node the receipts do not wait for. */
    record Disk(int entries, Optional<Node> leftOut) {}

    record Snapshot(Node node, Disk disk) {}

    /** All that the two nodes which return and the hubs know after the power cut. */
    record Evidence(Node dead, List<Disk> survivors, Disk hubs, boolean hasLease) {
        int entries() {
            return survivors.stream().mapToInt(Disk::entries).max().orElseThrow();
        }

        boolean showsBothInSync() {
            return Stream.concat(survivors.stream(), Stream.of(hubs))
                    .allMatch(disk -> disk.leftOut().orElse(dead) == dead);
        }
    }

    static SiteModel healthy(Design design) {
        var empty = new Disk(0, Optional.empty());
        var disks = Map.of(Node.A, empty, Node.B, empty, Node.C, empty);
        return new SiteModel(design, disks, 0, Optional.empty(), Optional.empty(), true, true, empty, Optional.empty());
    }

    /** The states that can follow this one, by the event that leads to each. */
    Map<String, SiteModel> successors() {
        var next = new LinkedHashMap<String, SiteModel>();
        if (isLinked) {
            next.put("the link is cut", with(draft -> draft.isLinked = false));
            next.put("the site reports", with(Draft::report));
        } else {
            next.put("the link returns", with(draft -> draft.isLinked = true));
            next.put("the lease ends", with(draft -> draft.hasLease = false));
        }
        if (down.isEmpty() && receipts < MAX_RECEIPTS) {
            next.put("a receipt from all three", with(draft -> draft.save(Optional.empty())));
        }
        for (Node node : Node.values()) {
            addEventsOf(node, next);
        }
        return next;
    }

    /** Whether the two other nodes can give a receipt without waiting for that node, the link or the lease's end. */
    boolean canSaveWithout(Node node) {
        return maySaveWithout(node) || mayLeaveOut(node);
    }

    Evidence afterPowerCut(Node dead, boolean isRolledBack, boolean outlastsLease) {
        var after = new EnumMap<>(disks);
        snapshot.filter(_ -> isRolledBack).ifPresent(old -> after.put(old.node(), old.disk()));
        after.remove(dead);
        return new Evidence(dead, new ArrayList<>(after.values()), hubs, hasLease && !outlastsLease);
    }

    private void addEventsOf(Node node, Map<String, SiteModel> next) {
        Optional<Node> it = Optional.of(node);
        if (snapshot.isEmpty()) {
            var taken = Optional.of(new Snapshot(node, disks.get(node)));
            next.put("a snapshot of " + node, with(draft -> draft.snapshot = taken));
        }
        if (down.isEmpty()) {
            next.put(node + " stops", with(draft -> draft.down = it));
        } else if (down.equals(it)) {
            next.put(node + " returns", with(draft -> draft.down = Optional.empty()));
        }
        if (down.orElse(node) == node && maySaveWithout(node) && receipts < MAX_RECEIPTS) {
            next.put("a receipt without " + node, with(draft -> draft.save(it)));
        }
        if (down.orElse(node) == node && mayLeaveOut(node)) {
            next.put(node + " is left out", with(draft -> draft.leaveOut(node)));
        }
        if (leftOut.equals(it) && !down.equals(it)) {
            next.put(node + " catches up", with(Draft::takeBack));
        }
    }

    private boolean maySaveWithout(Node node) {
        return !design.waitsForAllInSync() || leftOut.equals(Optional.of(node));
    }

    private boolean mayLeaveOut(Node node) {
        return design.waitsForAllInSync()
                && !leftOut.equals(Optional.of(node))
                && (isLinked || hubs.leftOut().equals(Optional.of(node)) || design.mayLeaveOutUnreported(hasLease));
    }

    private SiteModel with(Consumer<Draft> change) {
        var draft = new Draft(this);
        change.accept(draft);
        return new SiteModel(
                design,
                Map.copyOf(draft.disks),
                draft.receipts,
                draft.down,
                draft.leftOut,
                draft.isLinked,
                draft.hasLease,
                draft.hubs,
                draft.snapshot);
    }

    /** A state while one event changes it. */
    private static final class Draft {
        final Map<Node, Disk> disks;
        int receipts;
        Optional<Node> down;
        Optional<Node> leftOut;
        boolean isLinked;
        boolean hasLease;
        Disk hubs;
        Optional<Snapshot> snapshot;

        Draft(SiteModel from) {
            disks = new EnumMap<>(from.disks);
            receipts = from.receipts;
            down = from.down;
            leftOut = from.leftOut;
            isLinked = from.isLinked;
            hasLease = from.hasLease;
            hubs = from.hubs;
            snapshot = from.snapshot;
        }

        void report() {
            hubs = new Disk(receipts, leftOut);
            hasLease = true;
        }

        void save(Optional<Node> missed) {
            receipts++;
            writeToAllBut(missed);
        }

        /** A node that was left out before catches up in the same step. */
        void leaveOut(Node node) {
            leftOut = Optional.of(node);
            writeToAllBut(leftOut);
            if (isLinked) {
                report();
            }
        }

        void takeBack() {
            leftOut = Optional.empty();
            writeToAllBut(down);
        }

        private void writeToAllBut(Optional<Node> missed) {
            disks.replaceAll((node, old) -> missed.equals(Optional.of(node)) ? old : new Disk(receipts, leftOut));
        }
    }
}
