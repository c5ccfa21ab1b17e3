package skycube.wire.pages;

import java.util.Arrays;
import java.util.Iterator;
import skycube.cube.ByteReader;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.LargeSumConverter;
import skycube.cube.Totals;
import skycube.cube.ViewShape;

/**
 * Reads the groups of a run that lie in a range, and holds one page at a time. A page may repeat groups of the one before it,
 * and those count once. It trusts no page: a group that no site could have is a {@link CorruptException}.
 */
public final class RunCursor implements GroupCursor {
    private final ViewShape shape;
    private final Iterator<SortedPage> pages;
    private final Totals totals;

    /** The part of the range that the pages before the present one have left. */
    private KeyRange rest;

    private SortedPage page = SortedPage.EMPTY;
    private ByteReader[] streams = {};
    private KeyDecoder keys = new KeyDecoder(streams);
    private int groupsLeft;
    private boolean hasReachedRange;
    private boolean mayLeaveRange;
    private boolean isBroken;

    /** @param shape if it has no key columns, then any bytes pass for a key */
    public RunCursor(ViewShape shape, Iterator<SortedPage> pages, KeyRange range) {
        this.shape = shape;
        this.pages = pages;
        rest = range;
        totals = new Totals(shape.folds());
        totals.ensure(0);
    }

    @Override
    public boolean advance() {
        try {
            return moveToNext();
        } catch (CorruptException e) {
            isBroken = true;
            throw e;
        }
    }

    /** Whether it has met a page that it cannot read. */
    public boolean isBroken() {
        return isBroken;
    }

    private boolean moveToNext() {
        do {
            while (groupsLeft == 0) {
                if (!pages.hasNext()) {
                    return false;
                }
                open(pages.next());
            }
            readGroup();
            hasReachedRange = hasReachedRange || !rest.beginsAfter(key(), keyLength());
        } while (!hasReachedRange);
        return !mayLeaveRange || !rest.endsBy(key(), keyLength());
    }

    @Override
    public byte[] key() {
        return keys.key();
    }

    @Override
    public int keyLength() {
        return keys.length();
    }

    @Override
    public Totals totals() {
        return totals;
    }

    private void open(SortedPage next) {
        rest = page.reaches(rest.from()) ? new KeyRange(page.end(), rest.to()) : rest;
        page = next;
        hasReachedRange = false;
        mayLeaveRange = rest.endsBy(next.end(), next.end().length);
        if (next.bytes().length > 0) {
            var in = new ByteReader(next.bytes());
            groupsLeft = in.below(PageFormat.mostGroups(shape) + 1);
            streams = PageFormat.unpack(in, shape);
            keys = new KeyDecoder(streams);
        }
    }

    private void readGroup() {
        keys.next();
        boolean isSound =
                shape.keys().isEmpty() || GroupKeyBuilder.checkedEnd(shape.keys(), key(), keyLength()) == keyLength();
        for (int measure = 0; measure < shape.width(); measure++) {
            isSound &= readTotal(measure)
                    >= (measure == 0
                            ? 1
                            : Math.min(0, shape.folds().get(measure).identity()));
        }
        groupsLeft--;
        if (!isSound || Arrays.compareUnsigned(key(), 0, keyLength(), page.end(), 0, page.end().length) >= 0) {
            throw new CorruptException("a page has a group that no site would send");
        }
    }

    private long readTotal(int measure) {
        int low = streams[PageFormat.lowBitsOf(measure)].oneByte();
        ByteReader high = streams[PageFormat.highBitsOf(measure)];
        long word = low < 0x80 ? low : high.varint() << 7 | (low & 0x7f);
        totals.set(0, measure, word);
        if (word == Fold.UNBOUNDED && totals.isLargeSum(0, measure)) {
            totals.setSum(0, measure, LargeSumConverter.read(high));
        }
        return word;
    }
}
