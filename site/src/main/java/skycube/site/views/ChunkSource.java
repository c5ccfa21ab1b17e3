package skycube.site.views;

import java.util.function.Consumer;
import java.util.function.Function;
import skycube.cube.aggregate.EncodedTotals;

/** Where one view's chunks for a stretch of time come from. */
interface ChunkSource {
    /** @throws LostPaneException if a pane turns out to be bad; some chunks may have been handed over by then */
    void read(ChunkPartSelector part, Consumer<EncodedTotals> reader);

    /**
     * Hands over the bounds of each chunk, and fails as {@link #read} does.
     *
     * @param survey it finds those of a chunk that has none stored
     */
    default void readBounds(
            Function<EncodedTotals, EncodedTotals.Bounds> survey, Consumer<EncodedTotals.Bounds> reader) {
        read(ChunkPartSelector.TOTALS, chunk -> reader.accept(survey.apply(chunk)));
    }

    /** How much of a pane is still to be read for the totals. It is 0 if they lie elsewhere. */
    default long storedBytes() {
        return 0;
    }
}
