package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import skycube.hub.model.BundleIndex;
import skycube.sql.BundleMember;
import skycube.wire.Bundle;
import skycube.wire.QueryDefinition;

/**
 * Chooses the members of new bundles. Any choice gives right answers, so it is only about cost. A bundle is reported as often as its
 * most demanding member, and for the windows of all. So members are kept with their like, and are moved only to stop a waste.
 */
final class BundlePlanner {
    /** Fewer members than this are not worth an entry in the catalog. */
    static final int LEAST_MEMBERS = 8;

    /** Of a bundle's constants together. Its entry then fits a message of the catalog. */
    private static final int MAX_CHARACTERS = 10_000;

    /** A query is left alone for this long, since its like often come together. */
    private static final long SETTLE_MILLIS = 10_000;

    /** While more of their like keep coming, queries wait for those until one is this old. */
    private static final long PATIENCE_MILLIS = 30_000;

    /** It stands for the refresh of a query that is on demand, which keeps those apart from all others. */
    private static final long ON_DEMAND_MILLIS = QueryDefinition.MAX_WINDOW_MILLIS;

    /** A bundle that begins further ahead than this was made by a wrong clock. */
    private static final long MAX_AHEAD_MILLIS = 120_000;

    /**
     * A bundle stays while one of its windows waits for a site, and the sites go on totalling it. So a member that is in this many
     * moves no more, and an absence has no growing cost.
     */
    static final int MAX_BUNDLES_OF_MEMBER = 6;

    /** A standing query that can be in a bundle. */
    record Candidate(BundleMember member, QueryDefinition query) {
        long length() {
            return query.windows().length();
        }

        /** The bundle from which that hub answers its future windows. */
        Optional<BundleIndex.Entry> bundleAt(String hub, BundleIndex index) {
            return index.periodsOf(hub, member, length()).stream().findFirst().map(BundleIndex.Period::entry);
        }
    }

    private record Place(long family, List<String> constants, Optional<BundleIndex.Entry> bundle) {}

    /** The queries of one member that are in the same bundle, or in none. They move together. */
    private record Unit(Place place, List<Long> lengths, long refreshMillis, long oldestAt) {
        /** A young query's refresh does not count beside older ones, since many are soon deleted again. */
        static Unit of(Place place, List<Candidate> queries, long time) {
            long oldestAt = queries.stream()
                    .mapToLong(one -> one.query.createdAt())
                    .min()
                    .orElseThrow();
            long countsUpTo = place.bundle.isEmpty() ? Long.MAX_VALUE : Math.max(oldestAt, time - PATIENCE_MILLIS);
            return new Unit(
                    place,
                    queries.stream().map(Candidate::length).distinct().sorted().toList(),
                    queries.stream()
                            .filter(one -> one.query.createdAt() <= countsUpTo)
                            .mapToLong(one -> refreshOf(one.query))
                            .min()
                            .orElseThrow(),
                    oldestAt);
        }
    }

    private final String self;
    private final long time;
    private final Set<Place> pinned = new HashSet<>();
    private final List<Unit> units = new ArrayList<>();

    /** How many of each bundle's members still need all that it is reported for. */
    private final Map<BundleIndex.Entry, Integer> fitting = new HashMap<>();

    BundlePlanner(String self, BundleIndex index, List<Candidate> candidates, long time) {
        this.self = self;
        this.time = time;
        grouped(candidates, one -> new Place(one.member.family(), one.member.constants(), one.bundleAt(self, index)))
                .forEach((place, queries) -> {
                    units.add(Unit.of(place, queries, time));
                    if (index.entriesOf(self, queries.getFirst().member).size() >= MAX_BUNDLES_OF_MEMBER) {
                        pinned.add(place);
                    }
                });
        for (Unit unit : units) {
            unit.place
                    .bundle
                    .filter(entry -> entry.bundle().refreshMillis() == unit.refreshMillis)
                    .ifPresent(entry -> fitting.merge(entry, 1, Integer::sum));
        }
    }

