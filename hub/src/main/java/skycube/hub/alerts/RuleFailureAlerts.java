package skycube.hub.alerts;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The hub's own alert for each rule that cannot be judged, since its windows fail. Only the hub's thread uses it. */
final class RuleFailureAlerts {
    static final String NAME = "SkycubeRuleFailing";

    private static final String RULE = "rule";

    /** SQL may fail on a window's first records alone, as a logarithm does on a sum of 0. */
    private static final long WAIT_MILLIS = 15_000;

    /** Thousands of rules are checked over several turns. */
    private static final int CHECKS_AT_ONCE = 200;

    private final Queue<String> unchecked = new ArrayDeque<>();
    /** Both are by the rule's name. */
    private final Map<String, Long> failingSince = new HashMap<>();

    private final Map<String, Alert> firing = new TreeMap<>();

    /** @param restored the alerts that fired before the hub's start */
    RuleFailureAlerts(List<Alert> restored) {
        restored.forEach(alert -> firing.put(alert.labels().getOrDefault(RULE, ""), alert));
    }

    /**
     * Checks some more of those rules, and returns all the alerts that fire.
     *
     * @param failureOf says why the rule with a name cannot be judged
     */
    List<Alert> check(Collection<String> rules, Function<String, Optional<String>> failureOf, long time) {
        if (unchecked.isEmpty()) {
            Set<String> present = Set.copyOf(rules);
            failingSince.keySet().retainAll(present);
            firing.keySet().retainAll(present);
            unchecked.addAll(rules);
        }
        for (int left = Math.min(CHECKS_AT_ONCE, unchecked.size()); left > 0; left--) {
            String rule = unchecked.remove();
            if (!(failureOf.apply(rule).orElse(null) instanceof String reason)) {
                failingSince.remove(rule);
                firing.remove(rule);
                continue;
            }
            long since = failingSince.computeIfAbsent(rule, _ -> time);
            if (time - since >= WAIT_MILLIS || firing.containsKey(rule)) {
                firing.put(rule, raise(rule, reason, since));
            }
        }
        return List.copyOf(firing.values());
    }

    private static Alert raise(String rule, String reason, long since) {
        return new Alert(
                new TreeMap<>(Map.of(LabelSanitizer.ALERT_NAME, NAME, RULE, rule)),
                Alert.State.FIRING,
                new TreeMap<>(Map.of("description", "The rule " + rule + " cannot be judged: " + reason)),
                since,
                Long.MAX_VALUE,
                Set.of());
    }
}
