package skycube.lab.light;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import skycube.cube.Batch;
import skycube.cube.Booked;
import skycube.cube.Partial;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.SliceTally;
import skycube.lab.traffic.Dice;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Traffic;

/** Some seconds of full-rate traffic, totalled once for each view, for any number of sites and threads to read. */
public final class Reel {
    /** Enough that a minute's draw holds nearly every domain, and that no codec can learn the seconds by heart. */
    private static final int SECONDS = 64;

    private static final int SHARED_SECONDS = 10;

    private final Profile profile;
    private final String name;
    private final int recordsPerSecond;
    private final Map<View, Track> tracks = new ConcurrentHashMap<>();
    private final Map<Cut, Map<Track, Partial>> cuts = new ConcurrentHashMap<>();

    /**
     * A view's totals for each second of the reel and, if it has percentiles, the values that they count.
     *
     * @param floodShare how much of a flood it gets
     */
    record Track(View view, Partial[] partials, byte[][] values, double floodShare) {}

    /** Some seconds in a row, as the sites with that order play them. */
    record Cut(String order, long firstSecond, int seconds) {
        long end() {
            return firstSecond + seconds;
        }
    }

    /** Reels of different names weigh the domains differently, as sites do. */
    public Reel(Profile profile, String name, int recordsPerSecond) {
        this.name = name;
        this.profile = profile;
        this.recordsPerSecond = recordsPerSecond;
    }

    int recordsPerSecond() {
        return recordsPerSecond;
    }

    /** Which of the reel's seconds that order plays in a second since the epoch. */
    static int pick(String order, long second) {
        return Math.floorMod(Dice.roll(order.hashCode(), second), SECONDS);
    }

    /** The view must be bound to a place. One that was not prepared takes seconds. */
    Track track(View view) {
        if (!tracks.containsKey(view)) {
            prepare(List.of(view));
        }
        return requireNonNull(tracks.get(view));
    }

    public void prepare(List<View> views) {
        prepare(views, _ -> 1);
    }

    synchronized void prepare(List<View> views, ToDoubleFunction<View> floodShares) {
        List<Track> fresh = views.stream()
                .distinct()
                .filter(view -> !tracks.containsKey(view))
                .map(view ->
                        new Track(view, new Partial[SECONDS], new byte[SECONDS][], floodShares.applyAsDouble(view)))
                .toList();
        IntStream.range(0, fresh.isEmpty() ? 0 : SECONDS).parallel().forEach(second -> {
            Batch batch = new Traffic(profile, name, second).batch(recordsPerSecond, 0, 1_000);
            List<Optional<SliceTally>> tallies = tally(aggregator(fresh), batch);
            for (int index = 0; index < fresh.size(); index++) {
                Track track = fresh.get(index);
                track.partials[second] =
                        tallies.get(index).map(SliceTally::partial).orElseGet(() -> Partial.empty(track.view.shape()));
                tallies.get(index)
                        .filter(_ -> !track.view.distributions().isEmpty())
                        .ifPresent(
                                tally -> track.values[second] = tally.toChunk().values());
            }
        });
        fresh.forEach(track -> tracks.put(track.view, track));
    }

    /** Those totals, worked out by the first site that needs them. Nobody may change them. */
    Partial shared(Cut cut, Track track, Supplier<Partial> totals) {
        if (!cuts.containsKey(cut)) {
            cuts.keySet().removeIf(old -> Math.abs(cut.end() - old.end()) > SHARED_SECONDS);
        }
        return cuts.computeIfAbsent(cut, _ -> new ConcurrentHashMap<>()).computeIfAbsent(track, _ -> totals.get());
    }

    /** One second of a flood. Its keys must be new at each site and time, so it cannot come from the reel. */
    Batch flood(String site, long second, double share) {
        var traffic = new Traffic(profile.withDomains(1), site, (int) second);
        traffic.flood(1);
        return traffic.batch((int) Math.ceil(share * recordsPerSecond), 0, 1_000);
    }

    static Aggregator aggregator(List<Track> tracks) {
        return new Aggregator(tracks.stream().map(Track::view).toList(), Span.SLICE_MILLIS);
    }

    /** By the aggregator's views. */
    static List<Optional<SliceTally>> tally(Aggregator aggregator, Batch batch) {
        aggregator.add(new Booked(0, 0, batch), Aggregator.ALL_TIME);
        return Arrays.stream(aggregator.drain().getFirst().byView())
                .map(Optional::ofNullable)
                .toList();
    }
}
