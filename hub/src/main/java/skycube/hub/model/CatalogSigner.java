package skycube.hub.model;

import skycube.wire.Catalog;
import skycube.wire.EntryProof;
import skycube.wire.FleetMotion;
import skycube.wire.SignedEntry;

/** Signs catalog entries and motions with a key that no site has, and checks the proofs of either hub. Safe for any thread. */
public interface CatalogSigner {
    /** Names the secrets that this hub runs with. It is never that of {@link EntryProof#NONE}. */
    long authority();

    /** It changes whenever {@link #hasPresentSigner} may, also while the hub runs. */
    default long signersVersion() {
        return authority();
    }

    /** Whether a hub could still sign with that proof's certificate. It does not check the signature. */
    default boolean hasPresentSigner(EntryProof proof) {
        return proof.authority() == authority();
    }

    /** Whether the cluster is known to have had other secrets before, and so is not new. */
    boolean followsEarlierSecrets();

    /** Signs the {@linkplain SignedEntry#contentOf content of an entry} or {@linkplain FleetMotion#content of a motion}. */
    EntryProof prove(byte[] content);

    /** Whether a hub of this cluster signed those bytes, under these secrets or under earlier ones that this hub knows. */
    boolean proves(EntryProof proof, byte[] content);

    default SignedEntry sign(Catalog.Entry entry) {
        return new SignedEntry(entry, prove(SignedEntry.contentOf(entry)));
    }

    default FleetMotion sign(FleetMotion motion) {
        return motion.with(prove(motion.content()));
    }

    default boolean verifies(SignedEntry signed) {
        return proves(signed.proof(), SignedEntry.contentOf(signed.entry()));
    }

    default boolean verifies(FleetMotion motion) {
        return proves(motion.proof(), motion.content());
    }
}
