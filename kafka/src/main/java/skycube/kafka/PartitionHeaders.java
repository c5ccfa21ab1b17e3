package skycube.kafka;

import skycube.formats.LineFormat;

/** Carries a partition's {@code #Fields} lines in its {@link Progress}, so that every member names the columns alike. */
final class PartitionHeaders {
    /** A progress that has no headers is given those among this many earlier records. Each of a CDN's files begins with them. */
    private static final long SEARCHED_RECORDS = 1_000_000;

    private PartitionHeaders() {}

    static Progress completed(Progress progress, LineFormat format, PartitionSender.History history) {
        if (!progress.headers().isEmpty() || format.headers().isEmpty() || progress.done() == 0) {
            return progress;
        }
        LineFormat reader = format.fresh();
        history.scan(
                Math.max(0, progress.done() - SEARCHED_RECORDS),
                progress.done(),
                record -> reader.noteIfHeader(PartitionSender.lineOf(record)));
        return progress.withHeaders(reader.headers());
    }
}
