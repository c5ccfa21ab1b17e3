package skycube.wire.pages;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Totals;

/** Merges cursors into one, and with that the totals of equal keys. */
public final class MergingCursor implements GroupCursor {
    private final ObjectHeapPriorityQueue<GroupCursor> sources = new ObjectHeapPriorityQueue<>(MergingCursor::compare);
    private final GroupKeyBuilder key = new GroupKeyBuilder();
    private final Totals totals;

    /** This reads the first group of each. */
    public MergingCursor(List<Fold> folds, List<? extends GroupCursor> cursors) {
        totals = new Totals(folds);
        totals.ensure(0);
        cursors.stream().filter(GroupCursor::advance).forEach(sources::enqueue);
    }

    @Override
    public boolean advance() {
        if (sources.isEmpty()) {
            return false;
        }
        key.clear().encoded(sources.first().key(), 0, sources.first().keyLength());
        totals.clear(0);
        do {
            totals.merge(0, sources.first().totals(), 0);
            if (sources.first().advance()) {
                sources.changed();
            } else {
                sources.dequeue();
            }
        } while (!sources.isEmpty() && compare(sources.first(), this) == 0);
        return true;
    }

    @Override
    public byte[] key() {
        return key.bytes();
    }

    @Override
    public int keyLength() {
        return key.length();
    }

    @Override
    public Totals totals() {
        return totals;
    }

    private static int compare(GroupCursor one, GroupCursor other) {
        return Arrays.compareUnsigned(one.key(), 0, one.keyLength(), other.key(), 0, other.keyLength());
    }
}
