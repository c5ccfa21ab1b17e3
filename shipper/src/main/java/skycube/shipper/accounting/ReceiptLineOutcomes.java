package skycube.shipper.accounting;

import com.github.luben.zstd.Zstd;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.delivery.BatchVerdict;

/** Reads from a receipt what became of each line of its batch. */
public final class ReceiptLineOutcomes {
    public enum Kind {
        NO_REQUEST,
        COUNTS,
        DOES_NOT_COUNT,
        /** The receipt says that some lines do not count, and not whether this is one of them. */
        UNKNOWN
    }

    public record Fate(Kind kind, String reason) {}

    private static final Fate COUNTS = new Fate(Kind.COUNTS, "");
    private static final Fate UNKNOWN = new Fate(
            Kind.UNKNOWN,
            "some lines of its batch are outside the site's time in service, and its own time cannot be read");

    private final BatchVerdict.Receipt receipt;
    private final List<byte[]> bodyLines;
    private final TreeMap<Integer, String> errors;
    private final BitSet rejected;

    public ReceiptLineOutcomes(byte[] body, BatchVerdict.Receipt receipt) {
        this.receipt = receipt;
        bodyLines = LineBoundaries.forwards(Zstd.decompress(body)).toList();
        errors = receipt.errors();
        rejected = receipt.rejectedLines();
        for (int index = 0; index < bodyLines.size(); index++) {
            if (BodyWriter.reasonIn(bodyLines.get(index)).isPresent()) {
                rejected.set(index + 1);
            }
        }
    }

    /** @param number counts from 1 */
    public Fate of(int number) {
        byte[] line = bodyLines.get(number - 1);
        if (LineBoundaries.isBlank(line)) {
            return new Fate(Kind.NO_REQUEST, "");
        }
        Optional<String> misfit = BodyWriter.reasonIn(line);
        if (misfit.isPresent() || rejected.get(number) || !receipt.hasSavedAny()) {
            return new Fate(
                    Kind.DOES_NOT_COUNT, misfit.orElseGet(() -> errors.getOrDefault(number, "the site rejected it")));
        }
        return receipt.hasUncounted() ? byTimeInService(line) : COUNTS;
    }

    private Fate byTimeInService(byte[] record) {
        return LineFormat.json()
                .millisOfLine(record)
                .map(receipt::counts)
                .map(counts -> counts
                        ? COUNTS
                        : new Fate(Kind.DOES_NOT_COUNT, "its time is outside the site's time in service"))
                .orElse(UNKNOWN);
    }
}
