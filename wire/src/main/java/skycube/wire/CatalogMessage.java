package skycube.wire;

import java.util.List;

/** The messages that keep the catalogs at the two ends of a session alike. {@link CatalogMessageFormats} has their bytes. */
public sealed interface CatalogMessage extends Message {
    /**
     * Follows the {@link Hello} if the two catalogs differ. See {@link CatalogDiff}.
     *
     * @param sums of the digests of the sender's entries, by bucket; never empty
     */
    record CatalogSummary(List<Long> sums) implements CatalogMessage {}

    /** The reply to a {@link CatalogSummary}: the buckets that differ, and the digests of the sender's entries in them. */
    record CatalogListing(List<Integer> buckets, List<Long> digests) implements CatalogMessage {}

    /**
     * One piece of what the receiver may lack of the catalog.
     *
     * @param isLast whether the sender has no more to send for now
     */
    record Definitions(List<SignedEntry> entries, boolean isLast) implements CatalogMessage {}

    /** The entries and the flag of a small {@link Definitions}, compressed against the {@link RecentPieces}. It counts as one. */
    record Differences(byte[] packed) implements CatalogMessage {}

    /** From a hub to a site: no hub made the entries with those {@linkplain SignedEntry#digest digests}, so it is to drop them. */
    record Unproved(List<Long> digests) implements CatalogMessage {}

    /** How many {@link Definitions} messages of this session are wholly on the sender's disk. */
    record Stored(long messages) implements CatalogMessage {}

    /**
     * Asks for all changes of the receiver's catalog at once, followed by a {@link ChangesSent}. In a {@link
     * PeerMessage.Relayed}, it asks the other hub to exchange catalogs with that site, and then to reply in the same way.
     *
     * @param request it rises from one such message to the next
     */
    record ChangesWanted(long request) implements CatalogMessage {}

    /** All that the sender's catalog held when that request came has been sent before this message. */
    record ChangesSent(long request) implements CatalogMessage {}
}
