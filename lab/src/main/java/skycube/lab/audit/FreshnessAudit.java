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
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.lab.client.Fault;
import skycube.lab.client.Folders;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;

/**
 * Freshness and time to final, from a recording and the receipts. Freshness is measured for every batch, in each of its
 * windows, for each query, at each hub: from its receipt to the first answer that covers it. Unfollowed queries are judged by their cold reads. All times are
 * milliseconds.
 */
public final class FreshnessAudit {
    static final long PROMISE_MILLIS = 15_000;

    private final Map<String, List<Receipt>> receipts;
    private final List<Fault> faults;
    private final long startMillis;
    private final Findings findings;
    private final AnswerTimes times = new AnswerTimes();
    private final SortedMap<String, Histogram> byHub = new TreeMap<>();
    private final StalestAnswersByKill kills;
    private final Map<Integer, QueryKind> kinds = new HashMap<>();
    private final Map<Track, Progress> tracks = new HashMap<>();
    private final Map<Span, List<List<Receipt>>> receiptsByWindow = new HashMap<>();
    private final SortedMap<Long, Second> seconds = new TreeMap<>();
    private RecordingEntry.Begun begun = new RecordingEntry.Begun(List.of(), List.of(), List.of(), List.of());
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
        final QueryKind kind;

        /** For each site, its receipts in the window, and how many of those are covered. */
        final List<List<Receipt>> receipts;

        final int[] covered;

        /** The best of the answers that had every site's seal. */
        RecordingEntry.@Nullable State sealedState;

        Progress(QueryKind kind, List<List<Receipt>> receipts) {
            this.kind = kind;
            this.receipts = receipts;
            covered = new int[receipts.size()];
        }

        boolean isBefore(RecordingEntry.State state) {
            return sealedState == null || sealedState.compareTo(state) < 0;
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
        kills = new StalestAnswersByKill(faults);
        RecordingEntry.read(recording, event -> {
            switch (event) {
                case RecordingEntry.Begun first -> begun = first;
                case RecordingEntry.Seen seen -> onSeen(seen);
                case RecordingEntry.Broken(String kind, String evidence) -> findings.violation(kind, evidence);
                case RecordingEntry.Ended(long millis) -> lastMillis = millis;
                case RecordingEntry.Paged(long millis) -> times.firstPages.recordValue(millis);
                case RecordingEntry.ColdRead read -> onColdRead(read);
                case RecordingEntry.ColdReadFailed _ -> findings.count("cold reads that failed", 1);
                case RecordingEntry.Sample _ -> {}
            }
        });
        reportUncovered();
    }

    public AnswerTimes times() {
        return times;
    }

