package skycube.hub.answers;

import skycube.hub.model.CatalogKeys;
import skycube.wire.Catalog;
import skycube.wire.SignedEntry;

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
    public SignedEntry sign(Catalog.Entry entry) {
        throw new AssertionError("there is no entry to sign");
    }

    @Override
    public boolean verifies(SignedEntry signed) {
        throw new AssertionError("there is no entry to check");
    }
}
