package skycube.site.ingest;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.Optional;
import skycube.cube.Schema;
import skycube.site.SiteTime;
import skycube.wire.SchemaFormat;

/** Parses a producer's lines with the site's own parser, and makes a {@link BinaryBody} of them. For one thread at a time. */
public final class BinaryBodyMaker {
    /** A larger body is sent as lines, so that a shipper with a backlog needs no more memory than before. */
    private static final int MAX_LINE_BYTES = 4 << 20;

    private final long schemaDigest;
    private final NdjsonReader reader;

    /** @param offer what {@link #offerOf} gave at the site */
    public BinaryBodyMaker(String offer) {
        Schema schema = schemaOf(offer);
        schemaDigest = BinaryBody.digestOf(schema);
        reader = new NdjsonReader(schema);
    }

    /** The text by which a site tells a producer its schema. */
    public static String offerOf(Schema schema) {

        return Base64.getEncoder().encodeToString(SchemaFormat.encode(schema));
    }

    public static Schema schemaOf(String offer) {
        return SchemaFormat.decode(Base64.getDecoder().decode(offer));
    }

    /** Empty unless there are records and every line is good, since only the site may reject a line. */
    public Optional<byte[]> convert(byte[] zstdLines, long nowMillis) {
        long length = Zstd.getFrameContentSize(zstdLines);
        if (length <= 0 || length > MAX_LINE_BYTES) {
            return Optional.empty();
        }
        try (var lines = new DecodedBody(
                new ByteArrayInputStream(zstdLines),
                BodyCompression.ZSTD,
                MAX_LINE_BYTES,
                new RequestMemoryBudget(0).new Share())) {
            ParsedBody parsed = reader.read(lines, LineSyntax.LOOSE, SiteTime.exactly(nowMillis));
            return parsed.badLineCount() > 0 || parsed.batch().size() == 0
                    ? Optional.empty()
                    : Optional.of(new BinaryBody(parsed.batch(), lines.hash()).encode(schemaDigest));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
