package skycube.hub.alerts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.wire.QueryDefinition;

/**
 * Says by which {@link Rule} a query's answers are judged while it is edited. A new definition takes over with its first answer, and
 * gets the alerts of the one before it if their groups have the same columns. Only one task at a time may use it.
 */
final class RuleVersions {
    private final String name;
    private final AnswerFeed feed;
    private final QueryDefinition anyDefinition;
    private final Map<Long, AnswerFeed.Shape> shapes = new HashMap<>();
    private QueryDefinition inForce;

    RuleVersions(String name, AnswerFeed feed, QueryDefinition query) {
        this.name = name;
        this.feed = feed;
        anyDefinition = query;
        inForce = query;
    }

    /** The windows of that definition, and those of earlier ones that have the same rhythm. */
    static WindowSeries windowsUpTo(QueryDefinition query, QueryHistory history) {
        WindowSeries windows = query.windows();
        for (DefinitionPeriod period : history.periods().reversed()) {
            if (period.from() < windows.first()) {
                if (!period.definition().windows().hasSameRhythm(windows)) {
                    break;
                }
                windows = period.definition().windows();
            }
        }
        return windows;
    }

    /** The state of a rule that begins at that time, from what was stored of it. */
    RuleState begin(Optional<StoredRuleState> stored, long time) {
        QueryHistory history = feed.historyOf(anyDefinition);
        if (!history.periods().isEmpty()
                && history.periodOfNewest(time, true).definition() instanceof QueryDefinition present
                && present.alert().isPresent()) {
            inForce = present;
        }
        return stored.map(state -> resume(state, history)).orElseGet(() -> new RuleState(rule(history)));
    }

    /** The state that is to judge that window: the given one, or its successor. It is empty if the window's rows do not fit the rule in force. */
    Optional<RuleState> stateFor(Span window, RuleState current) {
        QueryHistory history = feed.historyOf(anyDefinition);
        QueryDefinition own = history.periods().isEmpty() ? inForce : history.definitionAt(window.start());
        if (own.id() == inForce.id() || own.alert().isEmpty()) {
            return Optional.of(current).filter(_ -> own.alert().isPresent());
        }
        if (window.start() < inForce.windows().first()) {
            return Optional.of(current).filter(_ -> shapeOf(own).equals(shapeOf(inForce)));
        }
        shapes.keySet().retainAll(List.of(inForce.id()));
        inForce = own;
        return Optional.of(resume(current.toStored(), history));
    }

    private RuleState resume(StoredRuleState stored, QueryHistory history) {
        List<String> columns = shapeOf(inForce).groupColumns();
        return new RuleState(
                rule(history),
                new StoredRuleState(
                        stored.resolved(),
                        stored.alerts().stream()
                                .filter(alert -> shapeOf(definitionEndingAt(alert.lastTrueIn(), history))
                                        .groupColumns()
                                        .equals(columns))
                                .toList()));
    }

    private QueryDefinition definitionEndingAt(long end, QueryHistory history) {
        return history.periods().stream()
                .filter(period ->
                        period.has(new Span(end - period.definition().windows().length(), end)))
                .map(DefinitionPeriod::definition)
                .findFirst()
                .orElse(inForce);
    }

    private Rule rule(QueryHistory history) {
        long createdAt = (history.periods().isEmpty() ? inForce : history.first()).createdAt();
        return new Rule(name, inForce.alert().orElseThrow(), shapeOf(inForce), inForce.windows(), createdAt);
    }

    private AnswerFeed.Shape shapeOf(QueryDefinition query) {
        return shapes.computeIfAbsent(query.id(), _ -> feed.shapeOf(query));
    }
}
