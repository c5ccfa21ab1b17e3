package skycube.outer;

import java.util.List;
import java.util.Optional;
import skycube.cube.Schema;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.TableCatalog;
import skycube.sql.RowLevelAccessFilter;
import skycube.wire.QueryDefinition;

/**
 * What one reader may see. With a condition, that is the matching records, the reader's own standing queries and the named lookups.
 * Without one, it is everything.
 *
 * @param owner as the reader's standing queries name it
 */
public record ReaderScope(String owner, Optional<String> condition, List<String> lookups, Quota quota) {
    public static final ReaderScope EVERYTHING = new ReaderScope("", Optional.empty(), List.of(), Quota.UNLIMITED);

    /** Whether that owner's queries read only the records of a condition. */
    public static boolean hasCondition(String owner) {
        return owner.contains("@");
    }

    /** Whether one text reads the same records for both owners. */
    public static boolean readAlike(String owner, String other) {
        return owner.equals(other) || !(hasCondition(owner) || hasCondition(other));
    }

    public boolean isLimited() {
        return condition.isPresent();
    }

    public boolean includes(QueryDefinition query) {
        return includesOwner(query.owner());
    }

    public boolean includesOwner(String other) {
        return !isLimited() || other.equals(owner);
    }

    public boolean includesLookup(String name) {
        return !isLimited() || lookups.stream().anyMatch(name::equalsIgnoreCase);
    }

    public TableCatalog lookupsOf(TableCatalog all) {
        return name -> all.find(name).filter(_ -> includesLookup(name.name()));
    }

    /** A query reads records only through its parts, so nothing that its outer SQL says can undo this. */
    public CutQuery restrict(CutQuery cut, Schema schema) {
        return condition
                .map(text -> RowLevelAccessFilter.of(schema, text))
                .map(only ->
                        cut.withParts(cut.parts().stream().map(only::restrict).toList()))
                .orElse(cut);
    }
}
