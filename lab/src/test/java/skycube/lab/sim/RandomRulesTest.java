package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.RuleTrial.query;
import static skycube.lab.sim.RuleTrial.rule;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.hub.Hub;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.PageOracle.Model;
import skycube.lab.sim.RuleTrial.Requests;
import skycube.outer.UnansweredException;
import skycube.testing.Slow;

/**
 * Rules over records and over answers are edited while domains fail, and while a hub, a link or the Alertmanager does. Their pages are those of the
 * {@link PageOracle}. {@code -Dseeds=N} and {@code -Dfirst.seed=N} choose other seeds. Times are seconds into the simulation.
 */
class RandomRulesTest {
    private static final int RATE = 10;
    private static final int ADDED = 60;
    private static final int QUIET_FROM = 160;
    private static final int END = 270;
    private static final List<String> RULES = List.of("first", "second");
    private static final String SWING =
            "SELECT domain FROM answers.health WHERE window_end > now() - INTERVAL 30 SECOND GROUP BY 1 HAVING max(hits) > 3 * min(hits)";

    private record Interval(int from, int until) {
        static Interval of(SplittableRandom random, int longest) {
            int from = random.nextInt(ADDED + 10, QUIET_FROM - longest);
            return new Interval(from, from + random.nextInt(1, longest));
        }

        boolean has(int second) {
            return from <= second && second < until;
        }
    }

    private enum Fault {
        NONE,
        HUB_DOWN,
        SITE_CUT_OFF,
        ALERTMANAGER_DOWN
    }

    private final Map<String, Interval> incidents = new TreeMap<>();
    private final Map<String, Model> models = new HashMap<>();
    private final RuleTrial trial = new RuleTrial(second -> incidents.entrySet().stream()
            .map(domain -> new Requests(domain.getKey(), domain.getValue().has(second) ? 500 : 200, 1, RATE))
            .toList());

