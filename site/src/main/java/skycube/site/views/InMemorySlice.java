package skycube.site.views;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.aggregate.EncodedTotals;

/**
 * What memory holds of a slice that has records and no pane yet.
 *
 * @param catchUps the scans that are still to add layers, for feeds that are ready without them
 * @param isWhole if not, its layers were given up, and its totals must come from the records
 */
record InMemorySlice(List<SliceLayer> layers, List<CatchUp> catchUps, boolean isWhole) {
    static final InMemorySlice EMPTY = new InMemorySlice(List.of(), List.of(), true);
    static final InMemorySlice GIVEN_UP = new InMemorySlice(List.of(), List.of(), false);

    /**
     * @param layers what the scan has found for the generations with those serials, or nothing if the slice was given
     *     up
     */
    record CatchUp(Set<Long> serials, CompletableFuture<Optional<List<SliceLayer>>> layers) {}

    InMemorySlice with(SliceLayer layer) {
        return isWhole
                ? new InMemorySlice(
                        Stream.concat(layers.stream(), Stream.of(layer)).toList(), catchUps, true)
                : this;
    }

    InMemorySlice awaiting(CatchUp catchUp) {
        return new InMemorySlice(
                layers, Stream.concat(catchUps.stream(), Stream.of(catchUp)).toList(), isWhole);
    }

    InMemorySlice without(CatchUp catchUp) {
        return new InMemorySlice(
                layers,
                catchUps.stream()
                        .filter(other -> other.layers != catchUp.layers)
                        .toList(),
                isWhole);
    }

    Optional<CatchUp> catchUpOf(LiveViewGeneration generation) {
        return catchUps.stream()
                .filter(catchUp -> catchUp.serials.contains(generation.serial()))
                .findFirst();
    }

    /** Supplies the generation's chunks, if memory has all of them. The supplier may have to encode them. */
    Optional<Supplier<List<EncodedTotals>>> chunks(LiveViewGeneration generation) {
        Optional<List<SliceLayer>> caughtUp = catchUpOf(generation)
                .map(catchUp -> catchUp.layers.getNow(Optional.empty()))
                .orElse(Optional.of(List.of()));
        return caughtUp.filter(_ -> isWhole)
                .map(more -> () -> Stream.concat(layers.stream(), more.stream())
                        .flatMap(layer -> layer.chunk(generation).stream())
                        .toList());
    }

    long codedBytes() {
        return layers.stream().mapToLong(SliceLayer::codedBytes).sum();
    }
}
