package skycube.hub.answers;

import skycube.hub.model.CatalogSigner;
import skycube.wire.EntryProof;

/** For the parts of a hub that has no catalog. */
public final class UnusedKeys implements CatalogSigner {
    @Override
    public long authority() {
        return 1;
    }

    @Override
    public boolean followsEarlierSecrets() {
        return false;
    }

    @Override
    public EntryProof prove(byte[] content) {
        throw new AssertionError("there is no entry to sign");
    }

    @Override
    public boolean proves(EntryProof proof, byte[] content) {
        throw new AssertionError("there is no entry to check");
    }
}
