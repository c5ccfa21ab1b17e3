package skycube.kafka;

import java.util.List;
import java.util.stream.Stream;
import skycube.formats.LineFormat;

/** Carries a partition's {@code #Fields} lines in its {@link Progress}, so that every member names the columns alike. */
final class PartitionHeaders {
    /** A progress that has no headers is given those among this many earlier records. Each of a CDN's files begins with them. */
    private static final long SEARCHED_RECORDS = 1_000_000;

    /** Tells a partition that has had no header from one that was not searched. No format takes it for a header. */
    private static final String SEARCHED = "#";

    private PartitionHeaders() {}

    /** What a reader has learnt beyond the format's own names. */
    static List<String> of(LineFormat reader) {
        List<String> usual = reader.fresh().headers();
        return usual.isEmpty()
                ? List.of()
                : Stream.concat(
                                Stream.of(SEARCHED),
                                reader.headers().stream().filter(header -> !usual.contains(header)))
                        .toList();
    }

    static Progress completed(Progress progress, LineFormat format, PartitionSender.History history) {
        if (!progress.headers().isEmpty() || format.headers().isEmpty() || progress.done() == 0) {
            return progress;
        }
        LineFormat reader = format.fresh();
        history.scan(
                Math.max(0, progress.done() - SEARCHED_RECORDS),
                progress.done(),
                record -> reader.noteIfHeader(PartitionSender.lineOf(record)));
        return progress.withHeaders(of(reader));
    }
}
