package skycube.cube;

/** A few keys that lie in one array, to be looked up together by {@link NumberedKeySet#addAll}. */
public final class KeyList {
    /** Enough misses to keep the memory busy, and few enough for what they fetch to stay in the nearest cache. */
    static final int CAPACITY = 64;

    final int[] starts = new int[CAPACITY];
    final int[] lengths = new int[CAPACITY];
    final long[] hashes = new long[CAPACITY];
    final int[] rows = new int[CAPACITY];
    byte[] bytes = {};
    int size;

    public int size() {
        return size;
    }

    public boolean isFull() {
        return size == CAPACITY;
    }

    public void add(int start, int length) {
        starts[size] = start;
        lengths[size++] = length;
    }

    /** Says which array the keys lie in. */
    public KeyList in(byte[] array) {
        bytes = array;
        return this;
    }

    /** The row that a key was found in, or given. */
    public int row(int index) {
        return rows[index];
    }

    public void clear() {
        size = 0;
    }
}
