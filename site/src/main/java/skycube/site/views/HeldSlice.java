package skycube.site.views;

import java.util.List;
import java.util.stream.Stream;
import skycube.cube.aggregate.Chunk;

/**
 * What memory holds of a slice that has records and no pane yet.
 *
 * @param isWhole if not, its layers were given up, and its totals must come from the records
 */
record HeldSlice(List<Layer> layers, boolean isWhole) {
    static final HeldSlice EMPTY = new HeldSlice(List.of(), true);
    static final HeldSlice GIVEN_UP = new HeldSlice(List.of(), false);

    HeldSlice with(Layer layer) {
        return isWhole
                ? new HeldSlice(Stream.concat(layers.stream(), Stream.of(layer)).toList(), true)
                : this;
    }

    List<Chunk> chunks(LiveFeed feed) {
        return layers.stream().flatMap(layer -> layer.chunk(feed).stream()).toList();
    }

    long codedBytes() {
        return layers.stream().mapToLong(Layer::codedBytes).sum();
    }
}
