package skycube.wire.codec;

import java.util.Arrays;

/**
 * Spells out new names, in ascending order. A name first says how far it follows the one before it, which wins back
 * the bits that an order would have wasted. Where a word so far has always led to the same next byte, as in a
 * flood's suffix, one bit confirms it; any other byte goes through {@link NameByteModel}.
 */
final class NewNameCoder {
    private static final int FOLLOWS = HashedBitModel.of(0, 101);

    private static final int HABITS = 1 << 15;
    private static final int SURE_AFTER = 8;

    private final HashedBitModel odds = new HashedBitModel(4);
    private final DirectBitModel endChances = new DirectBitModel(4);
    private final DirectBitModel habitChances = new DirectBitModel(Integer.SIZE);
    private final NameByteModel letters = new NameByteModel();
    /** From the top: 16 bits of the context, how often in a row it led to one byte, and that byte. */
    private final int[] habits = new int[HABITS];

    private final int[] contexts = new int[4];
    private byte[] text = new byte[64];
    private int length;
    /** The last four bytes. */
    private int recent;

    private int words;
    private int placeInWord;
    /** A hash of the word so far, or before its first letter, of the word before it. */
    private int word;

    /**
     * @param previous the name before it in its list, or nothing
     * @param listSize denser lists share more
     */
    byte[] code(RangeCoder coder, byte[] previous, int listSize, byte[] name) {
        length = words = placeInWord = word = 0;
        recent = 0;
        int density = 32 - Integer.numberOfLeadingZeros(listSize);
        while (length < previous.length && follows(coder, previous, density, name)) {
            append(previous[length] & 0xff);
        }
        if (length < previous.length) {
            append(branch(coder, previous[length] & 0xff, density, byteOf(name)));
        }
        coder.spend(length);
        while (!ends(coder, name)) {
            coder.spend(4);
            append(next(coder, byteOf(name)));
        }
        return Arrays.copyOf(text, length);
    }

    private int byteOf(byte[] name) {
        return length < name.length ? name[length] & 0xff : 0;
    }

    private boolean follows(RangeCoder coder, byte[] previous, int density, byte[] name) {
        int kind = HashedBitModel.of(FOLLOWS, density << 16 | place());
        boolean same = length < name.length && name[length] == previous[length];
        return odds.bit(coder, kind, HashedBitModel.of(kind, previous[length]), same);
    }

    /** Text ends with a zero, and an integer's first byte counts the rest. Any other bytes work too, at a cost. */
    private boolean ends(RangeCoder coder, byte[] name) {
        int context = length == 0 ? 0 : length == text[0] + 1 && length <= 9 ? 1 : text[length - 1] == 0 ? 2 : 3;
        return endChances.bit(coder, context, length == name.length);
    }

    /** The first byte that differs from the previous name's. It is the greater of the two, and often by little. */
    private int branch(RangeCoder coder, int passed, int density, int value) {
        contexts[0] = HashedBitModel.of(place(), -2 - passed);
        contexts[1] = HashedBitModel.of(passed, -2);
        contexts[2] = HashedBitModel.of(HashedBitModel.of(place(), density), passed);
        contexts[3] = HashedBitModel.of(HashedBitModel.of(word, -3), passed);
        return letters.code(coder, contexts, 32 + density, value);
    }

    private int next(RangeCoder coder, int value) {
        int context = word;
        int slot = context & (HABITS - 1);
        int habit = habits[slot] >>> 16 == context >>> 16 ? habits[slot] & 0xffff : 0;
        int usual = habit & 0xff;
        int run = habit >> 8;
        boolean isSure = run >= SURE_AFTER;
        int sureness = Integer.numberOfLeadingZeros(run);
        int letter = isSure && habitChances.bit(coder, sureness, value == usual) ? usual : mixed(coder, value);
        habits[slot] = context & 0xffff_0000 | (letter == usual ? Math.min(255, run + 1) : 1) << 8 | letter;
        return letter;
    }

    private int mixed(RangeCoder coder, int value) {
        contexts[0] = HashedBitModel.of(place(), 1);
        contexts[1] = HashedBitModel.of(Math.min(placeInWord, 15), recent & 0xff);
        contexts[2] = HashedBitModel.of(2, recent & 0xffff);
        contexts[3] = word;
        return letters.code(coder, contexts, (words & 1) << 4 | Math.min(15, placeInWord), value);
    }

    private int place() {
        return Math.min(words, 7) << 8 | Math.min(placeInWord, 63);
    }

    private void append(int letter) {
        if (length == text.length) {
            text = Arrays.copyOf(text, 2 * length);
        }
        text[length++] = (byte) letter;
        recent = recent << 8 | letter;
        boolean isInWord = letter >= 'A' || (letter >= '0' && letter <= '9');
        word = HashedBitModel.of(isInWord && placeInWord == 0 ? words : word, letter);
        words += isInWord ? 0 : 1;
        placeInWord = isInWord ? placeInWord + 1 : 0;
    }
}
