package skycube.site.log;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Finds a position that covers every receipt given before the search began, without writing to the log (Ongaro's thesis,
 * section 6.4). A leader's position does, unless it has been deposed. It has not been if a second node is in no later
 * term, because a successor needs the votes of both other nodes.
 */
final class ReadIndex {
    /**
     * What a node that takes part in the log says of itself.
     *
     * @param leads whether it leads in that term, and has applied all that earlier terms committed
     */
    record Report(long term, boolean leads, long position) {
        byte[] encode() {
            return new ByteWriter().varint(term).flag(leads).varint(position).toArray();
        }

        static Report decode(byte[] bytes) {
            var in = new ByteReader(bytes);
            return new Report(in.varint(), in.flag(), in.varint());
        }
    }

    private final List<Report> reports = new ArrayList<>();
    private final CompletableFuture<OptionalLong> result = new CompletableFuture<>();

    private ReadIndex() {}

    /** Completes as soon as the reports that have come suffice. The result is empty if all of them together do not. */
    static CompletableFuture<OptionalLong> from(List<CompletableFuture<Report>> asked) {
        var search = new ReadIndex();
        CompletableFuture.allOf(asked.stream()
                        .map(report -> report.thenAccept(search::add))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> search.result.complete(OptionalLong.empty()));
        return search.result;
    }

    private synchronized void add(Report report) {
        reports.add(report);
        for (Report leader : reports) {
            long inNoLaterTerm = reports.stream()
                    .filter(each -> each.term() <= leader.term())
                    .count();
            if (leader.leads() && inNoLaterTerm >= 2) {
                result.complete(OptionalLong.of(leader.position()));
            }
        }
    }
}
