package skycube.wire;

import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;

/** The keys that a chain has numbered for one run of tables, as they were at one moment. Any thread may read them. */
public interface KeyNumbers {
    /** Two whose lineages are equal give the same key for each number that both have. */
    Object lineage();

    /** All numbers are below this. */
    int size();

    /** Puts that number's key into the buffer, in place of what it held, and returns the buffer. */
    GroupKeyBuilder key(int number, GroupKeyBuilder buffer);

    /** Numbers the keys by their rows. */
    record OfRows(NumberedKeySet keys) implements KeyNumbers {
        @Override
        public Object lineage() {
            return keys.lineage();
        }

        @Override
        public int size() {
            return keys.size();
        }

        @Override
        public GroupKeyBuilder key(int number, GroupKeyBuilder buffer) {
            return buffer.clear().encoded(keys, number);
        }
    }
}
