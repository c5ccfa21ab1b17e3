package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.lab.sim.world.SimulatedSite;
import skycube.site.SiteLog;

/** What one site has given receipts for. */
public final class History {
    /** The records of one batch that were booked in one slice. */
    private record Part(long position, long savedAt, List<Hit> hits, long late) {}

    private final SimulatedSite site;
    private final TreeMap<Long, List<Part>> bySlice = new TreeMap<>();

    public History(SimulatedSite site) {
        this.site = site;
    }

    public void add(SiteLog.Receipt receipt, List<Hit> hits, long now) {
        hits.stream()
                .collect(Collectors.groupingBy(hit -> Span.sliceOf(Math.max(hit.time(), receipt.sealedBefore()))))
                .forEach((slice, booked) -> {
                    long late = booked.stream()
                            .filter(hit -> hit.time() < receipt.sealedBefore())
                            .count();
                    bySlice.computeIfAbsent(slice, _ -> new ArrayList<>())
                            .add(new Part(receipt.position(), now, booked, late));
                });
    }

    public SimulatedSite site() {
        return site;
    }

    /** A batch, and when it was saved. */
    public record Saved(long position, long at) {}

    /** The window's last batch among those that were saved by that time. */
    public Optional<Saved> newest(Span window, long savedBy) {
        return parts(window, Long.MAX_VALUE)
                .filter(part -> part.savedAt() <= savedBy)
                .max(Comparator.comparingLong(Part::position))
                .map(part -> new Saved(part.position(), part.savedAt()));
    }

    void collect(Span window, long through, List<Hit> into) {
        parts(window, through).forEach(part -> into.addAll(part.hits()));
    }

    long late(Span window, long through) {
        return parts(window, through).mapToLong(Part::late).sum();
    }

    private Stream<Part> parts(Span window, long through) {
        return bySlice.subMap(window.start(), window.end()).values().stream()
                .flatMap(List::stream)
                .filter(part -> part.position() <= through);
    }
}
