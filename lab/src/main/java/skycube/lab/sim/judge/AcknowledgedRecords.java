package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.lab.sim.world.SimulatedLog;
import skycube.site.SiteLog;

/** The records that one history of a site's log has given receipts for. */
final class AcknowledgedRecords {
    /** The records of one batch that were booked in one slice. */
    private record Part(long slice, long position, long savedAt, List<LoggedRequest> hits, long late) {}

    private final String site;
    private final SimulatedLog log;
    private final TreeMap<Long, List<Part>> bySlice = new TreeMap<>();
    /** The slices in which this log lacks some records of one whose place it took. */
    private final List<Long> lostSlices = new ArrayList<>();

    AcknowledgedRecords(String site, SimulatedLog log) {
        this.site = site;
        this.log = log;
    }

    /** The receipts of an old copy of this log, or of an empty one, which takes its place now. */
    AcknowledgedRecords restoredAs(SimulatedLog copy) {
        var restored = new AcknowledgedRecords(site, copy);
        restored.lostSlices.addAll(lostSlices);
        bySlice.values().stream().flatMap(List::stream).forEach(part -> {
            if (part.position() <= copy.position()) {
                restored.add(part);
            } else {
                restored.lostSlices.add(part.slice());
            }
        });
        return restored;
    }

    /** Makes this log owe a mark of loss only where that one does. */
    AcknowledgedRecords withLossesOf(AcknowledgedRecords earlier) {
        lostSlices.retainAll(earlier.lostSlices);
        return this;
    }

    String site() {
        return site;
    }

    boolean isOf(SimulatedLog other) {
        return log == other;
    }

    long position() {
        return log.position();
    }

    Optional<Long> sealPosition(long millis) {
        return log.sealPosition(millis);
    }

    boolean hasLostRecordsOf(Span window) {
        return lostSlices.stream().anyMatch(window::contains);
    }

    void add(SiteLog.Receipt receipt, List<LoggedRequest> hits, long now) {
        hits.stream()
                .map(hit -> hit.savedAfterSeal(receipt.sealedBefore()))
                .collect(Collectors.groupingBy(hit -> Span.sliceOf(hit.booked())))
                .forEach((slice, booked) -> {
                    long late = booked.stream()
                            .filter(hit -> hit.time() < receipt.sealedBefore())
                            .count();
                    add(new Part(slice, receipt.position(), now, booked, late));
                });
    }

    Optional<SiteReceiptHistory.Saved> newest(Span window, long savedBy) {
        return parts(window, Long.MAX_VALUE)
                .filter(part -> part.savedAt() <= savedBy)
                .max(Comparator.comparingLong(Part::position))
                .map(part -> new SiteReceiptHistory.Saved(part.position(), part.savedAt()));
    }

    void collect(Span window, long through, List<LoggedRequest> into) {
        parts(window, through).forEach(part -> into.addAll(part.hits()));
    }

    long late(Span window, long through) {
        return parts(window, through).mapToLong(Part::late).sum();
    }

    private void add(Part part) {
        bySlice.computeIfAbsent(part.slice(), _ -> new ArrayList<>()).add(part);
    }

    private Stream<Part> parts(Span window, long through) {
        return bySlice.subMap(window.start(), window.end()).values().stream()
                .flatMap(List::stream)
                .filter(part -> part.position() <= through);
    }
}
