package skycube.hub.answers.finals;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.hub.tails.GroupReader;
import skycube.wire.pages.GroupSorter;
import skycube.wire.pages.SortedPage;

/** Sorts batches of groups into runs that fit its memory. */
final class GroupSortingTask implements LargeFinalTask {
    private final GroupReader groups;
    private final UnaryOperator<KeyedTotals> underSortKeys;
    private final ViewShape sortedShape;
    private final long outputBytes;
    private GroupSorter sorter;

    /** @param outputBytes about the most that one output may hold */
    GroupSortingTask(
            GroupReader groups, UnaryOperator<KeyedTotals> underSortKeys, ViewShape sortedShape, long outputBytes) {
        this.groups = groups;
        this.underSortKeys = underSortKeys;
        this.sortedShape = sortedShape;
        this.outputBytes = outputBytes;
        sorter = new GroupSorter(sortedShape);
    }

    @Override
    public Optional<Output> advance() {
        KeyedTotals lot = groups.next();
        if (lot.size() > 0) {
            sorter.add(underSortKeys.apply(lot));
            if (sorter.bytes() < outputBytes) {
                return Optional.empty();
            }
        }
        List<SortedPage> run = sorter.finish();
        sorter = new GroupSorter(sortedShape);
        return Optional.of(new Output(List.of(), run, lot.size() > 0 ? List.of(this) : List.of()));
    }
}
