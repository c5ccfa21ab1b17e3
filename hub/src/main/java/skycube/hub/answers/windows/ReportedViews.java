package skycube.hub.answers.windows;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.hub.model.BundleIndex;
import skycube.sql.BundleMember;
import skycube.sql.Plan;
import skycube.wire.Fleet;
import skycube.wire.RegionPeriod;

/** Says under which view the sites report each window of one plan: its own, which can have an id for each {@link RegionPeriod}, or a bundle's. */
public final class ReportedViews {
    /** @param share the part of the bundle's cost that falls to this member */
    private record InBundle(BundleIndex.Entry entry, long view, double share) {}

    private final Plan plan;
    private final long ownId;
    private final ViewShape shape;
    private final Optional<BundleMember> member;

    /** By the start of each period that matters to the plan. */
    private NavigableMap<Long, Long> ownIds;

    /** This hub's bundles that have it, newest first. */
    private List<InBundle> bundles = List.of();

    /** That of its bundles or of its exact values, once any thread has asked for it. */
    private volatile @Nullable ViewShape otherShape;

    /** @param mayBeBundled false if the sites report it by panes */
    ReportedViews(Plan plan, boolean mayBeBundled, Fleet fleet) {
        this.plan = plan;
        ownId = plan.view().id();
        shape = plan.view().shape();
        member = mayBeBundled ? BundleMember.of(plan.view()) : Optional.empty();
        ownIds = ownIdsUnder(fleet);
    }

    /** Returns whether an id has changed. */
    boolean onFleet(Fleet fleet) {
        NavigableMap<Long, Long> before = ownIds;
        ownIds = ownIdsUnder(fleet);
        return !ownIds.equals(before);
    }

    private NavigableMap<Long, Long> ownIdsUnder(Fleet fleet) {
        var ids = new TreeMap<>(Map.of(Long.MIN_VALUE, ownId));
        if (plan.usesRegion()) {
            RegionPeriod.allOf(fleet).forEach(period -> ids.put(period.from(), period.idOf(plan.view())));
        }
        return ids;
    }

    /** Present if it can be in a bundle. */
    public Optional<BundleMember> member() {
        return member;
    }

    List<BundleIndex.Entry> bundles() {
        return bundles.stream().map(InBundle::entry).toList();
    }

    void setBundles(List<BundleIndex.Entry> newestFirst) {
        bundles = newestFirst.stream()
                .map(entry ->
                        new InBundle(entry, entry.viewFor(member.orElseThrow()).id(), shareOf(entry)))
                .toList();
    }

    private double shareOf(BundleIndex.Entry entry) {
        return (double) member.orElseThrow().constants().size()
                / entry.bundle().members().stream().mapToInt(List::size).sum();
    }

    /** The id of the view as the plan has it. */
    long ownId() {
        return ownId;
    }

    /** The id under which sites report that window if it is in no bundle. */
    public long ownIdOf(Span window) {
        return ownIds.floorEntry(window.start()).getValue();
    }

    long idOf(Span window) {
        for (InBundle bundle : bundles) {
            if (bundle.entry.has(window)) {
                return bundle.view;
            }
        }
        return ownIdOf(window);
    }

    /** That of its newest bundle, or else its own. */
    long newestId() {
        return bundles.isEmpty() ? ownId : bundles.getFirst().view;
    }

    /** The view's own id, and each under which sites report it or its exact values. */
    Set<Long> ids() {
        return shares().keySet();
    }

    /** By each of the {@link #ids}, the part of its cost that falls to this plan's view. */
    Map<Long, Double> shares() {
        var shares = new TreeMap<Long, Double>();
        bundles.forEach(bundle -> shares.put(bundle.view, bundle.share));
        var ids = new TreeSet<>(ownIds.values());
        ids.add(ownId);
        if (!plan.percentiles().isEmpty()) {
            ownIds.values().forEach(view -> ids.add(ExactPercentileView.idOf(view)));
        }
        ids.forEach(id -> shares.put(id, 1.0));
        return shares;
    }

    /** @param view one of its {@link #ids} */
    public ViewShape shapeOf(long view) {
        if (view == ownId || ownIds.containsValue(view)) {
            return shape;
        }
        ViewShape other = otherShape instanceof ViewShape known
                ? known
                : member.map(BundleMember::template)
                        .orElseGet(() -> ExactPercentileView.viewOf(plan.view()))
                        .shape();
        otherShape = other;
        return other;
    }
}
