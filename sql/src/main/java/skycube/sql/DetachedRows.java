package skycube.sql;

import java.util.List;
import java.util.Optional;

/** Rows that stand by themselves. A {@link Result} keeps every group that its rows were chosen from. */
public final class DetachedRows implements Rows {
    private final ListedGroups sorted;

    public DetachedRows(Result source) {
        this(source.listing().orElseThrow().part(0, source.count()));
    }

    public DetachedRows(ListedGroups listing) {
        sorted = listing.sorted();
    }

    @Override
    public int count() {
        return sorted.count();
    }

    @Override
    public long memoryBytes() {
        return sorted.memoryBytes();
    }

    @Override
    public List<Row> page(int offset, int limit) {
        return sorted.page(offset, limit);
    }

    @Override
    public List<Row> portion(int offset, int limit) {
        return page(offset, sorted.portionSize(offset, limit));
    }

    @Override
    public Optional<ListedGroups> listing() {
        return Optional.of(sorted);
    }
}
