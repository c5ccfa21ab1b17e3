package skycube.lab.sim;

import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skycube.cube.WindowSeries;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;

/** Works out the pages of one alert from the records and the rule's definitions, and sets each a deadline. Times are seconds into the simulation. */
final class PageOracle {
    /**
     * A rule that is true if a domain has failed for two seconds or more.
     *
     * @param lookBack the seconds before a window's end that it reads
     * @param waitsForEnd whether it has an upper limit
     */
    record Model(int lookBack, boolean waitsForEnd, boolean hasPath) {}

    /**
     * @param order it is greater for a later definition, and then for a later end
     * @param follows the end of the window before it
     * @param trueAt from when it can be seen to have the row
     */
    private record Window(int order, int follows, int end, Optional<Integer> trueAt) {}

    /** Windows that have the row, with no gap between them. */
    private record Run(List<Window> windows) {
        int trueAt() {
            return windows.stream()
                    .mapToInt(window -> window.trueAt.orElseThrow())
                    .min()
                    .orElseThrow();
        }

        int firstEnd() {
            return windows.stream().mapToInt(Window::end).min().orElseThrow();
        }

        int lastEnd() {
            return windows.stream().mapToInt(Window::end).max().orElseThrow();
        }
    }

    private static final int PROMISED_DELAY = 15;
    private static final int LATE_PAGE = 35;

    /** The next run may begin before the page of one that is this close has ended. */
    private static final int CLOSE = 60;

    private final List<Window> windows = new ArrayList<>();
    private final int wait;
    private final IntUnaryOperator afterFaults;

    /**
     * @param givesLabels says which rules can raise this alert
     * @param fails says in which seconds its domain fails
     * @param afterFaults gives the time by which all faults are over that can delay what is due at a time
     */
    PageOracle(
            QueryHistory history,
            Map<String, Model> bySql,
            Predicate<Model> givesLabels,
            IntPredicate fails,
            IntUnaryOperator afterFaults,
            int until) {
        this.afterFaults = afterFaults;
        wait = (int) (history.first().alert().orElseThrow().forMillis() / 1_000);
        int lastEnd = Integer.MIN_VALUE;
        for (DefinitionPeriod period : history.periods()) {
            Model model = bySql.get(period.definition().sql());
            WindowSeries series = period.definition().windows();
            int slide = (int) (series.slide() / 1_000);
            int length = (int) (series.length() / 1_000);
            int first = second(period.from());
            // The windows that would end between the last old one and the first new one are judged too, once they have
            // ended.
            boolean hasLeadIn = period.definition().replacement().isPresent()
                    && series.overlaps()
                    && period.from() < period.until();
            int after = Math.max(lastEnd, second(period.definition().createdAt()));
            int from = hasLeadIn ? Math.min(first, after / slide * slide + slide - length) : first;
            for (int start = from; at(start) < period.until() && start < until; start += slide) {
                int end = start + length;
                boolean waitsForEnd = model.waitsForEnd || start < first;
                Optional<Integer> trueAt = IntStream.range(end - model.lookBack, end)
                        .filter(fails)
                        .skip(1)
                        .boxed()
                        .findFirst()
                        .filter(_ -> givesLabels.test(model))
                        .map(second -> waitsForEnd ? end : Math.max(second, end - slide));
                windows.add(new Window(
                        Math.max(start, first) * 1_000 + end,
                        lastEnd == Integer.MIN_VALUE ? end - slide : Math.min(end - slide, lastEnd),
                        end,
                        trueAt));
                lastEnd = Math.max(lastEnd, end);
            }
        }
    }

