package skycube.app.site;

import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.CatalogSigner;
import skycube.wire.Catalog;
import skycube.wire.Fleet;
import skycube.wire.FormatVersions;
import skycube.wire.SignedEntry;

/** The format of the fleet in a site's log, or 0. A stolen key can forge that fleet, so a format that stops the node needs a hub's proof. */
final class ConfirmedFormat implements IntSupplier {
    private final Supplier<Catalog> catalog;
    private final CatalogSigner signer;
    private @Nullable SignedEntry unproved;

    ConfirmedFormat(Supplier<Catalog> catalog, CatalogSigner signer) {
        this.catalog = catalog;
        this.signer = signer;
    }

    @Override
    public int getAsInt() {
        SignedEntry signed = catalog.get().signedFleet().orElse(null);
        if (signed == null || signed == unproved) {
            return 0;
        }
        int format = ((Fleet) signed.entry()).format();
        if (FormatVersions.FOLDER.contains(format) || signer.verifies(signed)) {
            return format;
        }
        unproved = signed;
        return 0;
    }
}
