package skycube.hub.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.sql.BundleMember;
import skycube.wire.Bundle;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

/**
 * Says from which bundle a hub answers a member's window: the newest of that hub's that has the member and the window. Hubs and
 * sites both go by this rule. Immutable.
 */
public final class BundleIndex {
    public static final BundleIndex EMPTY = new BundleIndex(List.of());

    /** A bundle's view, and the id under which sites report it. */
    public record BundledView(View view, long id) {}

    /** The windows that start in that span are answered from that bundle. */
    public record Period(Entry entry, Span starts) {}

    private record Key(String hub, long family, List<String> constants) {}

    /** A bundle in the catalog. */
    public static final class Entry {
        private final QueryDefinition carrier;
        private final Bundle bundle;

        /** By the template, which can change with the schema. All members share one object. */
        private final Map<View, BundledView> views = new ConcurrentHashMap<>();

        public Entry(QueryDefinition carrier) {
            this.carrier = carrier;
            bundle = carrier.bundle().orElseThrow();
        }

        public QueryDefinition carrier() {
            return carrier;
        }

        public Bundle bundle() {
            return bundle;
        }

        public BundledView viewFor(BundleMember member) {
            return views.computeIfAbsent(member.template(), _ -> {
                View view = member.viewOf(bundle.constants());
                return new BundledView(view, view.id());
            });
        }

        public boolean has(Span window) {
            return window.start() >= bundle.from() && bundle.lengths().contains(window.length());
        }
    }

    private final List<Entry> newestFirst;
    private final Map<Key, List<Entry>> byMember = new HashMap<>();

    private BundleIndex(List<Entry> newestFirst) {
        this.newestFirst = newestFirst;
        for (Entry entry : newestFirst) {
            for (List<String> constants : entry.bundle.members()) {
                byMember.computeIfAbsent(
                                new Key(entry.bundle.hub(), entry.bundle.family(), constants), _ -> new ArrayList<>(1))
                        .add(entry);
            }
        }
    }

    /** Those of the catalog's entries that carry a bundle. */
    public static List<QueryDefinition> carriersIn(Stream<SignedEntry> entries) {
        return entries.flatMap(signed -> signed.entry() instanceof QueryDefinition one
                                && one.bundle().isPresent()
                        ? Stream.of(one)
                        : Stream.empty())
                .toList();
    }

    public BundleIndex after(Collection<QueryDefinition> removed, Collection<QueryDefinition> added) {
        return new BundleIndex(Stream.concat(
                        newestFirst.stream()
                                .filter(entry -> removed.stream().noneMatch(old -> old.id() == entry.carrier.id())),
                        added.stream().map(Entry::new))
                .sorted(Comparator.comparing(
                        Entry::carrier,
                        Comparator.comparingLong(QueryDefinition::createdAt)
                                .thenComparingLong(QueryDefinition::id)
                                .reversed()))
                .toList());
    }

    /** Newest first. */
    public List<Entry> all() {
        return newestFirst;
    }

    /** That hub's bundles that have the member, newest first. */
    public List<Entry> entriesOf(String hub, BundleMember member) {
        return byMember.getOrDefault(new Key(hub, member.family(), member.constants()), List.of());
    }

    /** For the member's windows of that length, latest first. They leave no gap, and the first has no end. Earlier windows are not bundled. */
    public List<Period> periodsOf(String hub, BundleMember member, long length) {
        var periods = new ArrayList<Period>();
        long until = Long.MAX_VALUE;
        for (Entry entry : entriesOf(hub, member)) {
            if (entry.bundle.lengths().contains(length) && entry.bundle.from() < until) {
                periods.add(new Period(entry, new Span(entry.bundle.from(), until)));
                until = entry.bundle.from();
            }
        }
        return periods;
    }
}
