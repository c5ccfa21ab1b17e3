package skycube.site.views;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.aggregate.ComputedColumnProjection;

/**
 * The views that standing queries need.
 *
 * @param distinct what is left to compute once they are bound to the site, by rising id
 * @param rolledUp those of them whose slices are worth merging into minutes and hours
 * @param projections by {@link View#id}, for the views that have expressions
 */
record StandingQueryViews(
        Map<View, Kept> byView,
        List<SiteSpecializedView> distinct,
        List<SiteSpecializedView> rolledUp,
        Map<Long, ComputedColumnProjection> projections) {
    static final StandingQueryViews NONE = new StandingQueryViews(Map.of(), List.of(), List.of(), Map.of());

    record Kept(long id, SiteSpecializedView bound) {}

    /** Ids are digests, so those of the views that stay are not worked out again. */
    StandingQueryViews replacedBy(Set<View> views, Set<View> withLongWindows, SiteLocation place) {
        var next = new HashMap<View, Kept>();
        var bound = new TreeMap<Long, SiteSpecializedView>();
        var rolled = new TreeMap<Long, SiteSpecializedView>();
        var projections = new TreeMap<Long, ComputedColumnProjection>();
        for (View view : views) {
            Kept known = byView.get(view);
            Kept kept = known != null ? known : new Kept(view.id(), SiteSpecializedView.of(view, place));
            next.put(view, kept);
            bound.put(kept.bound.id(), kept.bound);
            kept.bound.projection().ifPresent(projection -> projections.put(kept.id, projection));
            if (withLongWindows.contains(view)) {
                rolled.put(kept.bound.id(), kept.bound);
            }
        }
        return new StandingQueryViews(next, List.copyOf(bound.values()), List.copyOf(rolled.values()), projections);
    }

    /** The generations of the views that are ready, by the {@link View#id} that the uplink knows them by. */
    SortedMap<Long, LiveViewGeneration> readyIn(LiveTotalsSnapshot snapshot) {
        var ready = new TreeMap<Long, LiveViewGeneration>();
        for (Kept kept : byView.values()) {
            LiveViewGeneration generation = snapshot.generations().get(kept.bound.id());
            if (generation != null) {
                ready.put(kept.id, generation);
            }
        }
        return ready;
    }
}
