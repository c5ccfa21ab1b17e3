package skycube.wire;

import java.util.List;

/**
 * Facts from one site, applied whole and in the order of their chain, or not at all.
 *
 * @param heapBytes about what it takes of the heap. Its larger tables may have spilled
 */
public record Frame(List<Report> reports, long heapBytes) {
    public Frame(List<Report> reports) {
        this(reports, reports.stream().mapToLong(Report::heapBytes).sum());
    }
}
