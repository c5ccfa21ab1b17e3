package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Which leaderships wrote a site's log, as in Kafka's leader epochs. Only one leader ever writes in an epoch, so an
 * epoch's id and a position name one prefix of one log, even after positions were lost and given out again.
 *
 * <pre>
 * logId:8 createdMillis count (id:8 afterPosition sealedBefore startMillis flags)*    flags: 1 lossAccepted, and twice the ordinal of its {@link Folders}
 * </pre>
 *
 * @param logId the id of the log's first epoch, or 0 before that
 * @param epochs at most {@link #MAX_EPOCHS}, the oldest first. Some may be left out before the first that
 *     {@linkplain Epoch#mayFollowLoss cannot follow a loss}, but none after it.
 */
public record LogHistory(long logId, long createdMillis, List<Epoch> epochs) {
    public static final int MAX_EPOCHS = 1_000;
    public static final LogHistory EMPTY = new LogHistory(0, 0, List.of());

    /** What the nodes knew of their folders when an epoch began. */
    public enum Folders {
        /** At least two were known to be the nodes' own, so together they had every saved record. */
        OWN,
        /** Two or three nodes had just started on rebooted machines or on copies, so their disks may have been old. */
        MAYBE_OLD,
        /** At least one was known to be a copy, and another was a copy too, or empty. */
        COPIED
    }

    /**
     * @param id random, and never 0
     * @param afterPosition the log's position just before the epoch
     * @param sealedBefore the log's sealed time just before the epoch
     * @param lossAccepted whether it is the first epoch after an operator accepted a loss of data
     */
    public record Epoch(
            long id, long afterPosition, long sealedBefore, long startMillis, boolean lossAccepted, Folders folders) {
        public Epoch(long id, long afterPosition, long sealedBefore, long startMillis, boolean lossAccepted) {
            this(id, afterPosition, sealedBefore, startMillis, lossAccepted, Folders.OWN);
        }

        /** Whether the nodes' disks may have been old when it began. */
        public boolean beganOnCopies() {
            return folders != Folders.OWN;
        }

        /** Whether the log may lack records from just before this epoch. A hub must hear of it, however long ago it was. */
        public boolean mayFollowLoss() {
            return lossAccepted || beganOnCopies();
        }

        public void write(ByteWriter out) {
            out.fixed(id).varint(afterPosition).varint(sealedBefore);
            out.signed(startMillis).varint((lossAccepted ? 1 : 0) | folders.ordinal() << 1);
        }

        public static Epoch read(ByteReader in) {
            long id = in.fixed();
            long afterPosition = in.varint();
            long sealedBefore = in.varint();
            long startMillis = in.signed();
            int flags = in.below(2 * Folders.values().length);
            return new Epoch(
                    id, afterPosition, sealedBefore, startMillis, (flags & 1) != 0, Folders.values()[flags >> 1]);
        }
    }

    public LogHistory {
        epochs = List.copyOf(epochs);
    }

    /** The first epoch fixes the log's id. At the bound, the oldest epoch that cannot follow a loss is dropped. */
    public LogHistory with(Epoch epoch) {
        if (epochs.isEmpty()) {
            return new LogHistory(epoch.id(), epoch.startMillis(), List.of(epoch));
        }
        var next = new ArrayList<>(epochs);
        if (next.size() >= MAX_EPOCHS) {
            next.remove(startOfUnbrokenRun());
        }
        next.add(epoch);
        return new LogHistory(logId, createdMillis, next);
    }

    /**
     * Whether the epoch is listed, and did not end before that position. The newest epoch has not ended, so it covers
     * positions that the log has yet to reach.
     */
    public boolean covers(long epochId, long position) {
        for (int i = epochs.size() - 1; i >= 0; i--) {
            if (epochs.get(i).id() == epochId) {
                return i == epochs.size() - 1 || position <= epochs.get(i + 1).afterPosition();
            }
        }
        return false;
    }

    public Epoch newest() {
        return epochs.getLast();
    }

    /** The same log, with at most that many of its newest epochs. */
    public LogHistory tail(int count) {
        return new LogHistory(logId, createdMillis, epochs.subList(Math.max(0, epochs.size() - count), epochs.size()));
    }

    /** The same log, with that many of its newest epochs, and every older one that may follow a loss. */
    public LogHistory abridged(int count) {
        Stream<Epoch> older = epochs.stream().limit(Math.max(0, epochs.size() - count));
        return new LogHistory(
                logId,
                createdMillis,
                Stream.concat(older.filter(Epoch::mayFollowLoss), tail(count).epochs.stream())
                        .toList());
    }

    /** The oldest epochs: each that may come straight after some that are left out. */
    public List<Epoch> afterPossibleGaps() {
        return epochs.subList(0, Math.min(epochs.size(), startOfUnbrokenRun() + 1));
    }

    public void write(ByteWriter out) {
        out.fixed(logId).signed(createdMillis).list(epochs, epoch -> epoch.write(out));
    }

    public static LogHistory read(ByteReader in) {
        return new LogHistory(in.fixed(), in.signed(), in.list(MAX_EPOCHS, () -> Epoch.read(in)));
    }

    private int startOfUnbrokenRun() {
        return IntStream.range(0, epochs.size())
                .filter(i -> !epochs.get(i).mayFollowLoss())
                .findFirst()
                .orElse(0);
    }
}
