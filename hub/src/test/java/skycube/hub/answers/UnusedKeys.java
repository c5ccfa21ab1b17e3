package skycube.hub.answers;

import skycube.hub.model.CatalogKeys;
import skycube.wire.Proof;

/** For the parts of a hub that has no catalog. */
final class UnusedKeys implements CatalogKeys {
    @Override
    public long authority() {
        return 1;
    }

    @Override
    public boolean followsEarlierSecrets() {
        return false;
    }

    @Override
    public Proof prove(byte[] content) {
        throw new AssertionError("there is no entry to sign");
    }

    @Override
    public boolean proves(Proof proof, byte[] content) {
        throw new AssertionError("there is no entry to check");
    }
}
