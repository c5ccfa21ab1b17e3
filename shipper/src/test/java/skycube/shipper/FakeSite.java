package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import skycube.formats.Json;
import skycube.formats.LineFormat;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.FileFingerprintClient;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.RetryingSender;

/**
 * Keeps the documented rules of sequences, receipts and leases, and can end the shipper just before or just after it
 * saves a batch.
 */
final class FakeSite implements RetryingSender.Destination {
    static final class Crash extends RuntimeException {}

    final List<String> saved = Collections.synchronizedList(new ArrayList<>());
    BooleanSupplier crashes = () -> false;
    /** Requests about marks have their own, so that they do not shift what a seed draws for batches and files. */
    BooleanSupplier crashesAtMarks = () -> false;

    Predicate<String> rejects = line -> line.contains("skycube_unfit") || line.equals("{}");
    /** Why the site is out of service, if it is. */
    volatile String outOfService = "";

    volatile long sealedBeforeMillis;
    long untilMillis = Long.MAX_VALUE;

    final List<String> rejected = new ArrayList<>();
    /** The time of each lease that is held. */
    final Map<String, Long> leases = new ConcurrentHashMap<>();
    /** It runs whenever a request has changed a lease. */
    Runnable onLease = () -> {};

    private final Map<String, RetryingSender.Reply> receipts = new HashMap<>();
    private final Map<String, Long> givenBackAt = new HashMap<>();
    private final String name;
    private final Map<String, Long> marks = new HashMap<>();
    private final Map<String, Batch> newestByProducer = new HashMap<>();

    FakeSite(String name) {
        this.name = name;
    }

    @Override
    public RetryingSender.Reply post(Batch batch) {
        boolean isMark = batch.producer().startsWith(FileFingerprintClient.PREFIX);
        // A batch's mark that meets the wrong site is refused in place of the batch.
        boolean standsForBatch = batch.sequence() > 0 && !batch.site().equals(name);
        maybeCrash(isMark && !standsForBatch ? crashesAtMarks : crashes);
        if (!batch.site().equals(name)) {
            return new RetryingSender.Reply(421, "{\"site\": \"" + name + "\"}", 0);
        }
        if (isMark) {
            long first = marks.getOrDefault(batch.producer(), batch.sequence());
            boolean isKnown = batch.sequence() != 1 && first != batch.sequence();
            if (batch.sequence() > 0) {
                marks.putIfAbsent(batch.producer(), batch.sequence());
            }
            return new RetryingSender.Reply(
                    isKnown ? 409 : 400, "{\"rejected_count\": 0, \"newest_sequence\": %d}".formatted(first), 0);
        }
        Batch newest = newestByProducer.get(batch.producer());
        if (newest == null || batch.sequence() > newest.sequence()) {
            if (!outOfService.isEmpty()) {
                return new RetryingSender.Reply(
                        503,
                        "{\"out_of_service\": \"%s\", \"detail\": \"this site is out of service\"}"
                                .formatted(outOfService),
                        0);
            }
            newestByProducer.put(batch.producer(), batch);
            receipts.put(batch.producer(), save(new String(Zstd.decompress(batch.body()), UTF_8).split("\n")));
        } else if (batch.sequence() < newest.sequence() || !Arrays.equals(batch.body(), newest.body())) {
            return new RetryingSender.Reply(409, "{}", 0);
        }
        if (batch.sentThroughMillis().isPresent()
                && receipts.get(batch.producer()).status() == 200) {
            changeLease(new LeaseChange(batch.producer(), batch.sequence(), batch.sentThroughMillis()));
        }
        maybeCrash(crashes);
        return receipts.get(batch.producer());
    }

    @Override
    public RetryingSender.Reply changeLease(LeaseChange change) {
        if (change.sentThroughMillis().isEmpty()) {
            leases.remove(change.producer());
            givenBackAt.put(change.producer(), change.sequence());
        } else if (change.sequence() > givenBackAt.getOrDefault(change.producer(), -1L)) {
            leases.merge(change.producer(), change.sentThroughMillis().getAsLong(), Math::max);
        }
        onLease.run();
        return new RetryingSender.Reply(200, "{\"sealed_before\": " + sealedBeforeMillis + "}", 0);
    }

    private RetryingSender.Reply save(String[] lines) {
        ObjectNode receipt = Json.object();
        var listed = receipt.putArray("rejected");
        var ranges = receipt.putArray("rejected_lines");
        int before = saved.size();
        int uncounted = 0;
        for (int number = 1; number <= lines.length; number++) {
            String line = lines[number - 1];
            if (!line.isBlank() && rejects.test(line)) {
                rejected.add(line);
                ranges.addArray().add(number).add(number);
                if (listed.size() < 100) {
                    listed.addObject().put("line", number).put("error", "agent: missing");
                }
            } else if (!line.isBlank()) {
                saved.add(line);
                uncounted += untilMillis < Long.MAX_VALUE
                                && LineFormat.json()
                                                .millisOfLine(line.getBytes(UTF_8))
                                                .orElseThrow()
                                        >= untilMillis
                        ? 1
                        : 0;
            }
        }
        receipt.put("rejected_count", ranges.size())
                .put("uncounted", uncounted)
                .putObject("in_service")
                .put("until", untilMillis);
        return new RetryingSender.Reply(saved.size() > before ? 200 : 400, receipt.toString(), 0);
    }

    /** The saved lines without headers and blank lines, which a real site does not save. */
    List<String> records() {
        return saved.stream().filter(line -> line.contains("\"ts\"")).toList();
    }

    private static void maybeCrash(BooleanSupplier crashes) {
        if (crashes.getAsBoolean()) {
            throw new Crash();
        }
    }
}
