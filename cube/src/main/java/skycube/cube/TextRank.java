package skycube.cube;

import java.util.Arrays;

/**
 * A number that never falls as a text rises in the order of its bytes. It tells texts apart by their first {@link #CHARACTERS} characters,
 * as long as those are the usual ones of hosts and paths. So the greatest text is among the few that have the greatest number.
 */
public final class TextRank {
    private static final String USUAL = "-./0123456789_abcdefghijklmnopqrstuvwxyz";
    private static final int CHARACTERS = 10;

    /** By byte, its digit. All bytes between two usual ones share a digit, and 0 is the text's end. */
    private static final int[] DIGITS = new int[256];

    private static final boolean[] IS_USUAL = new boolean[256];

    static {
        USUAL.chars().forEach(usual -> IS_USUAL[usual] = true);
        Arrays.setAll(DIGITS, at -> at == 0 ? 1 : DIGITS[at - 1] + (IS_USUAL[at] || IS_USUAL[at - 1] ? 1 : 0));
    }

    private static final long BASE = DIGITS[DIGITS.length - 1] + 1;

    /** Every rank is less. */
    static final long LIMIT = Math.powExact(BASE, CHARACTERS);

    private TextRank() {}

    /** A shared digit says nothing of the order of what follows, so the number ends there. */
    public static long of(byte[] text, int from, int to) {
        long rank = 0;
        boolean goesOn = true;
        for (int at = from; at < from + CHARACTERS; at++) {
            goesOn &= at < to;
            rank = rank * BASE + (goesOn ? DIGITS[Byte.toUnsignedInt(text[at])] : 0);
            goesOn = goesOn && IS_USUAL[Byte.toUnsignedInt(text[at])];
        }
        return rank;
    }
}
