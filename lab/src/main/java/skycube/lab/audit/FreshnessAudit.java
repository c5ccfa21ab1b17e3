package skycube.lab.audit;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import skycube.cube.Span;
import skycube.lab.client.Fault;
import skycube.lab.client.Folders;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;

/**
 * Freshness and time to final, from a recording and the receipts. Freshness is measured for every batch, in each of its
 * windows, for each query, at each hub: from its receipt to the first answer that covers it. All times are
 * milliseconds.
 */
public final class FreshnessAudit {
    private static final long PROMISE_MILLIS = 15_000;

    private final Map<String, List<Receipt>> receipts;
    private final List<Fault> faults;
    private final long startMillis;
    private final Findings findings;
    private final Histogram freshness = new Histogram(3);
    private final Histogram finalLag = new Histogram(3);
    private final Histogram firstPages = new Histogram(3);
    private final Map<Track, Progress> tracks = new HashMap<>();
    private final Map<Span, List<List<Receipt>>> receiptsByWindow = new HashMap<>();
    private final SortedMap<Long, Second> seconds = new TreeMap<>();
    private RecordingEntry.Begun begun = new RecordingEntry.Begun(List.of(), List.of(), List.of());
    private long lastMillis;
    private long lastFinalAfterFaultsMillis;

    /**
     * The worst of one second: of the batches saved in it, and of the answers that came in it from 15 s into their
     * windows.
     */
    public record Second(long freshnessMillis, int width) {
        Second max(Second other) {
            return new Second(Math.max(freshnessMillis, other.freshnessMillis), Math.max(width, other.width));
        }
    }

    private record Track(int hub, int query, long start) {}

    private static final class Progress {
        /** For each site, how many of its receipts in the window are covered. */
        final int[] covered;

        boolean isFinal;

        Progress(int sites) {
            covered = new int[sites];
        }
    }

    /** From the recording and the receipts anywhere under the folder, of a run that started at that time. */
    public static FreshnessAudit of(Path folder, List<Fault> faults, long startMillis, Findings findings)
            throws IOException {
        return new FreshnessAudit(
                Folders.findOne(folder, RecordingEntry.FILE_NAME),
                ReceiptFile.readAll(folder),
                faults,
                startMillis,
                findings);
    }

    private FreshnessAudit(
            Path recording,
            Map<String, List<Receipt>> receipts,
            List<Fault> faults,
            long startMillis,
            Findings findings)
            throws IOException {
        this.receipts = receipts;
        this.faults = faults;
        this.startMillis = startMillis;
        this.findings = findings;
        RecordingEntry.read(recording, event -> {
            switch (event) {
                case RecordingEntry.Begun first -> begun = first;
                case RecordingEntry.Seen seen -> onSeen(seen);
                case RecordingEntry.Broken(String kind, String evidence) -> findings.violation(kind, evidence);
                case RecordingEntry.Ended(long millis) -> lastMillis = millis;
                case RecordingEntry.Paged(long millis) -> firstPages.recordValue(millis);
                case RecordingEntry.Sample _ -> {}
            }
        });
        reportUncovered();
    }

    Histogram freshness() {
        return freshness;
    }

    public void print(PrintStream out) {
        print(out, "freshness", freshness);
        print(out, "window's end to final", finalLag);
        print(out, "first page", firstPages);
        if (!faults.isEmpty()) {
            out.printf(
                    "%-44s %,14d%n",
                    "last fault's end to its finals, ms", Math.max(0, lastFinalAfterFaultsMillis - faultsEndMillis()));
        }
    }

    public static void print(PrintStream out, String what, Histogram millis) {
        String figures = "%,d / %,d / %,d"
                .formatted(millis.getValueAtPercentile(50), millis.getValueAtPercentile(99), millis.getMaxValue());
        out.printf("%-44s %14s%n", what + ", ms p50 / p99 / max", millis.getTotalCount() == 0 ? "none" : figures);
    }

    /** By seconds since the epoch. */
    public SortedMap<Long, Second> seconds() {
        return seconds;
    }

    private void onSeen(RecordingEntry.Seen seen) {
        lastMillis = Math.max(lastMillis, seen.millis());
        findings.count("answers followed, " + seen.state().name().toLowerCase(Locale.ROOT), 1);
        var track = new Track(seen.hub(), seen.query(), seen.start());
        Progress progress = progress(track);
        for (int site = 0; site < seen.through().length; site++) {
            if (seen.through()[site] == RecordingEntry.Seen.RULED_OUT) {
                progress.covered[site] = Integer.MAX_VALUE;
            }
            cover(track, progress, site, seen.through()[site], seen.millis());
        }
        if (seen.millis() >= seen.start() + PROMISE_MILLIS) {
            seconds.merge(seen.millis() / 1000, new Second(0, seen.width()), Second::max);
        }
        if (seen.state() == RecordingEntry.State.FINAL && !progress.isFinal) {
            progress.isFinal = true;
            onFinal(window(track), seen.millis());
        }
    }

