package skycube.wire;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.WindowSeries;

/**
 * The bytes of a {@link QueryDefinition}.
 *
 * <pre>
 * id:8 name sql windows refreshMillis bounded owner createdAt priorDeletions flags [deletedAt] [alert] [cut] [lookupPiece] [keepMillis] [bundle] [replacement]
 * alert: forMillis labels [annotations] [tolerateMissing:8]
 * </pre>
 *
 * The flags say which parts follow. Labels and annotations are lists of names and values, in the order of the names. A definition
 * without the later parts has the bytes, and so the signature, that earlier releases gave it.
 */
public final class QueryDefinitionFormat {
    private static final int HAS_DELETION = 1;
    private static final int HAS_ALERT = 2;
    private static final int HAS_CUT = 4;
    private static final int HAS_LOOKUP_PIECE = 8;
    private static final int MAY_USE_PANES = 16;

    /** The last release knows only the flags below this one. */
    private static final int ON_DEMAND = 32;

    private static final int HAS_KEEP = 64;
    private static final int HAS_ANNOTATIONS = 128;
    private static final int HAS_TOLERANCE = 256;
    private static final int HAS_BUNDLE = 512;
    private static final int FOLLOWS_LOOKUPS = 1024;
    private static final int HAS_REPLACEMENT = 2048;
    private static final int IS_SHARED = 4096;
    private static final int FIRST_UNKNOWN_FLAG = 8192;

    private QueryDefinitionFormat() {}

    /** Whether it may be stored or sent only with {@link Feature#QUERY_OPTIONS}. */
    public static boolean needsQueryOptions(QueryDefinition query) {
        return flagsOf(query) >= ON_DEMAND || query.isDerived();
    }

    private static int flagsOf(QueryDefinition query) {
        return (query.deleted() ? HAS_DELETION : 0)
                | query.alert().map(QueryDefinitionFormat::flagsOf).orElse(0)
                | (query.cut().isPresent() ? HAS_CUT : 0)
                | (query.lookupPiece().isPresent() ? HAS_LOOKUP_PIECE : 0)
                | (query.mayUsePanes() ? MAY_USE_PANES : 0)
                | (query.options().onDemand() ? ON_DEMAND : 0)
                | (query.options().keepMillis().isPresent() ? HAS_KEEP : 0)
                | (query.bundle().isPresent() ? HAS_BUNDLE : 0)
                | (query.options().followsLookups() ? FOLLOWS_LOOKUPS : 0)
                | (query.options().isShared() ? IS_SHARED : 0)
                | (query.replacement().isPresent() ? HAS_REPLACEMENT : 0);
    }

    private static int flagsOf(AlertRule rule) {
        return HAS_ALERT
                | (rule.annotations().isEmpty() ? 0 : HAS_ANNOTATIONS)
                | (rule.tolerateMissing() > 0 ? HAS_TOLERANCE : 0);
    }

    static void write(QueryDefinition query, ByteWriter out) {
        out.fixed(query.id()).text(query.name()).text(query.sql());
        StatelessValueCodec.write(query.windows(), out);
        out.varint(query.refreshMillis())
                .flag(query.bounded())
                .text(query.owner())
                .varint(query.createdAt())
                .varint(query.priorDeletions())
                .varint(flagsOf(query));
        if (query.deleted()) {
            out.varint(query.deletedAt());
        }
        query.alert().ifPresent(rule -> write(rule, out));
        query.cut().ifPresent(stored -> stored.write(out));
        query.lookupPiece().ifPresent(piece -> piece.write(out));
        query.options().keepMillis().ifPresent(out::varint);
        query.bundle().ifPresent(bundle -> bundle.write(out));
        query.replacement().ifPresent(replacement -> replacement.write(out));
    }

    private static void write(AlertRule rule, ByteWriter out) {
        write(rule.labels(), out.varint(rule.forMillis()));
        if (!rule.annotations().isEmpty()) {
            write(rule.annotations(), out);
        }
        if (rule.tolerateMissing() > 0) {
            out.fixed(Double.doubleToLongBits(rule.tolerateMissing()));
        }
    }

    private static void write(SortedMap<String, String> texts, ByteWriter out) {
        out.list(List.copyOf(texts.entrySet()), text -> out.text(text.getKey()).text(text.getValue()));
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
        int flags = in.below(FIRST_UNKNOWN_FLAG);
        long deletedAt = (flags & HAS_DELETION) != 0 ? in.varint() : QueryDefinition.NEVER;
        Optional<AlertRule> alert = (flags & HAS_ALERT) != 0 ? Optional.of(readAlert(flags, in)) : Optional.empty();
        Optional<StoredQueryDecomposition> cut =
                (flags & HAS_CUT) != 0 ? Optional.of(StoredQueryDecomposition.read(in)) : Optional.empty();
        Optional<LookupPiece> piece =
                (flags & HAS_LOOKUP_PIECE) != 0 ? Optional.of(LookupPiece.read(in)) : Optional.empty();
        OptionalLong keep = (flags & HAS_KEEP) != 0 ? OptionalLong.of(readDuration(in)) : OptionalLong.empty();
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
                (flags & MAY_USE_PANES) != 0,
                new QueryOptions(
                        (flags & ON_DEMAND) != 0, keep, (flags & FOLLOWS_LOOKUPS) != 0, (flags & IS_SHARED) != 0),
                (flags & HAS_BUNDLE) != 0 ? Optional.of(Bundle.read(in)) : Optional.empty(),
                (flags & HAS_REPLACEMENT) != 0 ? Optional.of(Replacement.read(in)) : Optional.empty());
        if (!definition.hasUsableTimes()) {
            throw new CorruptException("the query %s has the windows %s and a refresh of %d ms, which no hub accepts"
                    .formatted(definition.idText(), windows, refreshMillis));
        }
        return definition;
    }

    private static AlertRule readAlert(int flags, ByteReader in) {
        long forMillis = readDuration(in);
        SortedMap<String, String> labels = readTexts(in);
        SortedMap<String, String> annotations = (flags & HAS_ANNOTATIONS) != 0 ? readTexts(in) : new TreeMap<>();
        double tolerance = (flags & HAS_TOLERANCE) != 0 ? Double.longBitsToDouble(in.fixed()) : 0;
        if (!AlertRule.isTolerance(tolerance)) {
            throw new CorruptException("a rule tolerates a share of " + tolerance + ", which no hub accepts");
        }
        return new AlertRule(forMillis, labels, annotations, tolerance);
    }

    private static long readDuration(ByteReader in) {
        long millis = in.varint();
        if (millis < 0 || millis > QueryDefinition.MAX_MILLIS) {
            throw new CorruptException("a query has a duration of " + millis + " ms, which no hub accepts");
        }
        return millis;
    }

    private static SortedMap<String, String> readTexts(ByteReader in) {
        var texts = new TreeMap<String, String>();
        for (int left = in.below(AlertRule.MAX_LABELS + 1); left > 0; left--) {
            texts.put(in.text(), in.text());
        }
        return texts;
    }
}
