package skycube.hub.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.cube.OwnerShare;
import skycube.wire.Catalog;
import skycube.wire.LookupPiece;
import skycube.wire.QueryDefinition;

/**
 * Counts what the catalog holds, and says whether this hub may add a definition. It never refuses what another node
 * sends, so two hubs that each filled the catalog while apart can merge, up to twice these limits. One-time questions
 * have a separate quota, so a full catalog does not stop them. The limits are what one owner alone gets, and the others have their {@linkplain OwnerShare shares} beyond that.
 */
final class CatalogQuota {
    static final int MAX_QUERIES = 20_000;
    /** Of standing queries, tombstones and ranges of deleted ids. It takes a link of 2 Mbit/s 34 s. */
    static final int MAX_QUERY_BYTES = 8 << 20;

    /** A definition stays until the windows that it had have expired. */
    static final int MAX_REPLACEMENTS = 40_000;

    static final int MAX_REPLACEMENT_BYTES = 16 << 20;

    /** Of all versions that are kept, compressed. Every site stores them too. */
    static final int MAX_LOOKUP_BYTES = 40 << 20;

    static final int MAX_LOOKUP_PIECES = 5_000;

    /** A replaced version counts too, for the two minutes or so until it is cleared away. */
    static final int MAX_BOARD_PIECES = 2_000;

    static final int MAX_BOARD_BYTES = 4 << 20;

    static final int MAX_LOOK_BACKS = 1_000;
    static final int MAX_LOOK_BACK_BYTES = 4 << 20;

    private final Usage standing = new Usage("standing queries", MAX_QUERIES, MAX_QUERY_BYTES);
    private final Usage replacements =
            new Usage("replacements whose windows are kept", MAX_REPLACEMENTS, MAX_REPLACEMENT_BYTES);
    private final Usage lookups = new Usage("pieces of lookups", MAX_LOOKUP_PIECES, MAX_LOOKUP_BYTES);
    private final Usage boards = new Usage("pieces of boards", MAX_BOARD_PIECES, MAX_BOARD_BYTES);
    private final Usage lookBacks = new Usage("one-time questions under way", MAX_LOOK_BACKS, MAX_LOOK_BACK_BYTES);

    /** The hubs make them by themselves, so they take no room from any owner. They are as bounded as their members are. */
    private final Usage bundles = new Usage("bundles", Integer.MAX_VALUE, Long.MAX_VALUE);

    private record Amount(long count, long bytes) {
        static final Amount NONE = new Amount(0, 0);

        Amount plus(Amount other) {
            return new Amount(count + other.count, bytes + other.bytes);
        }
    }

    private static final class Usage {
        final String what;
        final int maxCount;
        final long maxBytes;
        final Map<String, Amount> byOwner = new HashMap<>();
        Amount all = Amount.NONE;

        Usage(String what, int maxCount, long maxBytes) {
            this.what = what;
            this.maxCount = maxCount;
            this.maxBytes = maxBytes;
        }
    }

    void add(Catalog.Entry entry) {
        count(entry, 1);
    }

    void remove(Catalog.Entry entry) {
        count(entry, -1);
    }

    /** Says why there is no room for the definition, if there is none. */
    Optional<String> refusal(QueryDefinition wanted) {
        return refusal(List.of(wanted));
    }

    /** @param wanted entries of one kind and owner */
    Optional<String> refusal(List<QueryDefinition> wanted) {
        Usage usage = usageOf(wanted.getFirst());
        long bytes = wanted.stream().mapToLong(QueryDefinition::bytes).sum();
        var added = new Amount(wanted.size(), bytes);
        Amount own = usage.byOwner
                .getOrDefault(wanted.getFirst().owner(), Amount.NONE)
                .plus(added);
        Amount all = usage.all.plus(added);
        if (OwnerShare.allows(own.count, all.count, usage.maxCount)
                && OwnerShare.allows(own.bytes, all.bytes, usage.maxBytes)) {
            return Optional.empty();
        }
        return Optional.of("there are %d %s, in %d bytes, and this one takes %d more. The limits are %d and %d bytes"
                .formatted(usage.all.count, usage.what, usage.all.bytes, bytes, usage.maxCount, usage.maxBytes));
    }

    private void count(Catalog.Entry entry, int sign) {
        Usage usage = usageOf(entry);
        boolean isLive = entry instanceof QueryDefinition definition && !definition.deleted();
        var change = new Amount(isLive ? sign : 0, (long) sign * entry.bytes());
        usage.all = usage.all.plus(change);
        if (entry instanceof QueryDefinition definition) {
            usage.byOwner.merge(definition.owner(), change, Amount::plus);
            usage.byOwner.remove(definition.owner(), Amount.NONE);
        }
    }

    private Usage usageOf(Catalog.Entry entry) {
        if (entry instanceof QueryDefinition definition
                && definition.lookupPiece().isPresent()) {
            return LookupPiece.isBoard(definition.lookupPiece().get().lookup()) ? boards : lookups;
        }
        if (entry instanceof QueryDefinition definition && definition.bundle().isPresent()) {
            return bundles;
        }
        if (entry instanceof QueryDefinition definition
                && definition.replacement().isPresent()) {
            return replacements;
        }
        return entry instanceof QueryDefinition definition && definition.isLookBack() ? lookBacks : standing;
    }
}
