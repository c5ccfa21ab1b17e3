package skycube.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import skycube.formats.FormatResolver;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;

/** Carries a partition's {@code #Fields} lines in its {@link Progress}, so that every member names the columns alike. */
final class PartitionHeaders {
    /** A progress that has no headers is given those among this many earlier records. Each of a CDN's files begins with them. */
    private static final long SEARCHED_RECORDS = 1_000_000;

    /** It notes the headers in place of a format that has no use for them, since that format may be the wrong one. */
    private static final LineFormat ANY_WITH_HEADERS = FormatResolver.of("cloudfront", Optional.empty(), Map.of());

    private static final List<String> UNKNOWN =
            ANY_WITH_HEADERS.withUnknownColumns().headers();

    private final LineFormat reader;
    private final LineFormat keeper;

    /** Whether it is known how the partition names its columns, be it by no header at all. */
    private boolean isKnown;

    /** Follows the records that come after that progress. */
    PartitionHeaders(LineFormat format, Progress progress) {
        reader = format.after(progress.headers());
        keeper = usesHeaders() ? reader : ANY_WITH_HEADERS.after(progress.headers());
        isKnown = !progress.headers().isEmpty();
    }

    ParsedLine parse(ConsumerRecord<byte[], byte[]> record) {
        LineFormat format = RejectedRecord.readerOf(record, reader);
        if (RecordLines.hasSeveral(record)) {
            return format.fresh().parse(RecordLines.joined(record)) instanceof ParsedLine.Misfit misfit
                    ? misfit
                    : ParsedLine.Misfit.ofLayout("the record has several lines. Have its writer send each as a record");
        }
        ParsedLine parsed = format.parse(RecordLines.joined(record));
        if (parsed instanceof ParsedLine.Request) {
            isKnown = true;
        } else {
            note(record);
        }
        return parsed;
    }

    void note(ConsumerRecord<byte[], byte[]> record) {
        note(record, keeper);
    }

    private static void note(ConsumerRecord<byte[], byte[]> record, LineFormat reader) {
        if (!RecordLines.hasSeveral(record)) {
            reader.noteIfHeader(RecordLines.joined(record));
        }
    }

    /**
     * The offset after the first of these records that changes the columns, or {@code Long.MAX_VALUE}. A batch ends there, so
     * that the headers which are committed with it fit all its records, whichever of them Kafka deletes later.
     */
    long endOfChange(Stream<ConsumerRecord<byte[], byte[]>> records) {
        if (!usesHeaders()) {
            return Long.MAX_VALUE;
        }
        List<String> before = reader.headers();
        for (var record : records.filter(each -> each.value() != null && LineFormat.mayBeHeader(each.value()))
                .toList()) {
            note(record);
            if (!reader.headers().equals(before)) {
                return record.offset() + 1;
            }
        }
        return Long.MAX_VALUE;
    }

    /** Makes the columns unknown until the next header, unless the partition has never had one. Returns whether it did. */
    boolean forget() {
        boolean hasHeaders = usesHeaders() && !unlessNone(reader).isEmpty();
        if (hasHeaders) {
            UNKNOWN.forEach(header -> reader.noteIfHeader(header.getBytes(UTF_8)));
        }
        return hasHeaders;
    }

    /** It stays empty until a header or a request has been read, so that a successor searches again. */
    List<String> present() {
        return usesHeaders() && isKnown ? keeper.headers() : unlessNone(keeper);
    }

    /** It is empty if no header was understood, since the record may then need one that was itself rejected. */
    List<String> neededBy(ConsumerRecord<byte[], byte[]> record) {
        // A copy that said that its columns are unknown could not be read by any format.
        return unlessNone(keeper.after(RejectedRecord.readerOf(record, keeper).headers().stream()
                .filter(header -> !UNKNOWN.contains(header))
                .toList()));
    }

    private static List<String> unlessNone(LineFormat reader) {
        return reader.headers().equals(reader.fresh().headers()) ? List.of() : reader.headers();
    }

    private boolean usesHeaders() {
        return !reader.headers().isEmpty();
    }

    /** Whether one of the records that follow that progress would be read by nothing but a stock format's usual columns. */
    static boolean wouldGuessColumns(
            LineFormat format, Progress progress, List<ConsumerRecord<byte[], byte[]>> records) {
        if (!progress.headers().isEmpty() || format.headers().isEmpty() || format.hasUsersLayout()) {
            return false;
        }
        var guessing = new PartitionHeaders(format, progress);
        var strict = new PartitionHeaders(
                format, progress.withHeaders(format.withUnknownColumns().headers()));
        return records.stream().anyMatch(record -> guessing.countsAsRequest(record) != strict.countsAsRequest(record));
    }

    private boolean countsAsRequest(ConsumerRecord<byte[], byte[]> record) {
        return parse(record) instanceof ParsedLine.Request;
    }

    /** Searches the earlier records for the headers of a progress that has none. It is left without if they cannot tell. */
    static Progress completed(Progress progress, LineFormat format, PartitionSender.History history) {
        if (!progress.headers().isEmpty() || format.headers().isEmpty() || progress.done() == 0) {
            return progress;
        }
        LineFormat reader = format.fresh();
        var hasSeenFirst = new AtomicBoolean();
        history.scan(Math.max(0, progress.done() - SEARCHED_RECORDS), progress.done(), record -> {
            hasSeenFirst.compareAndSet(false, record.offset() == 0);
            note(record, reader);
        });
        return progress.withHeaders(hasSeenFirst.get() ? reader.headers() : unlessNone(reader));
    }
}
