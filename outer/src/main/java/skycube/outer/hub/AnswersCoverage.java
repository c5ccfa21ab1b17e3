package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Table;
import skycube.hub.answers.stored.StoredWindows;
import skycube.hub.model.Answer;
import skycube.outer.WindowCoverageSum;

/** Adds up what the windows that a question reads cover. What one of them lacks counts only if the question's WHERE lets that window in. */
final class AnswersCoverage {
    /** By its values for {@link AnswersLayout#OF_THE_WINDOW}, each single window that lacks something or has a mark. */
    private final SequencedMap<List<Object>, WindowCoverageSum> shortfalls = new LinkedHashMap<>();

    /** The stored finals of which some have a mark. */
    private final List<StoredWindows> marked = new ArrayList<>();

    private WindowCoverageSum sound = WindowCoverageSum.NO_WINDOWS;

    void add(Answer answer) {
        sound = sound.plus(WindowCoverageSum.soundPartOf(answer));
        WindowCoverageSum shortfall = WindowCoverageSum.shortfallOf(answer);
        if (!shortfall.equals(WindowCoverageSum.NO_WINDOWS)) {
            shortfalls.put(
                    AnswersLayout.valuesOf(
                            answer.window(), answer.isFinal(), answer.missing().size()),
                    shortfall);
        }
    }

    void add(StoredWindows finals) {
        Answer sum = finals.sum();
        if (WindowCoverageSum.shortfallOf(sum).equals(WindowCoverageSum.NO_WINDOWS)) {
            sound = sound.plus(WindowCoverageSum.soundPartOf(sum));
        } else {
            marked.add(finals);
        }
    }

    /** @param condition SQL over {@link AnswersLayout#OF_THE_WINDOW} */
    WindowCoverageSum where(String condition, DuckDbSession session) {
        Set<Long> ruledOut = startsRuledOutBy(condition, session);
        WindowCoverageSum sum = sound;
        for (var shortfall : shortfalls.entrySet()) {
            sum = ruledOut.contains((Long) shortfall.getKey().getFirst()) ? sum : sum.plus(shortfall.getValue());
        }
        for (StoredWindows finals : marked) {
            boolean isAllIn = finals.windows().stream().map(Span::start).noneMatch(ruledOut::contains);
            for (Answer answer : isAllIn
                    ? List.of(finals.sum())
                    : finals.windows().stream().map(finals::answerOf).toList()) {
                sum = sum.plus(WindowCoverageSum.soundPartOf(answer));
                sum = ruledOut.contains(answer.window().start())
                        ? sum
                        : sum.plus(WindowCoverageSum.shortfallOf(answer));
            }
        }
        return sum;
    }

    private Set<Long> startsRuledOutBy(String condition, DuckDbSession session) {
        var starts = new HashSet<Long>();
        if (!shortfalls.isEmpty() || !marked.isEmpty()) {
            Stream<List<Object>> ofFinals = marked.stream()
                    .flatMap(finals -> finals.windows().stream())
                    .map(window -> AnswersLayout.valuesOf(window, true, 0));
            Iterable<List<Object>> rows = Stream.concat(shortfalls.keySet().stream(), ofFinals)::iterator;
            session.load(new Table("", "_windows", AnswersLayout.OF_THE_WINDOW, rows));
            session.query("SELECT window_start FROM _windows WHERE (" + condition + ") IS NOT TRUE")
                    .forEach(row -> starts.add((Long) row.getFirst()));
        }
        return starts;
    }
}
