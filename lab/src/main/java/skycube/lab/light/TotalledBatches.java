package skycube.lab.light;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.ListedValues;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.SliceAccumulator;
import skycube.lab.traffic.Profile;
import skycube.sql.BundleMember;
import skycube.wire.Bundle;

/** Some batches of traffic, totalled once for each view, for any number of sites and threads to read. */
public final class TotalledBatches {
    private static final int SHARED_SECONDS = 10;

    private final ReelRecords records;
    private final Map<View, Track> tracks = new ConcurrentHashMap<>();

    /** By family, one member that has the constants of all. */
    private final Map<Long, BundleMember> families = new ConcurrentHashMap<>();

    private final Map<Cut, Map<Track, PartialTotals>> cuts = new ConcurrentHashMap<>();

    /**
     * A view's totals for each batch of the reel and, if it has percentiles, the values that they count.
     *
     * @param floodShare how much of a flood it gets
     */
    record Track(View view, PartialTotals[] partials, byte[][] values, double floodShare) {
        /** Hashing its view took a tenth of a light site's time. */
        @Override
        public int hashCode() {
            return System.identityHashCode(partials);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Track track
                    && partials == track.partials
                    && view.equals(track.view)
                    && floodShare == track.floodShare;
        }
    }

    /** Some seconds in a row, as the sites with that order play them. */
    record Cut(BatchSchedule.Order order, long firstSecond, int seconds) {
        long end() {
            return firstSecond + seconds;
        }
    }

    public TotalledBatches(Profile profile, String name, int batchRecords) {
        this(ReelRecords.usual(profile, name, batchRecords));
    }

    public TotalledBatches(ReelRecords records) {
        this.records = records;
    }

    ReelRecords records() {
        return records;
    }

    /** The view must be bound to a place. One that was not prepared takes seconds. */
    Track track(View view) {
        if (!tracks.containsKey(view)) {
            pickedFromFamily(view)
                    .ifPresentOrElse(track -> tracks.putIfAbsent(view, track), () -> prepare(List.of(view)));
        }
        return requireNonNull(tracks.get(view));
    }

    /** Totals one view for each family of those, so that any bundle of them that the hubs make later is ready at once. */
    void prepareBundlesOf(List<View> views) {
        views.stream()
                .flatMap(view -> BundleMember.of(view).stream())
                .collect(Collectors.groupingBy(BundleMember::family))
                .forEach((family, members) -> families.put(
                        family,
                        new BundleMember(
                                members.getFirst().template(),
                                family,
                                members.stream()
                                        .flatMap(member -> member.constants().stream())
                                        .distinct()
                                        .sorted()
                                        .toList())));
        prepare(families.values().stream()
                .map(all -> all.viewOf(all.constants()))
                .toList());
    }

    private Optional<Track> pickedFromFamily(View view) {
        if (!(BundleMember.of(view, Bundle.MAX_CONSTANTS).orElse(null) instanceof BundleMember bundle
                && !view.keys().isEmpty()
                && families.get(bundle.family()) instanceof BundleMember all
                && Set.copyOf(all.constants()).containsAll(bundle.constants()))) {
            return Optional.empty();
        }
        List<byte[]> keys = bundle.constants().stream()
                .map(constant -> ListedValues.keyOf(bundle.column(), constant))
                .toList();
        PartialTotals[] partials = Stream.of(requireNonNull(tracks.get(all.viewOf(all.constants()))).partials)
                .map(whole -> {
                    PartialTotals picked = PartialTotals.empty(view.shape());
                    keys.stream()
                            .mapToInt(whole.groups().keys()::find)
                            .filter(row -> row != NumberedKeySet.ABSENT)
                            .forEach(row -> picked.groups().add(whole.groups(), row));
                    return picked;
                })
                .toArray(PartialTotals[]::new);
        return Optional.of(new Track(view, partials, new byte[partials.length][], 1));
    }

    public void prepare(List<View> views) {
        prepare(views, _ -> 1);
    }

    synchronized void prepare(List<View> views, ToDoubleFunction<View> floodShares) {
        List<Track> fresh = views.stream()
                .distinct()
                .filter(view -> !tracks.containsKey(view))
                .map(view -> new Track(
                        view,
                        new PartialTotals[records.batches()],
                        new byte[records.batches()][],
                        floodShares.applyAsDouble(view)))
                .toList();
        IntStream.range(0, fresh.isEmpty() ? 0 : records.batches()).parallel().forEach(number -> {
            Batch batch = records.batch().apply(number).batch(records.batchRecords(), 0, 1_000);
            List<Optional<SliceAccumulator>> tallies = tally(aggregator(fresh), batch);
            for (int index = 0; index < fresh.size(); index++) {
                Track track = fresh.get(index);
                track.partials[number] = tallies.get(index)
                        .map(SliceAccumulator::partial)
                        .orElseGet(() -> PartialTotals.empty(track.view.shape()));
                tallies.get(index)
                        .filter(_ -> !track.view.distributions().isEmpty())
                        .ifPresent(accumulator ->
                                track.values[number] = accumulator.toChunk().values());
            }
        });
        fresh.forEach(track -> tracks.put(track.view, track));
    }

    /** Those totals, worked out by the first site that needs them. Nobody may change them. */
    PartialTotals shared(Cut cut, Track track, Supplier<PartialTotals> totals) {
        if (!cuts.containsKey(cut)) {
            cuts.keySet().removeIf(old -> Math.abs(cut.end() - old.end()) > SHARED_SECONDS);
        }
        return cuts.computeIfAbsent(cut, _ -> new ConcurrentHashMap<>()).computeIfAbsent(track, _ -> totals.get());
    }

    static Aggregator aggregator(List<Track> tracks) {
        return new Aggregator(tracks.stream().map(Track::view).toList(), Span.SLICE_MILLIS);
    }

    /** By the aggregator's views. */
    static List<Optional<SliceAccumulator>> tally(Aggregator aggregator, Batch batch) {
        aggregator.add(new PositionedBatch(0, 0, batch), Aggregator.ALL_TIME);
        return Arrays.stream(aggregator.drain().getFirst().byView())
                .map(Optional::ofNullable)
                .toList();
    }
}
