package skycube.site.views;

import java.util.function.Consumer;
import skycube.cube.aggregate.EncodedTotals;

/** Where one view's chunks for a stretch of time come from. */
interface ChunkSource {
    /** @throws LostPaneException if a pane turns out to be bad; some chunks may have been handed over by then */
    void read(ChunkPartSelector part, Consumer<EncodedTotals> reader);
}
