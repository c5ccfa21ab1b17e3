package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.alerts.MadeUpAnswer.WINDOW_MILLIS;
import static skycube.hub.alerts.MadeUpAnswer.window;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.WindowSeries;
import skycube.wire.AlertRule;

/** Each seed makes one history, written as a T for each window that has the row, and delivers its finals late and shuffled. */
class AnswerOrderTest {
    private static final int WINDOWS = 30;

    @Test
    void aRulePagesIfAndOnlyIfEnoughWindowsInARowHaveTheRowInWhateverOrderTheyCome() {
        var outcomes = new HashSet<Boolean>();
        for (int seed = 0; seed < 2_000; seed++) {
            var random = new Random(seed);
            int waitWindows = random.nextInt(7);
            String history = IntStream.range(0, WINDOWS)
                    .mapToObj(_ -> random.nextBoolean() ? "T" : "-")
                    .collect(Collectors.joining());
            var order = new ArrayList<>(IntStream.range(0, WINDOWS).boxed().toList());
            Collections.shuffle(order, random);
            var state = new RuleState(ruleThatWaits(waitWindows));

            boolean hasPaged = false;
            for (int number : order) {
                MadeUpAnswer answer = window(number).asFinal();
                hasPaged |= judge(state, history.charAt(number) == 'T' ? answer.with("x") : answer)
                        .contains(Alert.State.FIRING);
            }

            assertThat(hasPaged)
                    .as("seed %d: a wait of %d over %s in the order %s", seed, waitWindows, history, order)
                    .isEqualTo(history.contains("T".repeat(waitWindows + 1)));
            assertThat(judge(state, window(WINDOWS).asFinal()))
                    .as("seed %d: what a further window without the row leaves", seed)
                    .isEmpty();
            outcomes.add(hasPaged);
        }
        assertThat(outcomes).hasSize(2);
    }

    private static Set<Alert.State> judge(RuleState state, MadeUpAnswer answer) {
        var hub = new RuleEvaluationContext((WINDOWS + 2) * WINDOW_MILLIS, 0, 0, FleetFacts.NONE, false, false);
        state.judge(state.rule(), answer.build(), hub, RuleState.MAX_ALERTS);
        return state.alerts().stream().map(Alert::state).collect(Collectors.toSet());
    }

    private static Rule ruleThatWaits(int windows) {
        var settings = new AlertRule(windows * WINDOW_MILLIS, new TreeMap<>());
        return new Rule(
                "errors",
                settings,
                new AnswerFeed.Shape(List.of("domain"), false, Map.of()),
                new WindowSeries(WINDOW_MILLIS, WINDOW_MILLIS, 0),
                0);
    }
}
