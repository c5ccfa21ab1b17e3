package skycube.hub.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.wire.QueryDefinition;

/**
 * Says what has become of each window that a query ever had, through all its edits. Whoever adds up many windows goes by it, so that a
 * window which is gone never passes for an empty one. A time that is in no stretch never had a window. Only reading a kept window tells
 * whether it is final, open, lost or failed.
 *
 * @param stretches oldest first, with no gap between them
 */
public record QueryTimeline(List<Stretch> stretches) {
    public enum State {
        KEPT,
        EXPIRED,
        /** They have expired, and their definitions have left the catalog. So the length of the windows is not known. */
        CLEARED
    }

    /**
     * The windows that start from {@code from} on, and before {@code until}.
     *
     * @param period for cleared windows, that of the next definition
     * @param lastEnd none of them ends later
     */
    public record Stretch(State state, DefinitionPeriod period, long from, long until, long lastEnd) {
        public boolean isKept() {
            return state == State.KEPT;
        }

        public WindowSeries windows() {
            WindowSeries own = period.definition().windows();
            return new WindowSeries(own.length(), own.slide(), from);
        }
    }

    public static QueryTimeline of(QueryHistory history, Retention retention) {
        var stretches = new ArrayList<Stretch>();
        for (DefinitionPeriod period : history.periods()) {
            WindowSeries kept = retention.keptWindows(period);
            long keptFrom = Math.min(kept.first(), period.until());
            if (history.cleared().orElse(null) instanceof Span cleared
                    && period.equals(history.periods().get(1))) {
                // They may have been sliding windows of any length, but expired no later than this definition's.
                long lastEnd = Math.min(
                        cleared.end() + QueryDefinition.MAX_WINDOW_MILLIS, kept.first() + kept.length() - kept.slide());
                stretches.add(new Stretch(
                        State.CLEARED, period, cleared.start(), cleared.end(), Math.max(cleared.end(), lastEnd)));
            }
            if (period.from() < keptFrom) {
                long lastStart =
                        period.definition().windows().startingFrom(keptFrom).first() - kept.slide();
                stretches.add(new Stretch(State.EXPIRED, period, period.from(), keptFrom, lastStart + kept.length()));
            }
            if (keptFrom < period.until()) {
                stretches.add(new Stretch(State.KEPT, period, keptFrom, period.until(), Long.MAX_VALUE));
            }
        }
        return new QueryTimeline(List.copyOf(stretches));
    }

    /** Only the stretches of those definitions. */
    public QueryTimeline within(List<DefinitionPeriod> periods) {
        List<Long> ids =
                periods.stream().map(period -> period.definition().id()).toList();
        return new QueryTimeline(stretches.stream()
                .filter(stretch -> ids.contains(stretch.period.definition().id()))
                .toList());
    }

    public Optional<Stretch> oldestKept() {
        return stretches.stream().filter(Stretch::isKept).findFirst();
    }

    /** The stretches that are not kept, and have a window that starts from that time on and before the other. */
    public List<Stretch> goneIn(long from, long to) {
        return stretches.stream()
                .filter(stretch -> !stretch.isKept()
                        && (stretch.state == State.CLEARED
                                        ? Math.max(from, stretch.from)
                                        : stretch.windows().startingFrom(from).first())
                                < Math.min(to, stretch.until))
                .toList();
    }

    public Optional<Stretch> cleared() {
        return stretches.stream()
                .filter(stretch -> stretch.state == State.CLEARED)
                .findFirst();
    }

    /** All windows that end later are kept. It is 0 if none is gone. */
    public long lastGoneEnd() {
        return stretches.stream()
                .filter(stretch -> !stretch.isKept())
                .mapToLong(Stretch::lastEnd)
                .reduce(0, Math::max);
    }
}
