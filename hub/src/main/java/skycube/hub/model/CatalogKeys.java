package skycube.hub.model;

import skycube.wire.Catalog;
import skycube.wire.Proof;
import skycube.wire.SignedEntry;

/** Signs catalog entries with a key that no site has, and checks the proofs of either hub. Safe for any thread. */
public interface CatalogKeys {
    /** Names the secrets that this hub runs with. It is never that of {@link Proof#NONE}. */
    long authority();

    /** Whether the cluster is known to have had other secrets before, and so is not new. */
    boolean followsEarlierSecrets();

    SignedEntry sign(Catalog.Entry entry);

    /** Whether a hub of this cluster signed that entry, under these secrets or under earlier ones that this hub knows. */
    boolean verifies(SignedEntry signed);
}
