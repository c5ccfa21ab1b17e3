package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.Courier;
import skycube.shipper.delivery.SiteMarks;

/** Keeps the contract's rule of sequences, and can end the shipper just before or just after it saves a batch. */
final class FakeSite implements Courier.Destination {
    static final class Crash extends RuntimeException {}

    final List<String> saved = new ArrayList<>();
    BooleanSupplier crashes = () -> false;
    /** Requests about marks have their own, so that they do not shift what a seed draws for batches and files. */
    BooleanSupplier crashesAtMarks = () -> false;

    private final String name;
    private final Set<String> marks = new HashSet<>();
    private final Map<String, Batch> newestByProducer = new HashMap<>();

    FakeSite(String name) {
        this.name = name;
    }

    @Override
    public Courier.Reply post(Batch batch) {
        boolean isMark = batch.producer().startsWith(SiteMarks.PREFIX);
        // A batch's mark that meets the wrong site is refused in place of the batch.
        boolean standsForBatch = batch.sequence() > 0 && !batch.site().equals(name);
        maybeCrash(isMark && !standsForBatch ? crashesAtMarks : crashes);
        if (!batch.site().equals(name)) {
            return new Courier.Reply(421, "{\"site\": \"" + name + "\"}", 0);
        }
        if (isMark) {
            if (batch.sequence() > 0) {
                marks.add(batch.producer());
            }
            boolean isKnown = batch.sequence() == 0 && marks.contains(batch.producer());
            return new Courier.Reply(isKnown ? 409 : 400, "{\"rejected_count\": 0}", 0);
        }
        Batch newest = newestByProducer.get(batch.producer());
        if (newest == null || batch.sequence() > newest.sequence()) {
            newestByProducer.put(batch.producer(), batch);
            saved.addAll(
                    new String(Zstd.decompress(batch.body()), UTF_8).lines().toList());
        } else if (batch.sequence() < newest.sequence() || !Arrays.equals(batch.body(), newest.body())) {
            return new Courier.Reply(409, "{}", 0);
        }
        maybeCrash(crashes);
        return new Courier.Reply(200, "{\"rejected_count\": 0}", 0);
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
