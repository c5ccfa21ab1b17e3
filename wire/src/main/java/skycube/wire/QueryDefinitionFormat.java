package skycube.wire;

import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.WindowSeries;

/**
 * The bytes of a {@link QueryDefinition}.
 *
 * <pre>
 * id:8 name sql windows refreshMillis bounded owner createdAt priorDeletions flags:1 [deletedAt] [alert] [cut] [lookupPiece]
 * </pre>
 *
 * The flags say which parts follow. A definition without the later parts has the bytes, and so the signature, that earlier
 * releases gave it.
 */
public final class QueryDefinitionFormat {
    private static final int HAS_DELETION = 1;
    private static final int HAS_ALERT = 2;
    private static final int HAS_CUT = 4;
    private static final int HAS_LOOKUP_PIECE = 8;
    private static final int MAY_USE_PANES = 16;
    private static final int ALL_PARTS = HAS_DELETION | HAS_ALERT | HAS_CUT | HAS_LOOKUP_PIECE | MAY_USE_PANES;

    private QueryDefinitionFormat() {}

    static void write(QueryDefinition query, ByteWriter out) {
        out.fixed(query.id()).text(query.name()).text(query.sql());
        StatelessValueCodec.write(query.windows(), out);
        out.varint(query.refreshMillis())
                .flag(query.bounded())
                .text(query.owner())
                .varint(query.createdAt())
                .varint(query.priorDeletions())
                .oneByte((query.deleted() ? HAS_DELETION : 0)
                        | (query.alert().isPresent() ? HAS_ALERT : 0)
                        | (query.cut().isPresent() ? HAS_CUT : 0)
                        | (query.lookupPiece().isPresent() ? HAS_LOOKUP_PIECE : 0)
                        | (query.mayUsePanes() ? MAY_USE_PANES : 0));
        if (query.deleted()) {
            out.varint(query.deletedAt());
        }
        query.alert().ifPresent(rule -> rule.write(out));
        query.cut().ifPresent(stored -> stored.write(out));
        query.lookupPiece().ifPresent(piece -> piece.write(out));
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
        long deletedAt = (parts & HAS_DELETION) != 0 ? in.varint() : QueryDefinition.NEVER;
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
                    .formatted(definition.idText(), windows, refreshMillis));
        }
        return definition;
    }
}
