package skycube.wire;

import java.util.List;

/** Facts from one site, applied whole and in the order of their chain, or not at all. */
public record Frame(List<Report> reports) {
    /** About what it takes of the heap. Its larger tables may have spilled. */
    public long heapBytes() {
        return reports.stream().mapToLong(Report::heapBytes).sum();
    }
}
