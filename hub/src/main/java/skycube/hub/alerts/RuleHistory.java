package skycube.hub.alerts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.wire.AlertRule;
import skycube.wire.QueryDefinition;

/**
 * Says by which {@link Rule} each window of a query is judged: by that of its own definition. A window from before the query became a rule
 * is judged as the rule's first definition says, if it has that one's SQL and length. Only one task at a time may use it.
 */
final class RuleHistory {
    private final String name;
    private final AnswerFeed feed;
    private final QueryDefinition knownRule;

    /** Both are by the id of a definition. */
    private final Map<Long, AnswerFeed.Shape> shapes = new HashMap<>();

    private final Map<Long, Optional<Rule>> rules = new HashMap<>();
    private QueryHistory history;

    /** @param knownRule any definition of the query that has an alert */
    RuleHistory(String name, AnswerFeed feed, QueryDefinition knownRule) {
        this.name = name;
        this.feed = feed;
        this.knownRule = knownRule;
        history = feed.historyOf(knownRule);
    }

    /** The windows of that definition, and those of the definitions just before it that have the same rhythm. */
    static WindowSeries windowsUpTo(QueryDefinition query, QueryHistory history) {
        WindowSeries windows = query.windows();
        for (DefinitionPeriod period : history.periods().reversed()) {
            if (period.from() < Math.min(windows.first(), period.until())) {
                if (!period.definition().windows().hasSameRhythm(windows)) {
                    break;
                }
                windows = period.definition().windows();
            }
        }
        return windows;
    }

    /** The windows of the definition that has that start. Any thread may ask. */
    WindowSeries windowsAt(long start) {
        return definitionAt(start, feed.historyOf(knownRule)).windows();
    }

    /** Where the window before one with that end begins, at the earliest. Any thread may ask. */
    long startOfTwoWindowsEndingAt(long end) {
        QueryHistory known = feed.historyOf(knownRule);
        long length = definitionsEndingAt(end, known)
                .mapToLong(definition -> definition.windows().length())
                .max()
                .orElseThrow();
        return Math.max(definitionAt(Long.MIN_VALUE, known).windows().first(), end - 2 * length);
    }

    /** No window with that end begins later. Any thread may ask. */
    long latestStartEndingAt(long end) {
        return end
                - definitionsEndingAt(end, feed.historyOf(knownRule))
                        .findFirst()
                        .orElseThrow()
                        .windows()
                        .length();
    }

    /** It is empty if no rule judges that window, or if an edit has given the window another definition since the answer was made. */
    Optional<Rule> ruleFor(Answer answer) {
        return ruleFor(definitionAt(answer.window().start(), feed.historyOf(knownRule)))
                .filter(rule -> rule.windows().length() == answer.window().length()
                        && answer.columns().containsAll(rule.shape().groupColumns()));
    }

    Optional<Rule> ruleFor(QueryDefinition definition) {
        readHistory();
        return ruleOf(definition)
                .map(rule -> !rule.shape().hasUpperLimit() && feed.readsLaterUpperLimit(definition)
                        ? rule.withUpperLimit()
                        : rule);
    }

    /** The gap before a sliding definition's first window that has begun by that time, unless that window has ended. Any thread may ask. */
    Optional<LeadInWindows.Gap> gapAt(long time) {
        QueryHistory known = feed.historyOf(knownRule);
        return known.periods().reversed().stream()
                .takeWhile(period -> period.from() + QueryDefinition.MAX_WINDOW_MILLIS > time)
                .filter(period -> period.from() < period.until())
                .map(DefinitionPeriod::definition)
                .filter(definition -> definition.replacement().isPresent()
                        && definition.alert().isPresent()
                        && definition.windows().overlaps()
                        && time
                                < definition.windows().first()
                                        + definition.windows().length())
                .map(definition -> new LeadInWindows.Gap(
                        definition,
                        lastEndsBefore(definition.windows(), known).values().stream()
                                .reduce(definition.createdAt(), Math::max)))
                .filter(gap -> gap.after() < time)
                .findFirst();
    }

