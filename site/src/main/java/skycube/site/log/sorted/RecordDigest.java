package skycube.site.log.sorted;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import skycube.cube.Batch;

/** A digest of numbered records, which does not depend on the order in which they are added. It is never stored. */
final class RecordDigest {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long sum;

    long value() {
        return sum;
    }

    /** @param numbers by record */
    void add(long[] numbers, List<Batch.Values> columns) {
        for (int column = 0; column < columns.size(); column++) {
            long[] values = switch (columns.get(column)) {
                case Batch.Integers integers -> integers.values();
                case Batch.Texts texts -> hashesOf(texts, numbers.length);
            };
            for (int record = 0; record < numbers.length; record++) {
                long mixed = (values[record] + (numbers[record] * columns.size() + column) * 0x9e3779b97f4a7c15L)
                        * 0xbf58476d1ce4e5b9L;
                sum += mixed ^ mixed >>> 29;
            }
        }
    }

    private static long[] hashesOf(Batch.Texts texts, int size) {
        int[] offsets = texts.offsets();
        long[] byEntry = new long[texts.entries()];
        for (int entry = 0; entry < byEntry.length; entry++) {
            byEntry[entry] = HASHER.hashBytesToLong(texts.bytes(), offsets[entry], offsets[entry + 1] - offsets[entry]);
        }
        long[] byRecord = new long[size];
        for (int record = 0; record < size; record++) {
            byRecord[record] = byEntry[texts.codes()[record]];
        }
        return byRecord;
    }
}
