package skycube.lab.light;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import skycube.cube.Batch;
import skycube.cube.PartialTotals;
import skycube.cube.aggregate.SliceAccumulator;
import skycube.lab.light.TotalledBatches.Track;

/**
 * Totals one light site's flood, a second at a time. A real site loads a window from its panes, at a cost that follows the view's
 * groups. To match that, this keeps the small totals of each cut, and makes a second's records again only for a view with many groups.
 * Any thread may read, and only the site's own may cut.
 */
final class FloodTotals {
    private static final int MOST_KEPT_GROUPS = 16;
    private static final long KEPT_SECONDS = 600;

    /**
     * @param tracks those that were cut
     * @param found those of them that had records, with their totals if they were small
     */
    private record Second(Set<Track> tracks, Map<Track, Optional<PartialTotals>> found) {}

    private final BatchSchedule playlist;
    private final NavigableMap<Long, Second> bySecond = new ConcurrentSkipListMap<>();

    FloodTotals(BatchSchedule playlist) {
        this.playlist = playlist;
    }

    /** Gives each of those tracks that has records in that second's flood their totals, which nobody may change. */
    void cut(long second, List<Track> tracks, BiConsumer<Track, PartialTotals> reader) {
        if (playlist.floodRecords(second, 1) == 0) {
            return;
        }
        var found = new HashMap<Track, Optional<PartialTotals>>();
        tally(second, tracks, (track, accumulator) -> {
            PartialTotals totals = accumulator.partial();
            found.put(track, Optional.of(totals).filter(_ -> totals.size() <= MOST_KEPT_GROUPS));
            reader.accept(track, totals);
        });
        Set<Track> last =
                bySecond.isEmpty() ? Set.of() : bySecond.lastEntry().getValue().tracks();
        boolean areSame = last.size() == tracks.size() && last.containsAll(tracks);
        bySecond.put(second, new Second(areSame ? last : Set.copyOf(tracks), found));
        bySecond.headMap(second - KEPT_SECONDS).clear();
    }

    /** As {@link #cut}, but from what the cut of that second has kept, where it can. */
    void read(long second, List<Track> tracks, BiConsumer<Track, PartialTotals> reader) {
        for (Track track : tracks) {
            if (bySecond.get(second) instanceof Second kept
                    && kept.found.getOrDefault(track, Optional.empty()).orElse(null) instanceof PartialTotals small) {
                reader.accept(track, small);
            } else {
                tallyAgain(second, track, (_, accumulator) -> reader.accept(track, accumulator.partial()));
            }
        }
    }

    /** Makes that second's records again, unless its cut has shown that the track has none of them. */
    void tallyAgain(long second, Track track, BiConsumer<Track, SliceAccumulator> reader) {
        if (!(bySecond.get(second) instanceof Second kept
                && kept.tracks.contains(track)
                && !kept.found.containsKey(track))) {
            tally(second, List.of(track), reader);
        }
    }

    private void tally(long second, List<Track> tracks, BiConsumer<Track, SliceAccumulator> reader) {
        tracks.stream().collect(Collectors.groupingBy(Track::floodShare)).forEach((share, alike) -> {
            int records = playlist.floodRecords(second, share);
            if (records > 0) {
                Batch flood = playlist.flood(second).batch(records, 0, 1_000);
                List<Optional<SliceAccumulator>> tallies =
                        TotalledBatches.tally(TotalledBatches.aggregator(alike), flood);
                for (int index = 0; index < alike.size(); index++) {
                    Track track = alike.get(index);
                    tallies.get(index).ifPresent(accumulator -> reader.accept(track, accumulator));
                }
            }
        });
    }
}
