package skycube.wire.pages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;

/** The keys of a page in the making, cut into words, with how often each word occurs. An integer is one word. */
final class KeyWordFrequencies {
    private static final int SLOT_BITS = 15;
    private static final boolean[] IS_LETTER = new boolean[256];

    static {
        for (int b = 0; b < IS_LETTER.length; b++) {
            IS_LETTER[b] = b >= 128 || b == '_' || Character.isLetterOrDigit(b);
        }
    }

    private final List<Column.Type> columns;

    /** By the slot of a word's hash. A rare word that shares a slot with a common one only costs a few bytes more. */
    private final char[] counts = new char[1 << SLOT_BITS];

    /** For each word: where it begins, where it ends, and its slot. */
    private final IntArrayList words = new IntArrayList();

    private final IntArrayList keyEnds = new IntArrayList();
    private final GroupKeyBuilder text = new GroupKeyBuilder();
    private int newWordBytes;

    /** @param columns those that each key begins with; any further bytes are taken for text */
    KeyWordFrequencies(List<Column.Type> columns) {
        this.columns = columns;
    }

    void add(byte[] key, int length) {
        int at = text.length();
        byte[] bytes = text.encoded(key, 0, length).bytes();
        keyEnds.add(text.length());
        for (int column = 0; at < text.length(); column++) {
            boolean isInteger = column < columns.size() && columns.get(column) == Column.Type.INTEGER;
            at = isInteger ? addInteger(bytes, at) : addText(bytes, at, text.length());
        }
    }

    void clear() {
        Arrays.fill(counts, (char) 0);
        words.clear();
        keyEnds.clear();
        text.clear();
        newWordBytes = 0;
    }

    /** All keys, one after another. */
    byte[] text() {
        return text.bytes();
    }

    int keys() {
        return keyEnds.size();
    }

    /** Where that key begins in the {@link #text}, which is where the one before it ends. */
    int keyStart(int key) {
        return key == 0 ? 0 : keyEnds.getInt(key - 1);
    }

    /** The bytes of the distinct words, which are most of what the page will take. */
    int newWordBytes() {
        return newWordBytes;
    }

    /** The greatest int for the word after the last. */
    int start(int word) {
        return 3 * word < words.size() ? words.getInt(3 * word) : Integer.MAX_VALUE;
    }

    int end(int word) {
        return words.getInt(3 * word + 1);
    }

    int count(int word) {
        return counts[words.getInt(3 * word + 2)];
    }

    private int addInteger(byte[] bytes, int from) {
        int end = GroupKeyBuilder.skip(Column.Type.INTEGER, bytes, from);
        addWord(from + 1, end, Long.hashCode(GroupKeyBuilder.integerAt(bytes, from)));
        return end;
    }

    private int addText(byte[] bytes, int from, int end) {
        int at = from;
        do {
            int start = at;
            int hash = 0;
            for (; at < end && IS_LETTER[bytes[at] & 0xff]; at++) {
                hash = 31 * hash + bytes[at];
            }
            addWord(start, at, hash);
        } while (at < end && bytes[at++] != 0);
        return at;
    }

    private void addWord(int start, int end, int hash) {
        if (start < end) {
            int slot = hash * 0x9e3779b9 >>> (Integer.SIZE - SLOT_BITS);
            newWordBytes += counts[slot]++ == 0 ? end - start : 0;
            words.add(start);
            words.add(end);
            words.add(slot);
        }
    }
}
