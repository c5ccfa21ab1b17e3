package skycube.lab.light;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import skycube.cube.PartialTotals;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.cube.aggregate.SpanValues;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.lab.audit.PlayedBatch;
import skycube.lab.load.Receipt;
import skycube.lab.load.SiteRecordSource;
import skycube.site.Cube;

/**
 * A cube that plays a {@link BatchSchedule}. Its imagined log has one batch a second: position {@code p} is saved at second
 * {@code p} since the epoch, and holds the second before. A flood comes on top of the usual traffic.
 */
public final class PlaybackCube implements Cube, SiteRecordSource {
    private static final long LATENESS_MILLIS = 2_000;

    private final TotalledBatches reel;
    private final SiteLocation place;
    private final BatchSchedule playlist;
    private final FloodTotals flood;
    private final Executor loader;
    private final LongSupplier clockMillis;
    private final Map<View, Kept> kept = new HashMap<>();
    private volatile Span traffic = new Span(0, 0);
    private Span hold = new Span(0, 0);
    /** Twins read it from their own threads. */
    private volatile long position;

    private boolean isCutting;

    private record Kept(long id, TotalledBatches.Track track) {}

    public PlaybackCube(BatchSchedule playlist, Executor loader, LongSupplier clockMillis) {
        this.playlist = playlist;
        flood = new FloodTotals(playlist);
        reel = playlist.reel();
        place = playlist.place();
        this.loader = loader;
        this.clockMillis = clockMillis;
        position = currentPosition();
    }

    /** Gives the site records in that span, which must lie ahead, and returns the receipts that they will earn. */
    public List<Receipt> play(Span span) {
        traffic = span;
        return seconds(span, Long.MAX_VALUE)
                .mapToObj(second -> {
                    long end = 1000 * (second + 1);
                    return new Receipt(second + 1, end - 1000, end, end, end, 0, playlist.recordsPerSecond(), 0);
                })
                .toList();
    }

    @Override
    public void flood(double share) {
        floodFrom(currentPosition() + 1, share);
    }

    public void floodFrom(long second, double share) {
        playlist.floodFrom(second, share);
    }

    /** It seals nothing in that time, and then all that is due. Call it before the first cut. */
    public void holdSeal(Span during) {
        hold = during;
    }

    /** What a span holds as of any position, to check an answer with. */
    public PartialTotals totals(View view, Span span, long through) {
        return total(List.of(track(view)), seconds(span, through).toArray(), false)
                .getFirst();
    }

    /** Adds each batch that it plays, floods included, to those of other cubes. The key tells equal batches. */
    public void addPlayedBatches(Map<Object, PlayedBatch> batches) {
        ReelRecords records = reel.records();
        seconds(traffic, Long.MAX_VALUE).forEach(second -> {
            var play = new PlayedBatch.Play(place, second + 1, 1000 * second);
            playlist.batches(second)
                    .forEach(batch -> batches.computeIfAbsent(
                                    List.of(reel, batch),
                                    _ -> new PlayedBatch(
                                            () -> records.batch().apply(batch),
                                            records.batchRecords(),
                                            0,
                                            new ArrayList<>()))
                            .plays()
                            .add(play));
            if (playlist.floodRecords(second, 1) > 0) {
                batches.put(
                        play,
                        new PlayedBatch(
                                () -> playlist.flood(second), playlist.floodRecords(second, 1), 1, List.of(play)));
            }
        });
    }

    @Override
    public long savedRecords() {
        return seconds(traffic, currentPosition()).count() * playlist.recordsPerSecond();
    }

    @Override
    public long savedBytes() {
        return 0;
    }

    @Override
    public void keep(Set<View> views) {
        kept.keySet().retainAll(views);
        views.forEach(view -> kept.computeIfAbsent(view, _ -> new Kept(view.id(), track(view))));
    }

    @Override
    public long logPosition() {
        return currentPosition();
    }

    @Override
    public Cut cut() {
        long before = position;
        position = Math.max(before, currentPosition());
        List<TotalledBatches.Track> tracks =
                kept.values().stream().map(Kept::track).distinct().toList();
        var byTrack = new HashMap<TotalledBatches.Track, SortedMap<Long, PartialTotals>>();
        tracks.forEach(track -> byTrack.put(track, new TreeMap<>()));
        for (long slice = Span.sliceOf(1000 * before);
                isCutting && slice < 1000 * position;
                slice += Span.SLICE_MILLIS) {
            long[] seconds = seconds(new Span(slice, slice + Span.SLICE_MILLIS), position)
                    .filter(second -> second >= before)
                    .toArray();
            List<PartialTotals> totals = seconds.length == 0 ? List.of() : sharedTotals(tracks, seconds, true);
            for (int index = 0; index < totals.size(); index++) {
                if (totals.get(index).size() > 0) {
                    requireNonNull(byTrack.get(tracks.get(index))).put(slice, totals.get(index));
                }
            }
        }
        isCutting = true;
        var increments = new TreeMap<Long, SortedMap<Long, PartialTotals>>();
        kept.values().forEach(view -> increments.put(view.id(), byTrack.get(view.track())));
        return new Cut(position, sealedBefore(), increments);
    }

