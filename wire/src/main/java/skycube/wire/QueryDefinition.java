package skycube.wire;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.cube.WindowSeries;

/**
 * A standing query as an operator gave it. It never changes, except that it can be deleted once and that a replacement passes
 * through its stages, so copies of the catalog merge without a vote.
 *
 * @param id from the hub that took it, which counts up from a random number each time that it starts
 * @param windows they start at its {@code from}
 * @param bounded whether small groups may wait for the window's end
 * @param name in a tombstone, the name under which it was deleted, which may be {@code NAME~ID}
 * @param createdAt of two definitions that had one name at the same time, the older keeps it
 * @param priorDeletions how many queries its hub knew to have been deleted under its name, when it was created
 * @param deletedAt {@link #NEVER} unless this is a tombstone
 * @param alert present if each row of its answers is an alert
 * @param cut present if its text is beyond the sites' dialect
 * @param lookupPiece present if this is no query, but an entry that carries a piece of a lookup
 * @param bundle present if this is no query, but an entry that carries a bundle
 * @param mayUsePanes whether sites may report each slide once, in place of every window that has it. Earlier releases never set it
 * @param replacement present unless it is its query's first definition
 */
public record QueryDefinition(
        long id,
        String name,
        String sql,
        WindowSeries windows,
        long refreshMillis,
        boolean bounded,
        String owner,
        long createdAt,
        long priorDeletions,
        long deletedAt,
        Optional<AlertRule> alert,
        Optional<StoredQueryDecomposition> cut,
        Optional<LookupPiece> lookupPiece,
        boolean mayUsePanes,
        QueryOptions options,
        Optional<Bundle> bundle,
        Optional<Replacement> replacement)
        implements Catalog.Entry {

    public static final long NEVER = Long.MAX_VALUE;

    /** The most windows of one query that may be open at once. */
    public static final long MAX_SLIDES = 60;

    /** The longest window of a standing query. */
    public static final long MAX_WINDOW_MILLIS = 86_400_000;

    /** The latest time and the longest duration. Sums of a few of them cannot overflow. */
    public static final long MAX_MILLIS = 1L << 60;

    /** The versions of one definition. The first wins: any tombstone over the live one, the earliest tombstone, and the latest stage. */
    static final Comparator<QueryDefinition> PRECEDENCE = Comparator.comparingLong(QueryDefinition::deletedAt)
            .thenComparing(QueryDefinition::name)
            .thenComparingInt(one -> -one.stageNumber());

    /**
     * The name of every one-time question, or <em>look back</em>: a query with one window, which lives only while
     * someone waits for its answer.
     */
    public static final String LOOK_BACK = "~look-back";

    /** The name of every entry that carries a piece of a lookup. */
    private static final String LOOKUP = "~lookup";

    /** The name of every entry that carries a bundle. */
    private static final String BUNDLE = "~bundle";

    public QueryDefinition(
            long id,
            String name,
            String sql,
            WindowSeries windows,
            long refreshMillis,
            boolean bounded,
            String owner,
            long createdAt,
            long priorDeletions,
            long deletedAt,
            Optional<AlertRule> alert,
            Optional<StoredQueryDecomposition> cut,
            Optional<LookupPiece> lookupPiece) {
        this(
                id,
                name,
                sql,
                windows,
                refreshMillis,
                bounded,
                owner,
                createdAt,
                priorDeletions,
                deletedAt,
                alert,
                cut,
                lookupPiece,
                false,
                QueryOptions.NONE,
                Optional.empty(),
                Optional.empty());
    }

    /** A query in the sites' dialect. */
    public QueryDefinition(
            long id,
            String name,
            String sql,
            WindowSeries windows,
            long refreshMillis,
            boolean bounded,
            String owner,
            long createdAt,
            long priorDeletions,
            long deletedAt,
            Optional<AlertRule> alert) {
        this(
                id,
                name,
                sql,
                windows,
                refreshMillis,
                bounded,
                owner,
                createdAt,
                priorDeletions,
                deletedAt,
                alert,
                Optional.empty(),
                Optional.empty());
    }

    /** A live definition, or the tombstone of one that was deleted as soon as it was made. */
    public QueryDefinition(
            long id,
            String name,
            String sql,
            WindowSeries windows,
            long refreshMillis,
            boolean bounded,
            String owner,
            long createdAt,
            boolean deleted) {
        this(
                id,
                name,
                sql,
                windows,
                refreshMillis,
                bounded,
                owner,
                createdAt,
                0,
                deleted ? createdAt : NEVER,
                Optional.empty());
    }

    /** The entry that carries that piece. Its windows mean nothing. */
    public static QueryDefinition of(LookupPiece piece, String owner, long createdAt) {
        return new QueryDefinition(
                piece.upload() + piece.index(),
                LOOKUP,
                "",
                WindowSeries.once(new Span(0, Span.SLICE_MILLIS)),
                Span.SLICE_MILLIS,
                false,
                owner,
                createdAt,
                0,
                NEVER,
                Optional.empty(),
                Optional.empty(),
                Optional.of(piece));
    }

    /** The entry that carries that bundle. Its windows mean nothing. */
    public static QueryDefinition of(Bundle bundle, long id, long createdAt) {
        return new QueryDefinition(
                id,
                BUNDLE,
                "",
                WindowSeries.once(new Span(0, Span.SLICE_MILLIS)),
                Span.SLICE_MILLIS,
                false,
                "",
                createdAt,
                0,
                NEVER,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                false,
                QueryOptions.NONE,
                Optional.of(bundle),
                Optional.empty());
    }

    /**
     * The queries in the sites' dialect that sites and hubs total for it. The first has its id, and the others have ids that follow
     * from that. They are in no catalog.
     */
    public List<QueryDefinition> parts() {
        if (cut.isEmpty()) {
            return lookupPiece.isPresent() || bundle.isPresent() ? List.of() : List.of(this);
        }
        List<String> texts = cut.get().parts();
        return IntStream.range(0, texts.size())
                .mapToObj(part -> new QueryDefinition(
                        part == 0 ? id : Digest.of(idText() + "/" + part),
                        name,
                        texts.get(part),
                        windows,
                        refreshMillis,
                        bounded,
                        owner,
                        createdAt,
                        priorDeletions,
                        deletedAt,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        mayUsePanes,
                        options,
                        Optional.empty(),
                        replacement))
                .toList();
    }

    /** Whether its answers are more than those of its only part. */
    public boolean hasOuterSql() {
        return cut.filter(StoredQueryDecomposition::hasOuterSql).isPresent();
    }

    /** The id by which clients know its query, whichever definition that has. */
    public long queryId() {
        return replacement.map(Replacement::queryId).orElse(id);
    }

    public boolean isAt(Replacement.Stage stage) {
        return replacement.filter(one -> one.stage() == stage).isPresent();
    }

    /** The same replacement at that stage. */
    public QueryDefinition at(Replacement.Stage stage) {
        return new QueryDefinition(
                id,
                name,
                sql,
                windows,
                refreshMillis,
                bounded,
                owner,
                createdAt,
                priorDeletions,
                deletedAt,
                alert,
                cut,
                lookupPiece,
                mayUsePanes,
                options,
                bundle,
                Optional.of(replacement.orElseThrow().at(stage)));
    }

    int stageNumber() {
        return replacement.map(one -> 1 + one.stage().ordinal()).orElse(0);
    }

    /** The ids of the queries whose answers it reads in the place of records. It then has no {@link #parts}. */
    public List<Long> sources() {
        return cut.map(StoredQueryDecomposition::sources).orElse(List.of());
    }

    /** Whether it reads the answers of other queries. */
    public boolean isDerived() {
        return !sources().isEmpty();
    }

    public boolean deleted() {
        return deletedAt != NEVER;
    }

    public boolean isLookBack() {
        return name.equals(LOOK_BACK);
    }

    public QueryDefinition tombstone(String deletedAs, long time) {
        return new QueryDefinition(
                id,
                deletedAs,
                "",
                windows,
                refreshMillis,
                bounded,
                owner,
                createdAt,
                priorDeletions,
                time,
                Optional.empty());
    }

    public String idText() {
        return HexFormat.of().toHexDigits(id);
    }

    public String queryIdText() {
        return HexFormat.of().toHexDigits(queryId());
    }

    @Override
    public void write(ByteWriter out) {
        QueryDefinitionFormat.write(this, out);
    }

    boolean hasUsableTimes() {
        return refreshMillis > 0
                && refreshMillis <= MAX_MILLIS
                && windows.length() > 0
                && windows.length() <= MAX_MILLIS
                && (isLookBack() || windows.length() / windows.slide() <= MAX_SLIDES)
                && -MAX_MILLIS <= windows.first()
                && windows.first() <= MAX_MILLIS;
    }
}
