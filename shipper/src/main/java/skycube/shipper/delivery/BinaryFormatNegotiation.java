package skycube.shipper.delivery;

import java.util.Optional;
import java.util.function.Function;

/**
 * One node's offer to take batches in binary. It comes with the reply to a batch of lines, and lasts until the node answers a binary
 * batch with anything but a receipt. Lines are always right, so the batch then goes again as lines. Safe for any thread.
 */
public final class BinaryFormatNegotiation {
    /** Turns a {@link Batch#body} into a binary body, if the site would save all of it. */
    public interface Converter {
        Optional<byte[]> convert(byte[] lines, long nowMillis);
    }

    static final Converter NONE = (_, _) -> Optional.empty();

    private final Function<String, Converter> converters;
    private String schema = "";
    private Converter converter = NONE;
    private boolean stands;

    /** @param converters makes the converter for a schema as the site tells it */
    BinaryFormatNegotiation(Function<String, Converter> converters) {
        this.converters = converters;
    }

    synchronized void onOffered(String offered) {
        stands = true;
        if (!offered.equals(schema)) {
            schema = offered;
            try {
                converter = converters.apply(offered);
            } catch (RuntimeException _) {
                converter = NONE; // The site runs a later release.
            }
        }
    }

    synchronized void withdraw() {
        stands = false;
    }

    synchronized Optional<byte[]> convert(Batch batch) {
        return stands && batch.body().length > 0
                ? converter.convert(batch.body(), System.currentTimeMillis())
                : Optional.empty();
    }
}