    /** Says what is wrong with those starts and ends of pages, which come in turn. */
    List<String> violationsIn(List<Integer> changes) {
        var violations = new ArrayList<String>();
        var left = new ArrayList<>(changes);
        for (List<Run> incident : incidents()) {
            List<Run> possible = incident.stream()
                    .filter(run -> run.trueAt() + wait <= run.lastEnd())
                    .toList();
            int resolvedBy = resolvingEnd(incident.getLast());
            var own = new ArrayList<Integer>();
            while (!left.isEmpty()
                    && own.size() < 2 * possible.size()
                    && (own.size() % 2 == 1
                            || left.getFirst() <= afterFaults.applyAsInt(resolvedBy) + PROMISED_DELAY)) {
                own.add(left.removeFirst());
            }
            possible.forEach(run -> deadlineOf(run)
                    .filter(deadline -> !firesWithin(own, run.trueAt(), deadline))
                    .ifPresent(deadline -> violations.add("no page between " + run.trueAt() + " and " + deadline)));
            if (!own.isEmpty()) {
                checkEnds(own, possible, resolvedBy, violations);
            }
        }
        if (!left.isEmpty()) {
            violations.add("false or repeated pages at " + left);
        }
        return violations;
    }

    private void checkEnds(List<Integer> own, List<Run> possible, int resolvedBy, List<String> violations) {
        if (own.getFirst() < possible.getFirst().trueAt() + wait) {
            violations.add("an early page at " + own.getFirst());
        }
        if (own.size() % 2 == 1) {
            violations.add("the page of " + own.getLast() + " never ends");
            return;
        }
        // An Alertmanager that was down sees neither the end of one run's page nor the start of the next.
        int lastStart = Math.max(
                own.get(own.size() - 2),
                possible.size() > 1 ? afterFaults.applyAsInt(possible.getLast().trueAt() + wait) : 0);
        int latest = Math.max(afterFaults.applyAsInt(resolvedBy), afterFaults.applyAsInt(lastStart + LATE_PAGE))
                + PROMISED_DELAY;
        int earliest = possible.stream()
                .filter(run -> deadlineOf(run).isPresent())
                .mapToInt(Run::lastEnd)
                .max()
                .orElse(0);
        if (own.getLast() < earliest || own.getLast() > latest) {
            violations.add("an end at " + own.getLast() + ", and not between " + earliest + " and " + latest);
        }
    }

    /** It is empty if a hub that saw the run's row late may find it too short. */
    private Optional<Integer> deadlineOf(Run run) {
        int since = Math.min(afterFaults.applyAsInt(run.trueAt()) + PROMISED_DELAY, run.firstEnd());
        int newestEnd =
                run.windows.stream().max(Comparator.comparingInt(Window::order)).orElseThrow().end;
        return run.windows.stream()
                .filter(window -> since + wait <= window.end && window.end <= newestEnd)
                .map(window -> Math.max(window.trueAt.orElseThrow(), wait == 0 ? 0 : since + wait))
                .min(Integer::compare)
                .map(due -> afterFaults.applyAsInt(due) + PROMISED_DELAY);
    }

    private static boolean firesWithin(List<Integer> changes, int from, int to) {
        return IntStream.iterate(0, start -> start < changes.size(), start -> start + 2)
                .anyMatch(start ->
                        changes.get(start) <= to && (start + 1 == changes.size() || changes.get(start + 1) >= from));
    }

    /** The end of the last window that must be judged before the run's page can end. */
    private int resolvingEnd(Run run) {
        Window last =
                run.windows.stream().max(Comparator.comparingInt(Window::order)).orElseThrow();
        return windows.stream()
                .filter(window -> window.end > run.lastEnd() && window.order > last.order)
                .mapToInt(Window::end)
                .findFirst()
                .orElseThrow();
    }

    private List<List<Run>> incidents() {
        var runs = new ArrayList<Run>();
        windows.stream()
                .filter(window -> window.trueAt.isPresent())
                .sorted(Comparator.comparingInt(Window::follows))
                .forEach(window -> {
                    if (runs.isEmpty() || window.follows > runs.getLast().lastEnd()) {
                        runs.add(new Run(new ArrayList<>()));
                    }
                    runs.getLast().windows.add(window);
                });
        var incidents = new ArrayList<List<Run>>();
        for (Run run : runs) {
            if (incidents.isEmpty()
                    || run.trueAt()
                            > afterFaults.applyAsInt(
                                            resolvingEnd(incidents.getLast().getLast()))
                                    + CLOSE) {
                incidents.add(new ArrayList<>());
            }
            incidents.getLast().add(run);
        }
        return incidents;
    }

    private static int second(long time) {
        return (int) ((time - at(0)) / 1_000);
    }
}