    /** The bundles to add, for the windows from that time on. */
    List<Bundle> plan(long from) {
        List<Unit> movable =
                units.stream().filter(unit -> !pinned.contains(unit.place)).toList();
        return grouped(movable, unit -> List.of(unit.place.family, unit.refreshMillis)).values().stream()
                .flatMap(alike -> byLengths(toMove(alike)).stream())
                .flatMap(alike -> pack(alike).stream())
                .map(members -> bundleOf(members, from))
                .toList();
    }

    /** Those in no bundle, and those that must leave theirs. Bundles that are too small come along. It is empty unless that is worth it now. */
    private List<Unit> toMove(List<Unit> alike) {
        List<Unit> alone =
                alike.stream().filter(unit -> unit.place.bundle.isEmpty()).toList();
        long settled = alone.stream().filter(this::isSettled).count();
        boolean areDue = settled >= LEAST_MEMBERS
                && (settled == alone.size()
                        || alone.stream().anyMatch(unit -> time - unit.oldestAt >= PATIENCE_MILLIS));
        return areDue || alike.stream().anyMatch(this::mustLeave)
                ? alike.stream()
                        .filter(unit -> mustLeave(unit)
                                || unit.place
                                        .bundle
                                        .map(entry -> entry.bundle().members().size() < LEAST_MEMBERS)
                                        .orElseGet(() -> isSettled(unit)))
                        .toList()
                : List.of();
    }

    private boolean isSettled(Unit unit) {
        return time - unit.oldestAt >= SETTLE_MILLIS;
    }

    /** It must if it makes its bundle more frequent, or if over a quarter of that is reported for nothing. */
    private boolean mustLeave(Unit unit) {
        return unit.place
                .bundle
                .filter(entry -> unit.refreshMillis < entry.bundle().refreshMillis()
                        || 4 * fitting.getOrDefault(entry, 0)
                                < 3 * entry.bundle().members().size()
                        || entry.bundle().from() > time + MAX_AHEAD_MILLIS)
                .isPresent();
    }

    /** Those with the same lengths of windows stay together, if they are enough. All others make one lot. */
    private static Collection<List<Unit>> byLengths(List<Unit> alike) {
        Map<List<Long>, List<Unit>> lots = grouped(alike, Unit::lengths);
        return grouped(
                        alike,
                        unit -> lots.getOrDefault(unit.lengths, List.of()).size() < LEAST_MEMBERS
                                ? List.of()
                                : unit.lengths)
                .values();
    }

    private static List<List<Unit>> pack(List<Unit> lot) {
        var bundles = new ArrayList<List<Unit>>();
        Set<String> constants = new HashSet<>();
        for (Unit unit : lot) {
            constants.addAll(unit.place.constants);
            if (bundles.isEmpty()
                    || bundles.getLast().size() == Bundle.MAX_CONSTANTS
                    || constants.size() > Bundle.MAX_CONSTANTS
                    || constants.stream().mapToInt(String::length).sum() > MAX_CHARACTERS) {
                bundles.add(new ArrayList<>());
                constants = new HashSet<>(unit.place.constants);
            }
            bundles.getLast().add(unit);
        }
        return bundles;
    }

    private Bundle bundleOf(List<Unit> members, long from) {
        return new Bundle(
                self,
                members.getFirst().place.family,
                from,
                members.getFirst().refreshMillis,
                members.stream()
                        .flatMap(unit -> unit.lengths.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                members.stream().map(unit -> unit.place.constants).distinct().toList());
    }

    private static long refreshOf(QueryDefinition query) {
        return query.options().onDemand() ? ON_DEMAND_MILLIS : query.refreshMillis();
    }

    private static <T, K> Map<K, List<T>> grouped(List<T> items, Function<T, K> keyOf) {
        return items.stream().collect(Collectors.groupingBy(keyOf, LinkedHashMap::new, Collectors.toList()));
    }
}
