package skycube.site.views;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Place;
import skycube.cube.View;
import skycube.cube.aggregate.Projection;

/**
 * The views that standing queries need.
 *
 * @param distinct what is left to compute once they are bound to the site, by rising id
 * @param rolledUp those of them whose slices are worth merging into minutes and hours
 * @param projections by {@link View#id}, for the views that have expressions
 */
record KeptViews(
        Map<View, Kept> byView, List<BoundView> distinct, List<BoundView> rolledUp, Map<Long, Projection> projections) {
    static final KeptViews NONE = new KeptViews(Map.of(), List.of(), List.of(), Map.of());

    record Kept(long id, BoundView bound) {}

    /** Ids are digests, so those of the views that stay are not worked out again. */
    KeptViews replacedBy(Set<View> views, Set<View> withLongWindows, Place place) {
        var next = new HashMap<View, Kept>();
        var bound = new TreeMap<Long, BoundView>();
        var rolled = new TreeMap<Long, BoundView>();
        var projections = new TreeMap<Long, Projection>();
        for (View view : views) {
            Kept known = byView.get(view);
            Kept kept = known != null ? known : new Kept(view.id(), BoundView.of(view, place));
            next.put(view, kept);
            bound.put(kept.bound.id(), kept.bound);
            kept.bound.projection().ifPresent(projection -> projections.put(kept.id, projection));
            if (withLongWindows.contains(view)) {
                rolled.put(kept.bound.id(), kept.bound);
            }
        }
        return new KeptViews(next, List.copyOf(bound.values()), List.copyOf(rolled.values()), projections);
    }

    /** The feeds of those that are ready, by the {@link View#id} that the uplink knows them by. */
    SortedMap<Long, LiveFeed> readyIn(Snapshot snapshot) {
        var ready = new TreeMap<Long, LiveFeed>();
        for (Kept kept : byView.values()) {
            LiveFeed feed = snapshot.feeds().get(kept.bound.id());
            if (feed != null) {
                ready.put(kept.id, feed);
            }
        }
        return ready;
    }
}
