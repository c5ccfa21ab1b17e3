package skycube.app.site;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.http.SiteHeaderCheck;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.NullText;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.aggregate.RecordMatcher;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.duckdb.SharedCapacity;
import skycube.outer.ReaderScope;
import skycube.site.CommittedRecords;
import skycube.site.log.state.PossibleLosses;
import skycube.sql.Plan;
import skycube.sql.RowLevelAccessFilter;
import skycube.wire.FleetSite;

/** {@code GET /v1/records}: the saved records of a span, from which anyone can compute a final answer again. */
final class ExportApi {
    /** Each reads the disk and takes a core, which saving records needs more. One token may have four. */
    private static final int MAX_EXPORTS = 6;

    private static final int WRITE_BYTES = 64 << 10;

    private final Supplier<FleetSite> member;
    private final Supplier<Schema> schema;
    private final CommittedRecords saved;
    private final Supplier<PossibleLosses> possibleLosses;
    private final ReadBarrier barrier;
    private final SharedCapacity places = new SharedCapacity(MAX_EXPORTS);

    ExportApi(
            Supplier<FleetSite> member,
            Supplier<Schema> schema,
            CommittedRecords saved,
            Supplier<PossibleLosses> possibleLosses,
            ReadBarrier barrier) {
        this.member = member;
        this.schema = schema;
        this.saved = saved;
        this.possibleLosses = possibleLosses;
        this.barrier = barrier;
    }

    void export(HttpCall call) throws IOException, InterruptedException {
        SiteHeaderCheck.requireSite(call, member.get().name());
        call.noteReadOfRecords();
        if (!call.canBreakOff()) {
            throw new Problem(
                    505,
                    "an export needs HTTP/1.1, or one that broke off would look whole. In nginx, set"
                            + " `proxy_http_version 1.1`");
        }
        long from = required(call, "from");
        long to = required(call, "to");
        if (from > to) {
            throw new Problem(400, "from must not be after to");
        }
        String owner = call.bearer();
        if (!places.tryTake(owner, 1)) {
            throw new Problem(
                    429, "this token has its share of this node's " + MAX_EXPORTS + " exports at a time; try another");
        }
        try {
            stream(call, from, to);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            places.giveBack(owner, 1);
        }
    }

    private void stream(HttpCall call, long from, long to) throws IOException, InterruptedException {
        Function<PositionedBatch, int[]> visible = visibleTo(call.scope(), from);
        AppliedPositionTracker.Mark mark = barrier.await(to, ReadBarrier.LIMIT_MILLIS);
        requireKept(from);
        call.replyHeader("Skycube-Through", Long.toString(mark.position()))
                .replyHeader("Skycube-Sealed-Before", Long.toString(mark.sealedBefore()));
        var slices = new Span(Span.sliceOf(from), Span.sliceOf(to + Span.SLICE_MILLIS - 1));
        PossibleLosses losses = possibleLosses.get();
        if (losses.isRefusedIn(slices)) {
            call.replyHeader("Skycube-Data-Loss", "refused");
        } else if (losses.isKnownIn(slices, member.get())) {
            call.replyHeader("Skycube-Data-Loss", "known");
        } else if (losses.isUnsettledIn(slices)) {
            call.replyHeader("Skycube-Data-Loss", "possible");
        }
        JsonGenerator json =
                Json.MAPPER.createGenerator(new BufferedOutputStream(call.stream("application/x-ndjson"), WRITE_BYTES));
        json.setRootValueSeparator(null);
        List<Column.Field> fields = schema.get().fields();
        saved.scan(slices, mark.position(), batch -> {
            if (!call.isConnected()) { // No write would tell while no record meets the token's condition.
                throw new UncheckedIOException(new EOFException("the client is gone"));
            }
            write(batch, visible.apply(batch), fields, from, to, json);
        });
        requireKept(from); // Some may have expired meanwhile, and a part must not pass for the whole.
        json.flush();
    }

    /** Gives the places of a batch's records that are in that scope. A span goes by the site's region at its start. */
    private Function<PositionedBatch, int[]> visibleTo(ReaderScope scope, long from) {
        if (!(scope.condition().orElse(null) instanceof String condition)) {
            return booked -> IntStream.range(0, booked.batch().size()).toArray();
        }
        Plan plan = RowLevelAccessFilter.of(schema.get(), condition).count();
        SiteLocation place = member.get().placeAt(from);
        return plan.covers(place)
                ? new RecordMatcher(
                        ViewLocationSpecializer.bind(plan.view(), place).filter())::matching
                : _ -> new int[0];
    }

    private void write(
            PositionedBatch booked, int[] records, List<Column.Field> fields, long from, long to, JsonGenerator json) {
        try {
            for (int record : records) {
                if (from <= booked.time(record) && booked.time(record) < to) {
                    writeRecord(booked, record, fields, json);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeRecord(PositionedBatch booked, int record, List<Column.Field> fields, JsonGenerator json)
            throws IOException {
        json.writeStartObject();
        json.writeNumberField("ts", booked.batch().times()[record]);
        for (Column.Field field : fields) {
            json.writeFieldName(field.name());
            switch (booked.batch().values(field)) {
                case Batch.Integers(long[] values) when values[record] == Column.NULL -> json.writeNull();
                case Batch.Integers(long[] values) -> json.writeNumber(values[record]);
                case Batch.Texts(int _, byte[] bytes, int[] offsets, int[] codes) -> {
                    int entry = codes[record];
                    if (NullText.is(bytes, offsets[entry], offsets[entry + 1])) {
                        json.writeNull();
                    } else {
                        json.writeUTF8String(bytes, offsets[entry], offsets[entry + 1] - offsets[entry]);
                    }
                }
            }
        }
        json.writeNumberField("position", booked.position());
        json.writeNumberField("booked", booked.time(record));
        json.writeEndObject();
        json.writeRaw('\n');
    }

    private void requireKept(long from) {
        long keptFrom = saved.keptFrom();
        if (from < keptFrom) {
            throw new Problem(410, "records booked before " + keptFrom + " have expired").with("kept_from", keptFrom);
        }
    }

    private static long required(HttpCall call, String name) {
        return call.number(name)
                .orElseThrow(() -> new Problem(400, name + ": missing; give milliseconds since the epoch"));
    }
}