    @Override
    public void stopCutting() {
        isCutting = false;
    }

    @Override
    public CompletableFuture<PartialTotals> load(View view, Span span) {
        long[] seconds = seconds(span, position).toArray();
        return CompletableFuture.supplyAsync(
                () -> {
                    PartialTotals own = PartialTotals.empty(view.shape());
                    if (seconds.length > 0) {
                        own.addAll(sharedTotals(List.of(track(view)), seconds, false)
                                .getFirst());
                    }
                    return own;
                },
                loader);
    }

    @Override
    public <T> CompletableFuture<T> withValues(View view, Span span, Function<SpanValues, T> work) {
        long[] seconds = seconds(span, position).toArray();
        var values = new SpanValues() {
            @Override
            public <R> R gather(Supplier<R> empty, BiConsumer<R, byte[]> add) {
                R gathered = empty.get();
                readValues(view, seconds, chunk -> add.accept(gathered, chunk));
                return gathered;
            }
        };
        return CompletableFuture.supplyAsync(() -> work.apply(values), loader);
    }

    @Override
    public CompletableFuture<PartialTotals> loadValues(View view, Span span) {
        long[] seconds = seconds(span, position).toArray();
        return load(view, span).thenApply(totals -> {
            var values = new ExactPercentileView(view, totals);
            readValues(view, seconds, values::add);
            return values.cells();
        });
    }

    private void readValues(View view, long[] seconds, Consumer<byte[]> reader) {
        TotalledBatches.Track track = track(view);
        for (long second : seconds) {
            playlist.batches(second)
                    .mapToObj(batch -> track.values()[batch])
                    .filter(Objects::nonNull)
                    .forEach(reader);
            flood.tallyAgain(
                    second, track, (_, tally) -> reader.accept(tally.toChunk().values()));
        }
    }

    @Override
    public long[] openSlices() {
        return seconds(new Span(sealedBefore(), traffic.end()), position)
                .map(second -> Span.sliceOf(1000 * second))
                .distinct()
                .toArray();
    }

    @Override
    public long sealPosition(long millis) {
        long due = millis + LATENESS_MILLIS;
        return (hold.contains(due - 1) ? hold.end() : due) / 1000;
    }

    @Override
    public long late(Span span) {
        return 0;
    }

    private List<PartialTotals> sharedTotals(List<TotalledBatches.Track> tracks, long[] seconds, boolean isCut) {
        if (Arrays.stream(seconds).anyMatch(second -> playlist.floodRecords(second, 1) > 0)) {
            return total(tracks, seconds, isCut);
        }
        var cut = new TotalledBatches.Cut(playlist.order(), seconds[0], seconds.length);
        return tracks.stream()
                .map(track -> reel.shared(
                        cut, track, () -> total(List.of(track), seconds, false).getFirst()))
                .toList();
    }

    private List<PartialTotals> total(List<TotalledBatches.Track> tracks, long[] seconds, boolean isCut) {
        var totals = new LinkedHashMap<TotalledBatches.Track, PartialTotals>();
        tracks.forEach(
                track -> totals.put(track, PartialTotals.empty(track.view().shape())));
        BiConsumer<TotalledBatches.Track, PartialTotals> adder =
                (track, part) -> requireNonNull(totals.get(track)).addAll(part);
        for (long second : seconds) {
            playlist.batches(second)
                    .forEach(batch -> totals.forEach((track, total) -> total.addAll(track.partials()[batch])));
            if (isCut) {
                flood.cut(second, tracks, adder);
            } else {
                flood.read(second, tracks, adder);
            }
        }
        return List.copyOf(totals.values());
    }

    /** Those of the span that have records as of a position. */
    private LongStream seconds(Span span, long through) {
        return LongStream.range(
                Math.max(span.start(), traffic.start()) / 1000,
                Math.min(Math.min(span.end(), traffic.end()) / 1000, through));
    }

    private TotalledBatches.Track track(View view) {
        return reel.track(ViewLocationSpecializer.bind(view, place));
    }

    long sealedBefore() {
        return Span.sliceOf((hold.contains(1000 * position) ? hold.start() : 1000 * position) - LATENESS_MILLIS);
    }

    private long currentPosition() {
        return clockMillis.getAsLong() / 1000;
    }
}
