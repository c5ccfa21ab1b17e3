package skycube.outer.hub;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import skycube.outer.cut.Cut;
import skycube.wire.StoredCut;

/** Turns a {@link Cut} into what the catalog stores with a standing query, and back. */
final class StoredCuts {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private StoredCuts() {}

    /** @param uploads one for each of the cut's tables */
    static StoredCut store(Cut cut, List<Long> uploads) {
        String description = JSON.<ObjectNode>valueToTree(cut)
                .without(List.of("parts", "warnings"))
                .toString();
        return new StoredCut(cut.parts(), cut.hasOuter(), description, uploads);
    }

    static Cut load(StoredCut stored) {
        try {
            Cut cut = JSON.readValue(stored.description(), Cut.class);
            return new Cut(
                    stored.parts(),
                    cut.outer(),
                    cut.boundedOuter(),
                    cut.merges(),
                    cut.columns(),
                    cut.membership(),
                    cut.tables(),
                    List.of());
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("a hub has signed a cut that this one cannot read", e);
        }
    }
}