    public void print(PrintStream out) {
        times.print(out);
        kills.print(out);
        if (!faults.isEmpty()) {
            byHub.forEach((hub, millis) -> print(out, "freshness at " + hub, millis));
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
        if (seen.isSealed() && seen.millis() >= window(track).end()) {
            onSealed(window(track), progress, seen);
        }
    }

    private void onSealed(Span window, Progress progress, RecordingEntry.Seen seen) {
        long millis = seen.millis();
        boolean isFinal = seen.state() == RecordingEntry.State.FINAL;
        // Only windows with traffic count, and only where no fault came near.
        boolean isCalm = faults.stream()
                .allMatch(
                        fault -> millis < startMillis + fault.atMillis() || window.start() > endMillis(fault) + 60_000);
        if (isCalm && progress.receipts.stream().anyMatch(batches -> !batches.isEmpty())) {
            Consumer<Histogram> record = histogram -> histogram.recordValue(millis - window.end());
            if (progress.sealedState == null) {
                record.accept(times.toSealed);
            }
            if (progress.isBefore(RecordingEntry.State.EXACT) && seen.state() != RecordingEntry.State.DEGRADED) {
                record.accept(times.toExact);
            }
            if (progress.isBefore(RecordingEntry.State.FINAL) && isFinal) {
                record.accept(times.toFinal);
                record.accept(times.toFinalByKind.computeIfAbsent(progress.kind, _ -> AnswerTimes.histogram()));
            }
        } else if (isFinal && progress.isBefore(RecordingEntry.State.FINAL) && window.end() <= faultsEndMillis()) {
            lastFinalAfterFaultsMillis = Math.max(lastFinalAfterFaultsMillis, millis);
        }
        progress.sealedState = progress.isBefore(seen.state()) ? seen.state() : progress.sealedState;
    }

    private void onColdRead(RecordingEntry.ColdRead read) {
        findings.count("cold reads", 1);
        times.coldReads.recordValue(Math.max(0, read.answers().getFirst().millis() - read.askedMillis()));
        for (int site = 0; site < begun.sites().size(); site++) {
            measureColdRead(read, site);
        }
    }

    /** The oldest batch that the answers lack says how stale they are. */
    private void measureColdRead(RecordingEntry.ColdRead read, int site) {
        long runMillis = read.askedMillis() - startMillis;
        for (RecordingEntry.Seen seen : read.answers()) {
            var track = new Track(seen.hub(), seen.query(), seen.start());
            if (seen.through()[site] == RecordingEntry.Seen.RULED_OUT) {
                return;
            }
            for (Receipt receipt : receiptsIn(window(track)).get(site)) {
                if (receipt.position() > seen.through()[site]) {
                    long ageMillis = Math.max(0, seen.millis() - receipt.savedMillis());
                    if (!isExcused(track, site, receipt, ageMillis)) {
                        times.unfollowed.record(runMillis, ageMillis);
                        requireFresh("cold-freshness", track, site, seen.millis(), ageMillis);
                    }
                    return;
                }
            }
        }
        times.unfollowed.record(runMillis, 0);
    }

    private void cover(Track track, Progress progress, int site, long position, long millis) {
        List<Receipt> batches = progress.receipts.get(site);
        int end = progress.covered[site];
        while (end < batches.size() && batches.get(end).position() <= position) {
            end++;
        }
        if (end > progress.covered[site]) {
            measure(track, progress.kind, site, batches.subList(progress.covered[site], end), millis);
            progress.covered[site] = end;
        }
    }

    private void measure(Track track, QueryKind kind, int site, List<Receipt> covered, long millis) {
        Histogram ofSite = times.followedBySite.computeIfAbsent(begun.sites().get(site), _ -> AnswerTimes.histogram());
        Histogram ofKind = times.followedByKind.computeIfAbsent(kind, _ -> AnswerTimes.histogram());
        Histogram ofHub = byHub.computeIfAbsent(begun.hubs().get(track.hub()), _ -> AnswerTimes.histogram());
        long worstMillis = 0;
        long second = 0;
        for (Receipt receipt : covered) {
            long ageMillis = Math.max(0, millis - receipt.savedMillis());
            if (second != receipt.savedMillis() / 1000) {
                second = receipt.savedMillis() / 1000;
                seconds.merge(second, new Second(ageMillis, 0), Second::max);
            }
            if (!isExcused(track, site, receipt, ageMillis)) {
                times.followed.record(receipt.savedMillis() - startMillis, ageMillis);
                ofSite.recordValue(ageMillis);
                ofKind.recordValue(ageMillis);
                ofHub.recordValue(ageMillis);
                worstMillis = Math.max(worstMillis, ageMillis);
            }
        }
        requireFresh("freshness", track, site, millis, worstMillis);
    }

    private void requireFresh(String kind, Track track, int site, long millis, long ageMillis) {
        kills.record(
                millis - ageMillis - startMillis,
                ageMillis,
                () -> "%s, window from %d s, at %.1f s"
                        .formatted(
                                begun.query(track.query()).name(),
                                (track.start() - startMillis) / 1000,
                                (millis - startMillis) / 1e3));
        if (ageMillis > PROMISE_MILLIS) {
            findings.violation(
                    kind,
                    begun.query(track.query()).name() + "@" + track.start() + " at "
                            + begun.hubs().get(track.hub())
                            + " did not cover a batch that " + begun.sites().get(site) + " saved at "
                            + (millis - ageMillis)
                            + " for " + ageMillis + " ms");
        }
    }

    private boolean isExcused(Track track, int site, Receipt receipt, long ageMillis) {
        for (Fault fault : faults) {
            if (excuses(fault, receipt, ageMillis)
                    && fault.excuses(begun.sites().get(site), begun.hubs().get(track.hub()))) {
                return true;
            }
        }
        return false;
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
                    Progress progress = progress(track);
                    for (int site = 0; site < begun.sites().size(); site++) {
                        cover(track, progress, site, Long.MAX_VALUE, endMillis);
                    }
                }
            }
        }
    }

    private long faultsEndMillis() {
        return faults.stream().mapToLong(this::endMillis).max().orElse(0);
    }

    private Progress progress(Track track) {
        return tracks.computeIfAbsent(
                track,
                _ -> new Progress(
                        kinds.computeIfAbsent(
                                track.query(),
                                query -> QueryKind.of(begun.query(query).sql())),
                        receiptsIn(window(track))));
    }

    private Span window(Track track) {
        return begun.query(track.query()).window(track.start());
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
