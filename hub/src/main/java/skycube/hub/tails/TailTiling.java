package skycube.hub.tails;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import skycube.cube.Span;

/**
 * Divides a window into the spans whose tails make up one site's part of it. A flood's keys are new in every second, so the tails
 * of short windows add up to that of a long one, and no key has to cross twice. See journal/shared-tails.md.
 */
final class TailTiling {
    /** The names that recur cross once for each span that is fetched for this window alone. */
    private static final int MOST_GAPS = 3;

    private TailTiling() {}

    /**
     * Returns spans that cover the window exactly once, in their order.
     *
     * @param shared the spans whose tails other windows need too, with the bytes that have come of each
     * @param mostSpans at least one
     */
    static List<Span> of(Span window, Map<Span, Long> shared, int mostSpans) {
        Comparator<Span> bySize = Comparator.comparingLong(span -> shared.getOrDefault(span, 0L));
        var chosen = new TreeSet<Span>();
        for (Span span : shared.keySet().stream()
                .filter(window::encloses)
                .sorted(bySize.reversed().thenComparingLong(Span::length).thenComparingLong(Span::start))
                .toList()) {
            if (chosen.stream().allMatch(other -> other.end() <= span.start() || span.end() <= other.start())) {
                chosen.add(span);
            }
        }
        while (withGaps(window, chosen).size() > Math.min(mostSpans, chosen.size() + MOST_GAPS)) {
            chosen.remove(Collections.min(List.of(chosen.first(), chosen.last()), bySize));
        }
        return withGaps(window, chosen);
    }

    private static List<Span> withGaps(Span window, SortedSet<Span> chosen) {
        var spans = new ArrayList<Span>();
        long covered = window.start();
        for (Span span : chosen) {
            if (covered < span.start()) {
                spans.add(new Span(covered, span.start()));
            }
            spans.add(span);
            covered = span.end();
        }
        if (covered < window.end()) {
            spans.add(new Span(covered, window.end()));
        }
        return spans;
    }
}
