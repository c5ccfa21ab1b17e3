package skycube.app.hub;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import skycube.duckdb.TypedColumn;
import skycube.outer.Lookups;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;

/**
 * The lookups that one one-time question reads at a hub. The hub first asks for the uploads that it may have missed. If it cannot
 * rule one out, the question gets the version that is at hand, and its answer is not final.
 */
final class QuestionLookups implements TableCatalog {
    private final Lookups lookups;
    private final BooleanSupplier awaitUploads;
    private final Map<TableName, Optional<Entry>> found = new ConcurrentHashMap<>();

    /** @param awaitUploads returns whether the hub has every upload that has been acknowledged */
    QuestionLookups(Lookups lookups, BooleanSupplier awaitUploads) {
        this.lookups = lookups;
        this.awaitUploads = awaitUploads;
    }

    @Override
    public Optional<Entry> find(TableName name) {
        return found.computeIfAbsent(
                name,
                _ -> lookups.named(name).flatMap(_ -> {
                    boolean isCurrent = awaitUploads.getAsBoolean();
                    return lookups.named(name)
                            .map(newest -> isCurrent ? newest.table() : new PossiblyReplaced(newest.table()));
                }));
    }

    private record PossiblyReplaced(Entry lookup) implements Entry {
        @Override
        public boolean isFinal() {
            return false;
        }

        @Override
        public List<TypedColumn> columns() {
            return lookup.columns();
        }

        @Override
        public Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to) {
            return lookup.rows(from, to);
        }

        @Override
        public Optional<String> version() {
            return lookup.version();
        }

        @Override
        public boolean isUnique(String column) {
            return lookup.isUnique(column);
        }
    }
}
