package skycube.wire;

import java.util.List;

/**
 * The reports of one site that cross in one message. A hub applies a frame whole and in the order of its chain, or not
 * at all.
 *
 * @param heapBytes about what it takes of the heap. Its larger tables may have spilled
 */
public record Frame(List<Report> reports, long heapBytes) {
    public Frame(List<Report> reports) {
        this(reports, reports.stream().mapToLong(Report::heapBytes).sum());
    }
}
