package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.formats.LineFormat;
import skycube.site.ingest.OtlpAttributeReader.Empty;
import skycube.site.ingest.OtlpMessageReader.Member;

/**
 * Turns an OpenTelemetry {@code ExportLogsServiceRequest} into lines, one for each log record. A field comes from the
 * record's attribute of that name, or else from its body's map, or else from its resource. A record that has no field
 * itself but a string for a body is taken to carry a line there, as collectors that follow files send it.
 *
 * <p>Every line repeats its resource's fields, so the lines can be far larger than the request. It pays for what it becomes.
 */
final class OtlpLogsConverter {
    /** An empty record takes two bytes to send and a hundred to hold. Collectors send 8,192 at a time. */
    private static final int MAX_RECORDS = 100_000;

    /** What a record takes while it waits, beside its values and a reference for each name. */
    private static final int RECORD_BYTES = 128;

    /** No exporter's lines come near so many times the size of its request. */
    private static final int MAX_EXPANSION = 500;

    private static final long NANOS_PER_MILLI = 1_000_000;

    private static final Member[] OF_RECORD = {Member.ATTRIBUTES, Member.TIME, Member.OBSERVED_TIME, Member.BODY};

    private final OtlpMessageReader in;
    private final RequestMemoryBudget.Share share;

    /** The members that the syntax reads, the columns, and the members that only show whether a record is a request. */
    private final List<String> names;

    /** The places of the names that a record may have values of, other than a log agent's time. */
    private final int[] ownPlaces;

    private final int timePlace;
    /** When a collector read a record is the last choice for its time. */
    private final int observedPlace;

    private final OtlpAttributeReader attributes;
    private final OtlpLineWriter lines;
    private int recordCount;

    private final class LogRecord {
        final @Nullable Object[] values = new Object[names.size()];
        byte @Nullable [] body;
        long timeNanos;
        long observedNanos;

        void addMissing(@Nullable Object[] others) {
            for (int place = 0; place < values.length; place++) {
                addMissing(place, others[place]);
            }
        }

        void addMissing(int place, @Nullable Object other) {
            if (other != null && !hasValue(place)) {
                values[place] = other;
            }
        }

        boolean hasValue(int place) {
            return values[place] != null && values[place] != Empty.VALUE;
        }

        boolean hasOwnValues() {
            for (int place : ownPlaces) {
                if (hasValue(place)) {
                    return true;
                }
            }
            return false;
        }

        /** It is 0 if the record has no time. */
        long millis() {
            return (timeNanos != 0 ? timeNanos : observedNanos) / NANOS_PER_MILLI;
        }
    }

    private OtlpLogsConverter(OtlpMessageReader in, LineSyntax syntax, Schema schema, RequestMemoryBudget.Share share)
            throws IOException {
        this.in = in;
        this.share = share;
        Set<String> members = syntax.members(schema);
        Set<String> ofMessages = syntax.mapping() instanceof LineFormat format ? format.fieldsOfMessages() : Set.of();
        names = Stream.of(
                        members,
                        ofMessages,
                        schema.fields().stream().map(Column::name).toList())
                .flatMap(Collection::stream)
                .distinct()
                .sorted()
                .toList();
        ownPlaces = IntStream.range(0, names.size())
                .filter(place -> members.contains(names.get(place))
                        && LenientValueParser.TIME_MEMBERS.indexOf(names.get(place)) <= 0)
                .toArray();
        timePlace = names.indexOf(LineLimits.TIME_FIELD);
        observedPlace = syntax.isLoose() && members.contains(LenientValueParser.OTLP_TIME)
                ? names.indexOf(LenientValueParser.OTLP_TIME)
                : timePlace;
        attributes = new OtlpAttributeReader(in, names, share);
        lines = new OtlpLineWriter(names, syntax.mapping() != null, schema, share);
    }

    static InputStream toLines(OtlpMessageReader in, LineSyntax syntax, Schema schema, RequestMemoryBudget.Share share)
            throws IOException {
        var logs = new OtlpLogsConverter(in, syntax, schema, share);
        for (in.enterRequest(); in.next(Member.RESOURCE_LOGS) != null; ) {
            logs.readResourceLogs();
        }
        share.growFor((int) logs.lines.length()); // They are parsed like a body of that length.
        return logs.lines.replay();
    }

    /** The resource may come after its records, so they wait for it. */
    private void readResourceLogs() throws IOException {
        @Nullable Object[] resource = new Object[names.size()];
        var records = new ArrayList<LogRecord>();
        in.enter();
        while (in.next(Member.RESOURCE, Member.SCOPE_LOGS) instanceof Member member) {
            in.enter();
            while (member == Member.RESOURCE && in.next(Member.RESOURCE_ATTRIBUTES) != null) {
                attributes.readInto(resource);
            }
            while (member == Member.SCOPE_LOGS && in.next(Member.LOG_RECORDS) != null) {
                records.add(readRecord());
            }
        }
        for (LogRecord record : records) {
            write(record, resource);
        }
    }

    private LogRecord readRecord() throws IOException {
        if (++recordCount > MAX_RECORDS) {
            throw new BodyException(
                    BodyException.Reason.TOO_LARGE, "a request may hold " + MAX_RECORDS + " log records at most");
        }
        share.growBy(RECORD_BYTES + (long) Long.BYTES * names.size());
        var record = new LogRecord();
        @Nullable Object[] inBody = new Object[names.size()];
        in.enter();
        while (in.next(OF_RECORD) instanceof Member member) {
            switch (member) {
                case TIME -> record.timeNanos = in.fixedInteger();
                case OBSERVED_TIME -> record.observedNanos = in.fixedInteger();
                case ATTRIBUTES -> attributes.readInto(record.values);
                default -> readBody(record, inBody);
            }
        }
        record.addMissing(inBody);
        return record;
    }

    private void readBody(LogRecord record, @Nullable Object[] entries) throws IOException {
        in.enter();
        while (in.next(Member.STRING, Member.MAP) instanceof Member member) {
            if (member == Member.STRING) {
                record.body = in.text();
            } else {
                attributes.readMapInto(entries);
            }
        }
    }

    private void write(LogRecord record, @Nullable Object[] resource) throws IOException {
        if (record.body instanceof byte[] line && !record.hasOwnValues()) {
            lines.writeCarried(line, record.millis(), resource);
        } else {
            record.addMissing(resource);
            int place = record.timeNanos != 0 ? timePlace : observedPlace;
            if (place >= 0 && record.millis() != 0) {
                record.addMissing(place, record.millis());
            }
            lines.writeValues(record.values);
        }
        if (lines.length() > MAX_EXPANSION * in.bytesRead()) {
            throw new BodyException(
                    BodyException.Reason.TOO_LARGE,
                    "with their resource's fields, the records are over %d times as large as the request"
                            .formatted(MAX_EXPANSION));
        }
    }
}
