package skycube.outer;

import java.util.List;
import java.util.Optional;
import skycube.cube.Schema;
import skycube.outer.cut.Cut;
import skycube.outer.cut.TableCatalog;
import skycube.sql.RecordCondition;
import skycube.wire.Definition;

/**
 * What one reader may see. With a condition, that is the matching records, the reader's own standing queries and the named lookups.
 * Without one, it is everything.
 *
 * @param owner as the reader's standing queries name it
 */
public record Scope(String owner, Optional<String> condition, List<String> lookups, Quota quota) {
    public static final Scope EVERYTHING = new Scope("", Optional.empty(), List.of(), Quota.UNLIMITED);

    public boolean isLimited() {
        return condition.isPresent();
    }

    public boolean includes(Definition query) {
        return !isLimited() || query.owner().equals(owner);
    }

    public boolean includesLookup(String name) {
        return !isLimited() || lookups.stream().anyMatch(name::equalsIgnoreCase);
    }

    public TableCatalog lookupsOf(TableCatalog all) {
        return name -> all.find(name).filter(_ -> includesLookup(name.name()));
    }

    /** A query reads records only through its parts, so nothing that its outer SQL says can undo this. */
    public Cut restrict(Cut cut, Schema schema) {
        return condition
                .map(text -> RecordCondition.of(schema, text))
                .map(only ->
                        cut.withParts(cut.parts().stream().map(only::restrict).toList()))
                .orElse(cut);
    }
}
