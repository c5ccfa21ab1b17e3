package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.Schema;
import skycube.formats.LineFormat;
import skycube.site.SiteTime;

/** One request's body. It is parsed as it arrives, and kept, so that it can be parsed again. One thread uses it. */
final class RequestBody {
    private final IngestService.Request request;
    private final RequestMemoryBudget.Share share;
    private final LineReaderPool readers;

    /** It reads no line itself, so that each parse begins with the same headers. */
    private @Nullable LineFormat mapping;

    private @Nullable BodyCopyingStream copy;
    private Format format;
    private long hash;
    private long length;
    private boolean contradictsOwnNames;

    /** @param mapping it replaces that of the request's syntax */
    RequestBody(
            IngestService.Request request,
            @Nullable LineFormat mapping,
            RequestMemoryBudget.Share share,
            LineReaderPool readers) {
        this.mapping = mapping;
        this.request = request;
        this.share = share;
        this.readers = readers;
        format = request.format();
    }

    /** It tells a retry from another batch. Like the length, it is known once the body has been parsed. */
    long hash() {
        return hash;
    }

    /** See {@link LineFormat#contradictsOwnNames}. */
    boolean contradictsOwnNames() {
        return contradictsOwnNames;
    }

    long decodedLength() {
        return length;
    }

    /** If all good lines lie beyond the site's time in service, they are kept, so that the batch is refused and not spent. */
    ParsedBody parse(Schema schema, SiteTime now) throws BodyException {
        ParsedBody parsed = read(schema, now);
        return parsed.batch().size() == 0 && now.rejectsFrom() != Long.MAX_VALUE
                ? read(schema, now.rejectingFrom(Long.MAX_VALUE))
                : parsed;
    }

    /**
     * Parses a body as it was parsed when that many of its records were saved. The log does not record the end of service that
     * held then. But if that cost any lines, they were the newest. Nor does it record whether lines without a header were
     * taken, which the number shows too.
     */
    ParsedBody parseAsSaved(Format savedAs, Schema schema, SiteTime then, int saved) throws BodyException {
        format = savedAs;
        if (request.syntax().mapping() instanceof LineFormat own
                && !own.headers().isEmpty()) {
            mapping = own.withUnknownColumns();
            if (read(schema, then).batch().size() < saved) {
                mapping = own;
            }
        }
        ParsedBody whole = read(schema, then);
        Batch good = whole.batch();
        if (good.size() <= saved) {
            return whole;
        }
        long[] times = Arrays.stream(good.times(), 0, good.size()).sorted().toArray();
        return read(schema, then.rejectingFrom(times[saved]));
    }

    private ParsedBody read(Schema schema, SiteTime now) throws BodyException {
        try {
            return copy == null ? readAsItArrives(schema, now) : read(copy.replay(), schema, now);
        } catch (BodyException e) {
            throw e;
        } catch (IOException e) {
            throw new BodyException(BodyException.Reason.MALFORMED, "the body cannot be read: " + e.getMessage());
        }
    }

    private ParsedBody readAsItArrives(Schema schema, SiteTime now) throws IOException {
        try (var body = new DecodedBody(request.body(), request.encoding(), format.maxBytes(), share)) {
            copy = new BodyCopyingStream(body, share);
            ParsedBody parsed = read(copy, schema, now);
            length = body.length();
            if (format != Format.BINARY) {
                hash = body.hash();
            }
            return parsed;
        }
    }

    private ParsedBody read(InputStream body, Schema schema, SiteTime now) throws IOException {
        if (format == Format.BINARY) {
            BinaryBody binary = BinaryBody.read(body.readAllBytes(), schema, now, share);
            hash = binary.hash();
            return new ParsedBody(binary.batch(), List.of(), 0, List.of());
        }
        LineFormat reader = mapping == null ? null : mapping.after(mapping.headers());
        var syntax = new LineSyntax(request.syntax().isLoose(), reader);
        ParsedBody parsed = readers.read(
                format.toLines(body, syntax, schema, share),
                format == Format.OTLP_PROTOBUF || format == Format.OTLP_JSON ? syntax.withResources() : syntax,
                schema,
                now);
        contradictsOwnNames = reader != null && reader.contradictsOwnNames();
        if (syntax.mapping() != null || format.maxBytes() > DecodedBody.MAX_BYTES) {
            // Its records can be larger than a body of strict lines, which is what the log has room for.
            DecodedBody.requireAtMost(DecodedBody.MAX_BYTES, parsed.batch().memoryBytes());
        }
        return parsed;
    }
}
