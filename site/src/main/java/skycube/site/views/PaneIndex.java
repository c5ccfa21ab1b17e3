package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import skycube.cube.Span;
import skycube.site.views.PaneFileSet.Pane;

/** Lists the files of a {@link PaneFileSet} by their spans. Safe for any thread. */
final class PaneIndex {
    private final TreeMap<Span, List<Pane>> bySpan = new TreeMap<>();
    private long totalBytes;

    synchronized long bytes() {
        return totalBytes;
    }

    /** The latest end of any pane. */
    synchronized OptionalLong latest() {
        return bySpan.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(bySpan.lastKey().end());
    }

    /** Whether the span has any file. Its content is not checked. */
    synchronized boolean hasFile(Span span) {
        return bySpan.containsKey(span);
    }

    synchronized List<Pane> all() {
        return bySpan.values().stream().flatMap(List::stream).toList();
    }

    /** The panes that end after {@code after} and no later than {@code through}, in the order of their ends. */
    synchronized List<Pane> endingIn(long after, long through) {
        return bySpan
                .subMap(new Span(Long.MAX_VALUE, after), new Span(Long.MAX_VALUE, Math.max(after, through)))
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    synchronized List<Pane> filesOf(Span span) {
        return List.copyOf(bySpan.getOrDefault(span, List.of()));
    }

    synchronized void add(Pane pane) {
        bySpan.computeIfAbsent(pane.span(), _ -> new ArrayList<>(1)).add(pane);
        totalBytes += pane.bytes();
    }

    /** Returns whether the pane was listed. */
    synchronized boolean remove(Pane pane) {
        List<Pane> files = bySpan.get(pane.span());
        boolean wasKnown = files != null && files.remove(pane);
        bySpan.remove(pane.span(), List.<Pane>of());
        totalBytes -= wasKnown ? pane.bytes() : 0;
        return wasKnown;
    }
}
