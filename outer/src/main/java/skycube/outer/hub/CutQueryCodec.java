package skycube.outer.hub;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.QueryCutter;
import skycube.wire.FormatVersions;
import skycube.wire.StoredQueryDecomposition;

/**
 * Turns a {@link CutQuery} into what the catalog stores with a standing query, and back. The description is a JSON object with the
 * record's members and a {@code version}. Hubs of every release ignore members that they do not know, so a version may only add some.
 * {@code CutQueryCodecTest} holds a description of each version, and fails if a member is renamed.
 */
final class CutQueryCodec {
    /** Release 0.2 wrote no version, and no {@code sureColumn}. */
    static final int VERSION_OF_RELEASE_0_2 = 1;

    /** Release 0.3 wrote no version either. */
    static final int VERSION_OF_RELEASE_0_3 = 2;

    static final int VERSION = 3;

    /** The member with the newest folder format of the release that made the cut. Each release raises that, and those before 0.5 wrote none. */
    private static final String RELEASE = "release";

    /** The member that has a derived query's {@link DerivedCut}. */
    private static final String DERIVED = "derived";

    /** The member that has a shared query's {@link CompiledQuery#sharedColumns}. */
    private static final String SHARED_COLUMNS = "sharedColumns";

    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private CutQueryCodec() {}

    /** @param uploads one for each of the cut's tables */
    static StoredQueryDecomposition store(CutQuery cut, List<Long> uploads) {
        return new StoredQueryDecomposition(
                cut.parts(), cut.hasOuter(), descriptionOf(cut).toString(), uploads);
    }

    static StoredQueryDecomposition store(QueryCutter.Derived query, List<Long> uploads) {
        String description = descriptionOf(query.cut())
                .set(DERIVED, JSON.valueToTree(query.sources()))
                .toString();
        return new StoredQueryDecomposition(
                List.of(),
                true,
                description,
                uploads,
                query.sources().sources().stream().map(DerivedCut.Source::query).toList());
    }

    static StoredQueryDecomposition withSharedColumns(
            StoredQueryDecomposition stored, SortedMap<String, Integer> places) {
        String description = read(stored, ObjectNode.class)
                .set(SHARED_COLUMNS, JSON.valueToTree(places))
                .toString();
        return new StoredQueryDecomposition(stored.parts(), stored.hasOuterSql(), description, stored.lookups());
    }

    static Optional<Map<String, Integer>> loadSharedColumns(StoredQueryDecomposition stored) {
        return Optional.ofNullable(read(stored, JsonNode.class).get(SHARED_COLUMNS))
                .map(places -> JSON.convertValue(places, new TypeReference<>() {}));
    }

    private static ObjectNode descriptionOf(CutQuery cut) {
        return JSON.<ObjectNode>valueToTree(cut)
                .put("version", VERSION)
                .put(RELEASE, FormatVersions.FOLDER.newest())
                .without(List.of("parts", "warnings"));
    }

    /** It is empty for a query over the records. */
    static Optional<DerivedCut> loadDerived(StoredQueryDecomposition stored) {
        return stored.sources().isEmpty()
                ? Optional.empty()
                : Optional.of(JSON.convertValue(read(stored, JsonNode.class).get(DERIVED), DerivedCut.class));
    }

    /** A later release's cut is not, so hubs of two releases never undo each other's. */
    static boolean isOfEarlierRelease(StoredQueryDecomposition stored) {
        return read(stored, JsonNode.class).path(RELEASE).asInt() < FormatVersions.FOLDER.newest();
    }

    static int versionOf(StoredQueryDecomposition stored) {
        JsonNode description = read(stored, JsonNode.class);
        boolean hasSureColumn = description.path("membership").has("sureColumn");
        return description.path("version").asInt(hasSureColumn ? VERSION_OF_RELEASE_0_3 : VERSION_OF_RELEASE_0_2);
    }

    static CutQuery load(StoredQueryDecomposition stored) {
        CutQuery cut = read(stored, CutQuery.class);
        return new CutQuery(
                stored.parts(),
                cut.outer(),
                cut.boundedOuter(),
                cut.merges(),
                cut.columns(),
                cut.membership(),
                cut.tables(),
                List.of());
    }

    private static <T> T read(StoredQueryDecomposition stored, Class<T> type) {
        try {
            return JSON.readValue(stored.description(), type);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("a hub has signed a cut that this one cannot read", e);
        }
    }
}
