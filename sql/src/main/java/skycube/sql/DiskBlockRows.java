package skycube.sql;

import java.util.ArrayList;
import java.util.List;

/** Rows that lie on a disk in blocks. A portion ends with its block, and a page is put together from portions. */
public interface DiskBlockRows extends Rows {
    @Override
    List<Row> portion(int offset, int limit);

    @Override
    default List<Row> page(int offset, int limit) {
        var page = new ArrayList<Row>();
        while (offset + page.size() < count() && page.size() < limit) {
            page.addAll(portion(offset + page.size(), limit - page.size()));
        }
        return page;
    }

    @Override
    default long memoryBytes() {
        return 0;
    }
}
