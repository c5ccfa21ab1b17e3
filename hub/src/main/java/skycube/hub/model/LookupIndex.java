package skycube.hub.model;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;

/** Says which upload has which name, from a catalog alone, so that hubs with equal catalogs agree. It is immutable. */
public final class LookupIndex {
    private final SortedMap<Long, LookupUpload> byId = new TreeMap<>();
    /** By name, the latest whole upload, which may be a deletion. */
    private final SortedMap<String, LookupUpload> latest = new TreeMap<>();

    public LookupIndex(Catalog catalog) {
        catalog.live().stream()
                .filter(entry -> entry.lookupPiece().isPresent())
                .sorted(Comparator.comparingInt(
                        entry -> entry.lookupPiece().orElseThrow().index()))
                .collect(Collectors.groupingBy(
                        entry -> entry.lookupPiece().orElseThrow().upload()))
                .forEach((id, pieces) -> byId.put(id, new LookupUpload(pieces)));
        all().stream()
                .filter(LookupUpload::isWhole)
                .forEach(upload -> latest.merge(upload.name(), upload, BinaryOperator.maxBy(LookupUpload.AGE)));
    }

    /** Also those that have been replaced, and those of which pieces are missing. */
    public Collection<LookupUpload> all() {
        return byId.values();
    }

    /** The lookups that are in force, in the order of their names. */
    public List<LookupUpload> current() {
        return inForce().filter(upload -> !upload.isBoard()).toList();
    }

    public Optional<LookupUpload> current(String name) {
        return inForce(name).filter(upload -> !upload.isBoard());
    }

    public List<LookupUpload> boards() {
        return inForce().filter(LookupUpload::isBoard).toList();
    }

    /** The lookup or the board whose upload has that name. */
    public Optional<LookupUpload> inForce(String name) {
        return latest(name).filter(upload -> !upload.isDeletion());
    }

    private Stream<LookupUpload> inForce() {
        return latest.values().stream().filter(upload -> !upload.isDeletion());
    }

    public Optional<LookupUpload> latest(String name) {
        return Optional.ofNullable(latest.get(name));
    }

    /** It is empty until all the upload's pieces have come. */
    public Optional<LookupUpload> whole(long id) {
        return Optional.ofNullable(byId.get(id)).filter(LookupUpload::isWhole);
    }

    /** Whether a lookup that the query reads has a newer version, or is gone. A query that got a 503 can arrive after its version was cleared away. */
    public boolean hasOutdated(QueryDefinition query) {
        return query.cut().stream()
                .flatMap(cut -> cut.lookups().stream())
                .anyMatch(id -> !byId.containsKey(id)
                        || whole(id)
                                .flatMap(upload -> current(upload.name()))
                                .filter(newest -> newest.id() != id)
                                .isPresent());
    }

    public boolean isCurrent(long id) {
        return whole(id)
                .flatMap(upload -> inForce(upload.name()))
                .filter(upload -> upload.id() == id)
                .isPresent();
    }
}