    static LongStream seeds() {
        long first = Long.getLong("first.seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyIncidentPagesOnceAndInTimeAndNothingElsePages(long seed) throws InterruptedException {
        var random = new SplittableRandom(seed);
        IntStream.range(0, 6)
                .forEach(domain -> incidents.put("d" + domain, Interval.of(random, domain % 2 == 0 ? 12 : 70)));
        Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
        Interval outage = Interval.of(random, 50);
        schedule(fault, outage, random.nextInt(2));
        trial.putAt(
                20,
                query(
                        "health",
                        "SELECT domain, path, count(*) AS hits, countif(status >= 500) AS errors FROM requests GROUP BY domain, path",
                        5,
                        5));
        trial.putAt(ADDED - 5, rule("swing", SWING, 10, 10, 0));
        addAndEditRules(random);
        trial.hubs().runUntil(END);

        var violations = new ArrayList<String>();
        RULES.forEach(name -> violations.addAll(violationsOf(name, fault, outage)));
        assertThat(violations).as("seed %d, with %s %s", seed, fault, outage).isEmpty();
        assertThat(trial.pages().keySet())
                .as("the other pages of seed %d", seed)
                .allMatch(
                        labels -> fault != Fault.NONE && labels.get("alertname").equals("SkycubeSiteMissing"));
    }

    private void schedule(Fault fault, Interval outage, int hub) {
        TwoHubs hubs = trial.hubs();
        switch (fault) {
            case NONE -> {}
            case HUB_DOWN -> during(outage, hubs.machine(hub)::kill, hubs.machine(hub)::start);
            case SITE_CUT_OFF ->
                during(outage, () -> hubs.separate("s0", "east", "west"), () -> hubs.join("s0", "east", "west"));
            case ALERTMANAGER_DOWN ->
                during(outage, () -> trial.setAlertmanagerUp(false), () -> trial.setAlertmanagerUp(true));
        }
    }

    private void during(Interval outage, Runnable begin, Runnable end) {
        var timeline = trial.hubs().world().timeline();
        timeline.after(at(outage.from) - timeline.now(), begin);
        timeline.after(at(outage.until) - timeline.now(), end);
    }

    /** The second rule loses its label "path" at some edit. */
    private void addAndEditRules(SplittableRandom random) throws InterruptedException {
        int[] waits = {0, 10 * random.nextInt(4)};
        int[] edits = random.ints(6, ADDED + 5, QUIET_FROM).sorted().toArray();
        int pathKeptUntil = random.nextInt(ADDED, 2 * QUIET_FROM);
        for (int rule = 0; rule < RULES.size(); rule++) {
            trial.putAt(ADDED, randomRule(RULES.get(rule), waits[rule], true, random));
        }
        for (int second : edits) {
            int rule = random.nextInt(RULES.size());
            QueryRequest edit = randomRule(RULES.get(rule), waits[rule], rule == 0 || second < pathKeptUntil, random);
            trial.hubs().runUntil(second);
            try {
                var _ = trial.client(trial.hubs().machine(EAST).serving().isPresent() ? EAST : WEST)
                        .register(edit, true);
            } catch (UnansweredException _) {
                // The hub was killed meanwhile. The catalog says whether the edit holds.
            }
        }
    }

    private QueryRequest randomRule(String name, int wait, boolean hasPath, SplittableRandom random) {
        int window = List.of(5, 10, 10, 20, 30).get(random.nextInt(5));
        boolean readsAnswers = random.nextBoolean();
        boolean waitsForEnd = random.nextInt(3) == 0;
        int lookBack = readsAnswers ? Math.max(window, 10 * random.nextInt(4)) : window;
        String keys = !hasPath ? "domain" : random.nextBoolean() ? "domain, path" : "path, domain";
        String errors = readsAnswers ? "sum(errors)" : "countif(status >= 500)";
        String sql = "SELECT %1$s FROM %2$s GROUP BY %1$s HAVING %3$s"
                .formatted(
                        keys,
                        readsAnswers
                                ? "answers.health WHERE window_end > now() - INTERVAL " + lookBack + " SECOND"
                                : "requests",
                        waitsForEnd
                                ? "%s < %d"
                                        .formatted(
                                                readsAnswers ? "sum(hits - errors)" : "countif(status < 500)",
                                                RATE * (lookBack - 1))
                                : "%s > %d AND %d > 0".formatted(errors, RATE, lookBack));
        models.put(sql, new Model(lookBack, waitsForEnd, hasPath));
        return rule(name, sql, window, random.nextBoolean() ? window : 5, wait);
    }

    /** Takes the rule's pages out of the trial's. */
    private List<String> violationsOf(String name, Fault fault, Interval outage) {
        Hub hub = trial.hubs().hub(EAST);
        QueryHistory history = hub.historyOf(hub.definition(name).orElseThrow());
        boolean delays = fault == Fault.SITE_CUT_OFF || fault == Fault.ALERTMANAGER_DOWN;
        var violations = new ArrayList<String>();
        incidents.forEach((domain, incident) -> {
            for (boolean hasPath : List.of(true, false)) {
                var labels = new TreeMap<>(Map.of("alertname", name, "domain", domain));
                if (hasPath) {
                    labels.put("path", "/");
                }
                List<Integer> changes = Objects.requireNonNullElse(trial.pages().remove(labels), List.of());
                new PageOracle(
                                history,
                                models,
                                model -> model.hasPath() == hasPath,
                                incident::has,
                                due -> delays && due + 15 >= outage.from ? Math.max(due, outage.until) : due,
                                END)
                        .violationsIn(changes)
                        .forEach(violation ->
                                violations.add("%s, %s, paged %s: %s".formatted(labels, incident, changes, violation)));
            }
        });
        if (!violations.isEmpty()) {
            history.periods()
                    .forEach(period -> violations.add("from %d: %s, %s, %s"
                            .formatted(
                                    (period.from() - at(0)) / 1_000,
                                    period.definition().windows(),
                                    period.definition().alert(),
                                    period.definition().sql())));
        }
        return violations;
    }
}
