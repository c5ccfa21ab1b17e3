package skycube.cube.aggregate;

import java.util.Arrays;
import java.util.List;
import skycube.cube.Booked;
import skycube.cube.Filter;
import skycube.cube.Gathering;

/** Finds the records of a batch that pass a filter. Only one thread at a time may use it. */
public final class RecordMatcher {
    private final Columns columns = new Columns();
    private final Gathering gathering = new Gathering();
    private final Selection selection = new Selection();
    private final Conditions.Condition condition;

    /** @param filter that of a view which {@link Binding} has bound */
    public RecordMatcher(Filter filter) {
        condition = new Conditions(columns).of(filter);
    }

    /** Their places in the batch, in order. */
    public int[] matching(Booked booked) {
        if (booked.batch().size() == 0) {
            return new int[0];
        }
        gathering.add(booked);
        columns.turnTo(gathering.take(), List.of(booked));
        selection.selectAll(booked.batch().size());
        condition.narrow(selection);
        return Arrays.copyOf(selection.records, selection.size);
    }
}
