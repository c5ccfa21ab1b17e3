package skycube.lab.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.formats.FormatResolver;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Replay;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.StockLogWriter;
import skycube.lab.traffic.Traffic;
import skycube.site.SiteTime;
import skycube.site.ingest.LineSyntax;
import skycube.site.ingest.NdjsonReader;
import skycube.site.ingest.ParsedBody;

@Command(
        name = "intake",
        showDefaultValues = true,
        description = "Lab: compare readers of NDJSON, and formats for batches, on the same records and one core.")
public final class IntakeCommand implements Subcommand, Callable<Integer> {
    private static final long NOW = 1_800_000_000_000L;
    private static final long BATCH_MILLIS = 100;
    private static final int ROUNDS = 7;
    /** What a CDN logs besides. Many short members cost a reader more than one long one. */
    private static final String OTHER_MEMBERS = """
            ,"client":"203.0.113.77","method":"GET","scheme":"https","http_version":"2.0","cache_status":"HIT",\
            "country":"PT","asn":64496,"tls":{"protocol":"TLSv1.3","early_data":false},"upstream_ms":12.5,\
            "referer":"https://news.example/2027/01/some-article","request_id":"5f0c9a1e7b3d4c62a8e1f09b2d7c6e34",\
            "user_agent":"Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0"}
            """;

    @Option(names = "--records", description = "In all.")
    private int records = 500_000;

    @Option(names = "--batch", description = "Records in a batch.")
    private int batchSize = 2_500;

    @Option(names = "--replay", paramLabel = "FILE", description = "Take the records of this NDJSON file instead.")
    private @Nullable Path replay;

    @Option(
            names = "--stock-formats",
            arity = "0..1",
            split = ", ?",
            fallbackValue = FormatResolver.STOCK,
            paramLabel = "NAME",
            description = "Time a site's reading of stock log formats instead: of those, or of all.")
    private List<String> stockFormats = List.of();

    private interface Work<T> {
        Object on(T input) throws IOException;
    }

    @Override
    public Integer call() throws IOException, SQLException {
        if (batchSize < 1 || records < batchSize) {
            throw new CommandFailure("--batch must be 1 or more, and --records no less");
        }
        RequestSource source = replay != null ? Replay.of(replay, 0) : new Traffic(Profile.DEFAULT, "fra");
        if (!stockFormats.isEmpty()) {
            for (String format : stockFormats) {
                timeStockFormat(format, source);
            }
            return 0;
        }
        List<byte[]> bodies = LongStream.range(0, records / batchSize)
                .map(index -> NOW - BATCH_MILLIS * (records / batchSize - index))
                .mapToObj(from -> source.lines(batchSize, from, from + BATCH_MILLIS))
                .toList();
        records = bodies.size() * batchSize;
        compareReaders(bodies);
        compareReaders(bodies.stream().map(IntakeCommand::withOtherMembers).toList());
        compareFormats(bodies);
        return 0;
    }

    private void timeStockFormat(String format, RequestSource source) throws IOException {
        records -= records % batchSize;
        var log = new StockLogWriter(format);
        var bodies = new ArrayList<byte[]>();
        var body = ByteBuffer.allocate(batchSize * 2_000);
        for (int record = 1; record <= records; record++) {
            log.write(source.next(NOW), NOW - (records - record) / 100, body);
            if (record % batchSize == 0) {
                bodies.add(Arrays.copyOf(body.array(), body.position()));
                body.clear();
            }
        }
        var reader = new NdjsonReader(Schema.CDN);
        double nanos = nanosPerRecord(bodies, lines -> {
            ParsedBody parsed = reader.read(
                    new ByteArrayInputStream(lines), LineSyntax.of(format, "", Schema.CDN), SiteTime.exactly(NOW));
            if (parsed.batch().size() != batchSize) {
                throw new IOException(
                        format + " lost lines: " + parsed.badLines().getFirst());
            }
            return parsed;
        });
        System.out.printf("%-15s lines of %.0f bytes: %.0f ns a line%n", format, bytesPerRecord(bodies), nanos);
    }

    private void compareReaders(List<byte[]> bodies) throws IOException {
        var ours = new NdjsonReader(Schema.CDN);
        var jackson = new JacksonReader(Schema.CDN);
        System.out.printf(
                "lines of %.0f bytes: ours %.0f ns a line, Jackson %.0f%n",
                bytesPerRecord(bodies),
                nanosPerRecord(bodies, body -> ours.read(new ByteArrayInputStream(body), NOW)),
                nanosPerRecord(bodies, jackson::read));
    }

    private void compareFormats(List<byte[]> bodies) throws IOException, SQLException {
        var reader = new NdjsonReader(Schema.CDN);
        var batches = new ArrayList<Batch>();
        for (byte[] body : bodies) {
            batches.add(reader.read(new ByteArrayInputStream(body), NOW).batch());
        }
        System.out.printf("%nfor a record                       bytes  encode ns  decode ns%n");
        measure(
                "packed numbers, zstd text",
                batches,
                BatchCodec::encode,
                bytes -> BatchCodec.decode(Schema.CDN, bytes));
        measure(
                "byte planes, each under zstd",
                batches,
                BytePlaneBatchCodec::encode,
                bytes -> BytePlaneBatchCodec.decode(Schema.CDN, bytes));
        measure("the lines under zstd, not parsed", bodies, body -> Zstd.compress(body, 1), Zstd::decompress);
        try (var parquet = new ParquetTrial(bodies)) {
            print("Parquet, about a batch to a group", parquet.measure(batchSize));
            print("Parquet, 122,880 rows to a group", parquet.measure(122_880));
        }
    }

    private <T> void measure(String name, List<T> inputs, Function<T, byte[]> encode, Work<byte[]> decode)
            throws IOException {
        List<byte[]> encoded = inputs.stream().map(encode).toList();
        print(
                name,
                new CostPerRecord(
                        bytesPerRecord(encoded),
                        nanosPerRecord(inputs, encode::apply),
                        nanosPerRecord(encoded, decode)));
    }

    private static void print(String name, CostPerRecord cost) {
        System.out.printf("%-34s %5.1f %10.0f %10.0f%n", name, cost.bytes(), cost.encodeNanos(), cost.decodeNanos());
    }

    /** Of the fastest round, which is the one least disturbed by the compiler and by other processes. */
    private <T> double nanosPerRecord(List<T> inputs, Work<T> work) throws IOException {
        Object[] results = new Object[2];
        long fastest = Long.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            long began = System.nanoTime();
            for (T input : inputs) {
                results[round % results.length] = work.on(input);
            }
            fastest = Math.min(fastest, System.nanoTime() - began);
        }
        Reference.reachabilityFence(results);
        return (double) fastest / records;
    }

    private double bytesPerRecord(List<byte[]> all) {
        return all.stream().mapToDouble(bytes -> bytes.length).sum() / records;
    }

    private static byte[] withOtherMembers(byte[] body) {
        return new String(body, UTF_8).replace("}\n", OTHER_MEMBERS).getBytes(UTF_8);
    }
}
