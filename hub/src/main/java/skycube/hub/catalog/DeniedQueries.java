package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.QueryDefinition;

/**
 * Stores the queries that a DELETE was told do not exist, while a removed hub may have had them. That hub can be added again with its
 * folder, and a client that got 404 does not ask again.
 *
 * <pre>
 * 'n'     count (name hasId [id:8] time)*
 * </pre>
 */
final class DeniedQueries {
    private static final byte[] KEY = StoreTable.DENIED_QUERIES.prefix();

    /** Beyond this the oldest is forgotten, as the oldest deletions are. */
    private static final int MAX_DENIALS = 1_000;

    private record Denial(String name, OptionalLong id, long time) {}

    private final Store store;
    private final List<Denial> denials = new ArrayList<>();

    DeniedQueries(Store store) {
        this.store = store;
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            denials.addAll(in.list(() -> new Denial(
                    in.text(), in.flag() ? OptionalLong.of(in.fixed()) : OptionalLong.empty(), in.signed())));
        }
    }

    void add(String name, OptionalLong id, long time) {
        denials.add(new Denial(name, id, time));
        if (denials.size() > MAX_DENIALS) {
            denials.removeFirst();
        }
        var out = new ByteWriter();
        out.list(denials, denial -> {
            out.text(denial.name).flag(denial.id.isPresent());
            denial.id.ifPresent(out::fixed);
            out.signed(denial.time);
        });
        store.write(List.of(new Store.Put(KEY, out.toArray())));
        store.sync();
    }

    boolean contains(QueryDefinition query) {
        return denials.stream()
                .anyMatch(denial -> denial.name.equals(query.name())
                        && denial.id.orElse(query.id()) == query.id()
                        && query.createdAt() < denial.time);
    }
}
