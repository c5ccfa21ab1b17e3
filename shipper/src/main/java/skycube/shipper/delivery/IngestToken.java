package skycube.shipper.delivery;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The token that requests carry. It is read again whenever a site refuses it. Safe for any thread. */
public final class IngestToken {
    private static final Logger LOG = LoggerFactory.getLogger(IngestToken.class);

    private final Supplier<String> file;
    private final boolean waitsForAnother;
    private volatile String text;

    /** @param waitsForAnother whether to go on asking while the file has a token that is refused */
    public IngestToken(Supplier<String> file, boolean waitsForAnother) {
        this.file = file;
        this.waitsForAnother = waitsForAnother;
        text = file.get();
    }

    public String text() {
        return text;
    }

    /** Returns whether the request that carried that token is to be sent again. */
    boolean onRefused(String refused) {
        try {
            String latest = file.get();
            text = latest.matches("[!-~]+") ? latest : text;
        } catch (RuntimeException e) {
            LOG.debug("The token's file cannot be read, as while it is being replaced", e);
        }
        return waitsForAnother || !text.equals(refused);
    }
}
