package skycube.site.views;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import skycube.cube.BinarySearch;
import skycube.cube.aggregate.EncodedTotals;

/**
 * The chunks of one {@link SliceLayer}, off the heap. They do not outlive the process, so they need no version or checksum.
 *
 * <pre>
 * (serial:8 totalsAt:8 valuesAt:8 end:8)* (totals values)*     by rising serial of their feeds
 * </pre>
 */
record SpilledChunks(MemorySegment bytes, int count) {
    private static final int FIELDS = 4;

    /** @param room of at least {@link #bytesOf} those chunks */
    static SpilledChunks write(Long2ObjectMap<EncodedTotals> bySerial, MemorySegment room) {
        long field = 0;
        long at = (long) FIELDS * Long.BYTES * bySerial.size();
        for (long serial : bySerial.keySet().longStream().sorted().toArray()) {
            EncodedTotals chunk = bySerial.get(serial);
            room.setAtIndex(JAVA_LONG_UNALIGNED, field++, serial);
            for (byte[] part : new byte[][] {chunk.totals(), chunk.values()}) {
                room.setAtIndex(JAVA_LONG_UNALIGNED, field++, at);
                MemorySegment.copy(part, 0, room, JAVA_BYTE, at, part.length);
                at += part.length;
            }
            room.setAtIndex(JAVA_LONG_UNALIGNED, field++, at);
        }
        return new SpilledChunks(room, bySerial.size());
    }

    static long bytesOf(Long2ObjectMap<EncodedTotals> bySerial) {
        return bySerial.values().stream()
                .mapToLong(chunk -> (long) FIELDS * Long.BYTES + chunk.size())
                .sum();
    }

    Optional<EncodedTotals> find(long serial) {
        int row = BinarySearch.firstIndex(count, each -> field(each, 0) >= serial);
        return row < count && field(row, 0) == serial
                ? Optional.of(new EncodedTotals(part(row, 1), part(row, 2)))
                : Optional.empty();
    }

    private byte[] part(int row, int field) {
        return bytes.asSlice(field(row, field), field(row, field + 1) - field(row, field))
                .toArray(JAVA_BYTE);
    }

    private long field(int row, int field) {
        return bytes.getAtIndex(JAVA_LONG_UNALIGNED, (long) FIELDS * row + field);
    }
}
