package skycube.shipper.state;

import com.github.luben.zstd.Zstd;
import java.util.List;
import skycube.shipper.follow.RawLineChunk;

/**
 * The newest batch, which the site may or may not have.
 *
 * @param body the records, compressed, with one line for each line of the parts
 * @param parts the lines as their logs had them, of which those that do not count are kept
 * @param marksToSet the marks that the site must have before it is sent the body
 */
public record PendingBatch(byte[] body, List<RawLineChunk> parts, List<Long> marksToSet) {
    static final PendingBatch NONE = new PendingBatch(new byte[0], List.of(), List.of());

    /** Before version 5 a checkpoint had only the body. */
    static PendingBatch ofBody(byte[] body, List<Long> marksToSet) {
        return body.length == 0
                ? NONE
                : new PendingBatch(
                        body,
                        List.of(new RawLineChunk("", Zstd.decompress(body), RawLineChunk.Origin.CONVERTED)),
                        marksToSet);
    }
}
