package skycube.site.views;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import skycube.cube.BinarySearch;
import skycube.cube.SpilledBytes;
import skycube.cube.aggregate.EncodedTotals;

/**
 * The chunks of one {@link SliceLayer}, off the heap. They do not outlive the process, so they need no version.
 *
 * <pre>
 * (serial:8 totalsAt:8 valuesAt:8 end:8)* (totals values)*     by rising serial of their feeds
 * </pre>
 */
record SpilledChunks(SpilledBytes bytes, int count) {
    private static final int FIELDS = 4;

    /** @param room zeroed bytes, at least {@link #bytesOf} those chunks */
    static SpilledChunks write(Long2ObjectMap<EncodedTotals> bySerial, MemorySegment room) {
        var bytes = new SpilledBytes(room);
        long field = 0;
        long at = (long) FIELDS * Long.BYTES * bySerial.size();
        for (long serial : bySerial.keySet().longStream().sorted().toArray()) {
            EncodedTotals chunk = bySerial.get(serial);
            bytes.setWord(field++, serial);
            for (byte[] part : new byte[][] {chunk.totals(), chunk.values()}) {
                bytes.setWord(field++, at);
                bytes.write(at, MemorySegment.ofArray(part), 0, part.length);
                at += part.length;
            }
            bytes.setWord(field++, at);
        }
        return new SpilledChunks(bytes, bySerial.size());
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
        return bytes.checkedCopy(field(row, field), field(row, field + 1));
    }

    private long field(int row, int field) {
        long at = Long.BYTES * ((long) FIELDS * row + field);
        return ByteBuffer.wrap(bytes.checkedCopy(at, at + Long.BYTES))
                .order(ByteOrder.nativeOrder())
                .getLong();
    }
}
