package skycube.outer.hub;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import skycube.outer.cut.CutQuery;
import skycube.wire.StoredQueryDecomposition;

/** Turns a {@link CutQuery} into what the catalog stores with a standing query, and back. */
final class CutQueryCodec {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private CutQueryCodec() {}

    /** @param uploads one for each of the cut's tables */
    static StoredQueryDecomposition store(CutQuery cut, List<Long> uploads) {
        String description = JSON.<ObjectNode>valueToTree(cut)
                .without(List.of("parts", "warnings"))
                .toString();
        return new StoredQueryDecomposition(cut.parts(), cut.hasOuter(), description, uploads);
    }

    /** Whether release 0.2 has made it, which wrote no such member. */
    static boolean isOfLastRelease(StoredQueryDecomposition stored) {
        return !stored.description().contains("\"sureColumn\":");
    }

    static CutQuery load(StoredQueryDecomposition stored) {
        try {
            CutQuery cut = JSON.readValue(stored.description(), CutQuery.class);
            return new CutQuery(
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
