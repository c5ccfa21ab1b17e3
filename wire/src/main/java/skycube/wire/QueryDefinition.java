package skycube.wire;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.cube.WindowSeries;

/**
 * A standing query as an operator gave it. It never changes, except that it can be deleted once, so copies of the
 * catalog merge without a vote.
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
 * @param mayUsePanes whether sites may report each slide once, in place of every window that has it. Earlier releases never set it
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
        boolean mayUsePanes)
        implements Catalog.Entry {

    public static final long NEVER = Long.MAX_VALUE;

    /** The most windows of one query that may be open at once. */
    public static final long MAX_SLIDES = 60;

    /** Of a standing query. */
    public static final long MAX_WINDOW_MILLIS = 86_400_000;

    /** The latest time and the longest duration. Sums of a few of them cannot overflow. */
    public static final long MAX_MILLIS = 1L << 60;

    /** The versions of one definition. The first wins: any tombstone over the live one, and the earliest tombstone. */
    static final Comparator<QueryDefinition> PRECEDENCE =
            Comparator.comparingLong(QueryDefinition::deletedAt).thenComparing(QueryDefinition::name);

    /** The name of every look back: a query with one window, which lives only while someone waits for its answer. */
    public static final String LOOK_BACK = "~look-back";

    /**
     * The bits of the byte that says which optional parts follow it, in this order. A definition without the later parts
     * has the bytes, and so the signature, that earlier releases gave it.
     */
    private static final int HAS_DELETION = 1;

    private static final int HAS_ALERT = 2;
    private static final int HAS_CUT = 4;
    private static final int HAS_LOOKUP_PIECE = 8;
    private static final int MAY_USE_PANES = 16;
    private static final int ALL_PARTS = HAS_DELETION | HAS_ALERT | HAS_CUT | HAS_LOOKUP_PIECE | MAY_USE_PANES;

    /** The name of every entry that carries a piece of a lookup. */
    private static final String LOOKUP = "~lookup";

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
                false);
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

    /**
     * The queries in the sites' dialect that sites and hubs total for it. The first has its id, and the others have ids that follow
     * from that. They are in no catalog.
     */
    public List<QueryDefinition> parts() {
        if (cut.isEmpty()) {
            return lookupPiece.isPresent() ? List.of() : List.of(this);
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
                        mayUsePanes))
                .toList();
    }

    /** Whether its answers are more than those of its only part. */
    public boolean hasOuterSql() {
        return cut.filter(StoredQueryDecomposition::hasOuterSql).isPresent();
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

    @Override
    public void write(ByteWriter out) {
        out.fixed(id).text(name).text(sql);
        StatelessValueCodec.write(windows, out);
        out.varint(refreshMillis)
                .flag(bounded)
                .text(owner)
                .varint(createdAt)
                .varint(priorDeletions)
                .oneByte((deleted() ? HAS_DELETION : 0)
                        | (alert.isPresent() ? HAS_ALERT : 0)
                        | (cut.isPresent() ? HAS_CUT : 0)
                        | (lookupPiece.isPresent() ? HAS_LOOKUP_PIECE : 0)
                        | (mayUsePanes ? MAY_USE_PANES : 0));
        if (deleted()) {
            out.varint(deletedAt);
        }
        alert.ifPresent(rule -> rule.write(out));
        cut.ifPresent(stored -> stored.write(out));
        lookupPiece.ifPresent(piece -> piece.write(out));
    }

    /** @throws CorruptException also for durations that no hub accepts, since they could stop every node that has them */
    public static QueryDefinition read(ByteReader in) {
        long id = in.fixed();
        String name = in.text();
        String sql = in.text();
        WindowSeries windows = StatelessValueCodec.readSeries(in);
        long refreshMillis = in.varint();
        boolean bounded = in.flag();
        String owner = in.text();
        long createdAt = in.varint();
        long priorDeletions = in.varint();
        int parts = in.below(ALL_PARTS + 1);
        long deletedAt = (parts & HAS_DELETION) != 0 ? in.varint() : NEVER;
        Optional<AlertRule> alert = (parts & HAS_ALERT) != 0 ? Optional.of(AlertRule.read(in)) : Optional.empty();
        Optional<StoredQueryDecomposition> cut =
                (parts & HAS_CUT) != 0 ? Optional.of(StoredQueryDecomposition.read(in)) : Optional.empty();
        Optional<LookupPiece> piece =
                (parts & HAS_LOOKUP_PIECE) != 0 ? Optional.of(LookupPiece.read(in)) : Optional.empty();
        var definition = new QueryDefinition(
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
                piece,
                (parts & MAY_USE_PANES) != 0);
        if (!definition.hasUsableTimes()) {
            throw new CorruptException("the query %s has the windows %s and a refresh of %d ms, which no hub accepts"
                    .formatted(definition.idText(), definition.windows, definition.refreshMillis));
        }
        return definition;
    }

    private boolean hasUsableTimes() {
        return refreshMillis > 0
                && refreshMillis <= MAX_MILLIS
                && windows.length() > 0
                && windows.length() <= MAX_MILLIS
                && (isLookBack() || windows.length() / windows.slide() <= MAX_SLIDES)
                && -MAX_MILLIS <= windows.first()
                && windows.first() <= MAX_MILLIS;
    }
}
