package skycube.cube.aggregate;

import java.util.Arrays;
import java.util.List;
import skycube.cube.BatchJoiner;
import skycube.cube.Filter;
import skycube.cube.PositionedBatch;

/** Finds the records of a batch that pass a filter. Only one thread at a time may use it. */
public final class RecordMatcher {
    private final BatchColumnCache columns = new BatchColumnCache();
    private final BatchJoiner joiner = new BatchJoiner();
    private final SelectionVector selection = new SelectionVector();
    private final FilterCompiler.Condition condition;

    /** @param filter that of a view which {@link ViewLocationSpecializer} has bound */
    public RecordMatcher(Filter filter) {
        condition = new FilterCompiler(columns).of(filter);
    }

    /** Their places in the batch, in order. */
    public int[] matching(PositionedBatch booked) {
        if (booked.batch().size() == 0) {
            return new int[0];
        }
        joiner.add(booked);
        columns.turnTo(joiner.take(), List.of(booked));
        selection.selectAll(booked.batch().size());
        condition.narrow(selection);
        return Arrays.copyOf(selection.records, selection.size);
    }
}
