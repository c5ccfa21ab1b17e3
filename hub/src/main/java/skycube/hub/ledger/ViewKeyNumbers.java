package skycube.hub.ledger;

import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.wire.KeyNumbers;

/**
 * Numbers one view's keys across its windows, and remembers those numbers for the keys of each site's chain. So a site's key is read and
 * hashed once in a chain, and not once in every window. The numbers are never stored, and only speed depends on them.
 *
 * <p>One thread may {@link #add} while none reads. Otherwise any number may use it, each for other chains.
 */
final class ViewKeyNumbers {
    /** Beyond either of these it numbers no more. A flood's keys never come again. */
    private static final int MAX_KEYS = 1 << 18;

    private static final long MAX_KEY_BYTES = 8 << 20;
    private static final int SPARE_KEYS = 1_000;

    private final NumberedKeySet keys = new NumberedKeySet();
    /** By {@link KeyNumbers#lineage}. Each array goes with its chain's decoder, which takes several times as much for the same keys. */
    private final Map<Object, int[]> byChain = new WeakHashMap<>();

    private int mostInWindow;

    boolean isFull() {
        return keys.size() >= MAX_KEYS || keys.keyBytes() >= MAX_KEY_BYTES;
    }

    /** Whether a new window should begin new numbers, because these are used up or no window has had even half of their keys. */
    boolean isWornOut() {
        return isFull() || keys.size() > 2 * mostInWindow + SPARE_KEYS;
    }

    /** By a chain's own number of a key, one more than the number here, or 0 if that is not known. The caller fills it in. */
    synchronized int[] knownOf(KeyNumbers ofChain) {
        int[] known = byChain.get(ofChain.lineage());
        if (known == null || known.length < ofChain.size()) {
            known = Arrays.copyOf(known == null ? new int[0] : known, ofChain.size() + ofChain.size() / 16);
            byChain.put(ofChain.lineage(), known);
        }
        return known;
    }

    /** The key's number, or {@link NumberedKeySet#ABSENT}. */
    int find(GroupKeyBuilder key) {
        return keys.find(key.bytes(), 0, key.length());
    }

    int add(GroupKeyBuilder key) {
        return keys.add(key.bytes(), 0, key.length());
    }

    void onWindowGrown(int keysInWindow) {
        mostInWindow = Math.max(mostInWindow, keysInWindow);
    }

    int size() {
        return keys.size();
    }

    long heapBytes() {
        return keys.heapBytes();
    }
}