    /** @param paged the labels of the rule's stored pages, which tell apart definitions that have windows with equal ends */
    RuleState restore(Optional<StoredRuleState> stored, Set<SortedMap<String, String>> paged) {
        readHistory();
        Rule first = ruleOf(firstRuleOf(history)).orElseThrow();
        return stored.map(state -> new RuleState(first, state, alert -> ruleOf(alert, paged)))
                .orElseGet(() -> new RuleState(first));
    }

    private Optional<Rule> ruleOf(StoredRuleState.Entry alert, Set<SortedMap<String, String>> paged) {
        List<Rule> candidates = definitionsEndingAt(alert.lastTrueIn(), history)
                .flatMap(definition -> ruleOf(definition).stream())
                .filter(rule -> rule.canHave(alert.group()))
                .toList();
        return candidates.stream()
                .filter(rule -> paged.contains(rule.labelsOf(alert.group())))
                .findFirst()
                .or(() -> candidates.stream().findFirst());
    }

    /** Those that have a window with that end, newest first, and then those whose lead-in may. One more follows, since those may have been cleared away. */
    private Stream<QueryDefinition> definitionsEndingAt(long end, QueryHistory known) {
        return Stream.concat(
                known.periods().reversed().stream()
                        .filter(period -> period.has(
                                new Span(end - period.definition().windows().length(), end)))
                        .map(DefinitionPeriod::definition),
                Stream.concat(
                        known.periods().reversed().stream()
                                .filter(period -> period.from() < period.until())
                                .map(DefinitionPeriod::definition)
                                .filter(later -> later.windows().overlaps()
                                        && later.createdAt() < end
                                        && end
                                                < later.windows().first()
                                                        + later.windows().length()),
                        Stream.of(knownRule)));
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the definitions would cost a sweep for each answer.
    private void readHistory() {
        QueryHistory present = feed.historyOf(knownRule);
        if (present != history) {
            history = present;
            rules.clear();
            shapes.keySet()
                    .retainAll(
                            history.entries().stream().map(QueryDefinition::id).collect(Collectors.toSet()));
        }
    }

    private QueryDefinition definitionAt(long start, QueryHistory known) {
        return known.periods().isEmpty() ? knownRule : known.definitionAt(start);
    }

    /** The definition since which the query has been a rule. */
    private QueryDefinition firstRuleOf(QueryHistory known) {
        return known.periods().reversed().stream()
                .map(DefinitionPeriod::definition)
                .takeWhile(definition -> definition.alert().isPresent())
                .reduce((_, earlier) -> earlier)
                .orElse(knownRule);
    }

    private static Optional<AlertRule> settingsOf(QueryDefinition definition, QueryDefinition firstRule) {
        return definition
                .alert()
                .or(() -> firstRule
                        .alert()
                        .filter(_ -> definition.sql().equals(firstRule.sql())
                                && definition.windows().length()
                                        == firstRule.windows().length()));
    }

    private Optional<Rule> ruleOf(QueryDefinition definition) {
        return rules.computeIfAbsent(definition.id(), _ -> {
            QueryDefinition first = firstRuleOf(history);
            WindowSeries windows = windowsUpTo(definition, history);
            return settingsOf(definition, first)
                    .map(settings -> new Rule(
                            name,
                            settings,
                            shapes.computeIfAbsent(definition.id(), _ -> feed.shapeOf(definition)),
                            windows,
                            first.createdAt(),
                            lastEndsBefore(windows, history)));
        });
    }

    /** See {@link Rule#earlierEnds}. It has the windows that begin before those, and that a rule judges. */
    private Map<Long, Long> lastEndsBefore(WindowSeries windows, QueryHistory known) {
        QueryDefinition first = firstRuleOf(known);
        var lastEnds = new HashMap<Long, Long>();
        WindowSeries rhythm = null;
        for (DefinitionPeriod period : known.periods()) {
            WindowSeries own = period.definition().windows();
            if (period.from() < period.until() && period.until() <= windows.first()) {
                rhythm = rhythm != null && rhythm.hasSameRhythm(own) ? rhythm : own;
                if (settingsOf(period.definition(), first).isPresent()) {
                    lastEnds.put(
                            rhythm.first(), own.startingFrom(period.until()).first() - own.slide() + own.length());
                }
            }
        }
        return lastEnds;
    }
}
