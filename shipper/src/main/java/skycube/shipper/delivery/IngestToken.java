package skycube.shipper.delivery;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The token that requests carry. It is read again each second, and whenever a site refuses it. Safe for any thread. */
public final class IngestToken {
    private static final Logger LOG = LoggerFactory.getLogger(IngestToken.class);
    private static final long REREAD_NANOS = 1_000_000_000;

    private final Supplier<String> file;
    private final boolean waitsForAnother;
    private volatile String text;
    private volatile long readAtNanos = System.nanoTime();

    /** @param waitsForAnother whether to go on asking while the file has a token that is refused */
    public IngestToken(Supplier<String> file, boolean waitsForAnother) {
        this.file = file;
        this.waitsForAnother = waitsForAnother;
        text = file.get();
    }

    public String text() {
        if (System.nanoTime() - readAtNanos > REREAD_NANOS) {
            read();
        }
        return text;
    }

    /** Returns whether the request that carried that token is to be sent again. */
    boolean onRefused(String refused) {
        read();
        return waitsForAnother || !text.equals(refused);
    }

    private void read() {
        readAtNanos = System.nanoTime();
        try {
            String latest = file.get();
            text = latest.matches("[!-~]+") ? latest : text;
        } catch (RuntimeException e) {
            LOG.debug("The token's file cannot be read, as while it is being replaced", e);
        }
    }
}
