package skycube.wire.codec;

import java.util.Arrays;
import java.util.List;

/**
 * Codes the keys that are new to a {@link TableCodingModel}, by their numbers in the {@link NameDictionary}. They
 * ascend, so a key gives the first column in which it differs from the one before it, the gap there, and the columns
 * after that.
 */
final class NewKeyCoder {
    private static final int COLUMN = HashedBitModel.of(0, 301);
    private static final int IS_NEXT = HashedBitModel.of(0, 302);
    private static final int GAP = HashedBitModel.of(0, 303);
    private static final int IS_SAME = HashedBitModel.of(0, 304);
    private static final int IS_NEW = HashedBitModel.of(0, 305);

    private final RangeCoder coder;
    private final HashedBitModel odds;
    private final int own;
    private final int firstNewName;
    private final int names;
    private final int[] key;
    /** The lowest name above all that were used: new names mostly come up in their order. */
    private int nextName;

    private int wasNext;
    private int lastGapGrade;

    NewKeyCoder(RangeCoder coder, HashedBitModel odds, int own, int columns, int firstNewName, int names) {
        this.coder = coder;
        this.odds = odds;
        this.own = own;
        this.firstNewName = firstNewName;
        this.names = names;
        this.nextName = firstNewName;
        this.key = new int[columns];
    }

    /** @param ascending to a decoder, an empty list */
    void code(int count, List<int[]> ascending, KnownKeys roster) {
        coder.spend((long) count * roster.bytesPerKey());
        roster.reserve(count);
        key[0] = -1;
        for (int i = 0; i < count; i++) {

            int[] wanted = i < ascending.size() ? ascending.get(i) : key;
            int first = i == 0 || key.length == 1 ? 0 : firstDifference(wanted);
            for (int column = first; column < key.length; column++) {
                long name = isNext(column, column == first, wanted[column])
                        ? nextName
                        : column == first ? above(column, count - i, wanted[column]) : any(column, wanted[column]);
                RangeCoder.require(name >= 0 && name < names, "a name that was never spelled");
                key[column] = (int) coder.witness(name);
                nextName += name == nextName ? 1 : 0;
            }
            roster.add(key);
        }
    }

    private int firstDifference(int[] wanted) {
        long column = odds.number(coder, COLUMN, HashedBitModel.of(own, COLUMN), Arrays.mismatch(key, wanted));
        RangeCoder.require(column >= 0 && column < key.length, "a column beyond the last");
        return (int) column;
    }

    private boolean isNext(int column, boolean isFirst, int name) {
        if (nextName == names) {
            return false;
        }
        int context = HashedBitModel.of(IS_NEXT, column << 2 | (isFirst ? 2 : 0) | wasNext);
        boolean isNext = odds.bit(coder, context, HashedBitModel.of(own, context), name == nextName);
        wasNext = isNext ? 1 : 0;
        return isNext;
    }

    private long above(int column, int keysLeft, int name) {
        float evenGap = (names - key[column]) / (keysLeft + 1f);
        int context =
                HashedBitModel.of(GAP, column << 16 | (ForecastCoder.grade(evenGap + 1) >> 2) << 4 | lastGapGrade);
        long gap = odds.number(coder, context, HashedBitModel.of(own, context), name - key[column] - 1L);
        lastGapGrade = gap == 0 ? 0 : gap < 8 ? 1 : 2;
        return key[column] + 1L + gap;
    }

    private long any(int column, int name) {
        if (odds.bit(coder, IS_SAME + column, HashedBitModel.of(own, IS_SAME + column), name == key[column])) {
            return key[column];
        }
        if (odds.bit(coder, IS_NEW + column, HashedBitModel.of(own, IS_NEW + column), name >= firstNewName)) {
            return firstNewName + coder.uniform(names - firstNewName, name - firstNewName);
        }
        return coder.uniform(firstNewName, name);
    }
}
