package skycube.site.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lists the requests without a producer's name to which this node has sent no 200, so that its next process knows that they have failed.
 * A request leaves the list before its 200 is written. An outdated list would have an honest batch dropped as a retry. So the file
 * belongs in shared memory, where no write is lost and no backup brings back an old state. Not safe for several threads.
 *
 * <pre>
 * (id:8 syntax:8)*      the id of a free slot is 0
 * </pre>
 */
public final class UnansweredRequestFile implements Closeable {
    private static final int SLOT_BYTES = 2 * Long.BYTES;

    private final @Nullable RandomAccessFile file;
    private final Map<Long, Long> found = new LinkedHashMap<>();
    private final Map<Long, Integer> slotsById = new HashMap<>();
    private final BitSet usedSlots = new BitSet();

    private UnansweredRequestFile(@Nullable RandomAccessFile file) {
        this.file = file;
    }

    /** For a node without shared memory, which forgets its requests when it restarts. */
    public static UnansweredRequestFile none() {
        return new UnansweredRequestFile(null);
    }

    /** It throws while another process has the file open, since that one may yet answer its requests. */
    public static UnansweredRequestFile open(Path path) throws IOException {
        var file = new RandomAccessFile(path.toFile(), "rw");
        try {
            if (file.getChannel().tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            byte[] slots = new byte
                    [(int) Math.min(file.length(), (long) SLOT_BYTES * UnsequencedRequestOutcomes.MAX_FAILURES)];
            file.readFully(slots);
            var list = new UnansweredRequestFile(file);
            list.load(ByteBuffer.wrap(slots));
            return list;
        } catch (IOException | OverlappingFileLockException e) {
            file.close();
            throw new IOException("cannot lock and read " + path, e);
        }
    }

    /** By id, the syntax of each request that earlier processes left unanswered. Only the first call gives them. */
    Map<Long, Long> takeEarlierRequests() {
        var taken = new LinkedHashMap<>(found);
        found.clear();
        return taken;
    }

    void add(long id, long syntax) {
        int slot = slotsById.getOrDefault(id, usedSlots.nextClearBit(0));
        try {
            write(slot, id, syntax);
            occupy(slot, id);
        } catch (IOException _) {
            // Shared memory is full. After a restart the request is then in doubt, and an equal body is saved.
        }
    }

    /** If it throws, the request must get no 200. */
    void remove(long id) {
        if (slotsById.get(id) instanceof Integer slot) {
            try {
                write(slot, 0, 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            slotsById.remove(id);
            usedSlots.clear(slot);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private void load(ByteBuffer slots) {
        for (int slot = 0; slots.remaining() >= SLOT_BYTES; slot++) {
            long id = slots.getLong();
            long syntax = slots.getLong();
            if (id != 0) {
                found.put(id, syntax);
                occupy(slot, id);
            }
        }
    }

    private void occupy(int slot, long id) {
        slotsById.put(id, slot);
        usedSlots.set(slot);
    }

    private void write(int slot, long id, long syntax) throws IOException {
        if (file != null) {
            file.seek((long) slot * SLOT_BYTES);
            file.write(
                    ByteBuffer.allocate(SLOT_BYTES).putLong(id).putLong(syntax).array());
        }
    }
}
