package skycube.cube.aggregate;

import java.util.Arrays;

/** Some records of a batch, by ascending number. The hot loops work on its fields directly. */
final class SelectionVector {
    int[] records = new int[16];
    int size;

    void selectAll(int count) {
        reserve(count);
        for (int record = 0; record < count; record++) {
            records[record] = record;
        }
        size = count;
    }

    void add(int record) {
        if (size == records.length) {
            records = Arrays.copyOf(records, 2 * size);
        }
        records[size++] = record;
    }

    SelectionVector copyOf(SelectionVector other) {
        reserve(other.size);
        System.arraycopy(other.records, 0, records, 0, other.size);
        size = other.size;
        return this;
    }

    /** Removes the records of a subset. */
    void remove(SelectionVector subset) {
        int kept = 0;
        int next = 0;
        for (int i = 0; i < size; i++) {
            if (next < subset.size && subset.records[next] == records[i]) {
                next++;
            } else {
                records[kept++] = records[i];
            }
        }
        size = kept;
    }

    /** Keeps the records whose value lies in the closed range, without a branch that data could mispredict. */
    void keepBetween(long[] values, long low, long high) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            int record = records[i];
            long value = values[record];
            records[kept] = record;
            kept += (int) (~(value - low | high - value) >>> 63);
        }
        size = kept;
    }

    private void reserve(int count) {
        if (records.length < count) {
            records = new int[count];
        }
    }
}