    private void onFinal(Span window, long millis) {
        // Only where no fault came near.
        if (faults.stream()
                .allMatch(fault ->
                        millis < startMillis + fault.atMillis() || window.start() > endMillis(fault) + 60_000)) {
            finalLag.recordValue(Math.max(0, millis - window.end()));
        } else if (window.end() <= faultsEndMillis()) {
            lastFinalAfterFaultsMillis = Math.max(lastFinalAfterFaultsMillis, millis);
        }
    }

    private void cover(Track track, Progress progress, int site, long position, long millis) {
        List<Receipt> batches = receiptsIn(window(track)).get(site);
        int end = progress.covered[site];
        while (end < batches.size() && batches.get(end).position() <= position) {
            end++;
        }
        if (end > progress.covered[site]) {
            measure(track, begun.sites().get(site), batches.subList(progress.covered[site], end), millis);
            progress.covered[site] = end;
        }
    }

    private void measure(Track track, String site, List<Receipt> covered, long millis) {
        String hub = begun.hubs().get(track.hub());
        List<Fault> excusing =
                faults.stream().filter(fault -> fault.excuses(site, hub)).toList();
        long worstMillis = 0;
        long second = 0;
        for (Receipt receipt : covered) {
            long ageMillis = Math.max(0, millis - receipt.savedMillis());
            if (second != receipt.savedMillis() / 1000) {
                second = receipt.savedMillis() / 1000;
                seconds.merge(second, new Second(ageMillis, 0), Second::max);
            }
            if (excusing.isEmpty() || excusing.stream().noneMatch(fault -> excuses(fault, receipt, ageMillis))) {
                freshness.recordValue(ageMillis);
                worstMillis = Math.max(worstMillis, ageMillis);
            }
        }
        if (worstMillis > PROMISE_MILLIS) {
            findings.violation(
                    "freshness",
                    "%s@%d at %s did not cover a batch that %s saved at %d for %d ms"
                            .formatted(
                                    begun.queries().get(track.query()).name(),
                                    track.start(),
                                    hub,
                                    site,
                                    millis - worstMillis,
                                    worstMillis));
        }
    }

    /** A fault excuses the batches whose 15 s it cut into, and those saved up to 15 s after it. */
    private boolean excuses(Fault fault, Receipt receipt, long ageMillis) {
        return receipt.savedMillis() + Math.min(ageMillis, PROMISE_MILLIS) >= startMillis + fault.atMillis()
                && receipt.savedMillis() < endMillis(fault) + PROMISE_MILLIS;
    }

    private long endMillis(Fault fault) {
        return startMillis + fault.atMillis() + fault.forMillis();
    }

    /**
     * Counts each batch that no answer covered, in windows that were never answered too, as covered at the very end.
     */
    private void reportUncovered() {
        var saved = receipts.values().stream()
                .flatMap(List::stream)
                .mapToLong(Receipt::savedMillis)
                .summaryStatistics();
        long endMillis = Math.max(lastMillis, saved.getMax());
        for (int hub = 0; hub < begun.hubs().size(); hub++) {
            for (int query = 0; query < begun.queries().size(); query++) {
                RegisteredQuery standing = begun.queries().get(query);
                for (Span window : standing.windowsWithin(new Span(0, endMillis + standing.windowMillis()))) {
                    var track = new Track(hub, query, window.start());
                    for (int site = 0; site < begun.sites().size(); site++) {
                        cover(track, progress(track), site, Long.MAX_VALUE, endMillis);
                    }
                }
            }
        }
    }

    private long faultsEndMillis() {
        return faults.stream().mapToLong(this::endMillis).max().orElse(0);
    }

    private Progress progress(Track track) {
        return tracks.computeIfAbsent(track, _ -> new Progress(begun.sites().size()));
    }

    private Span window(Track track) {
        return begun.queries().get(track.query()).window(track.start());
    }

    private List<List<Receipt>> receiptsIn(Span window) {
        return receiptsByWindow.computeIfAbsent(
                window,
                _ -> begun.sites().stream()
                        .map(site -> receipts.getOrDefault(site, List.of()).stream()
                                .filter(receipt -> receipt.firstBookedMillis() < window.end()
                                        && receipt.lastBookedMillis() >= window.start())
                                .toList())
                        .toList());
    }
}
