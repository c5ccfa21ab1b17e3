package skycube.site;

import java.util.List;
import skycube.wire.Catalog;
import skycube.wire.SignedEntry;

/** A site's durable copy of the catalog, from which hubs that lost theirs recover it. */
public interface CatalogKeeper {
    /** What is committed. Cheap, and the same object until it changes. */
    Catalog catalog();

    /**
     * Tries to commit these, without blocking. Success shows in {@link #catalog}; the caller asks again if it does not.
     */
    void remember(List<SignedEntry> entries);

    /** Likewise tries to drop the entries with those digests, which a hub has found to be forged. */
    void forget(List<Long> digests);
}
