package skycube.site.log.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.SiteLog.Rejection;

/**
 * The bad lines that the most recent receipts list, by the digest of the producer's name. A retry gets these word for
 * word, whichever release answers it. The oldest lists are dropped to make room, and a retry's body is then parsed again.
 *
 * <pre>
 * count (nameDigest:8 length rejections)*     see {@link OutcomeCodec}
 * </pre>
 */
final class RecentRejections {
    /** This holds some 400 lists of a hundred lines, or 30,000 of one line. */
    static final long MAX_BYTES = 4 << 20;

    private static final int OVERHEAD_BYTES = 64;

    /** The oldest first. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> byName = new Long2ObjectLinkedOpenHashMap<>();

    private long heldBytes;

    Optional<List<Rejection>> get(long name) {
        return Optional.ofNullable(byName.get(name)).map(ByteReader::new).map(OutcomeCodec::readRejections);
    }

    void put(long name, List<Rejection> rejected) {
        remove(name);
        if (!rejected.isEmpty()) {
            var out = new ByteWriter();
            OutcomeCodec.writeRejections(rejected, out);
            add(name, out.toArray());
        }
    }

    void remove(long name) {
        if (byName.remove(name) instanceof byte[] list) {
            heldBytes -= OVERHEAD_BYTES + list.length;
        }
    }

    void write(ByteWriter out) {
        out.list(
                byName.long2ObjectEntrySet(),
                entry -> out.fixed(entry.getLongKey()).bytes(entry.getValue()));
    }

    void read(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            long name = in.fixed();
            byte[] list = in.bytes();
            var _ = OutcomeCodec.readRejections(new ByteReader(list)); // Damage must show now, and not at a retry.
            add(name, list);
        }
    }

    private void add(long name, byte[] list) {
        byName.put(name, list);
        heldBytes += OVERHEAD_BYTES + list.length;
        while (heldBytes > MAX_BYTES) {
            remove(byName.firstLongKey());
        }
    }
}
