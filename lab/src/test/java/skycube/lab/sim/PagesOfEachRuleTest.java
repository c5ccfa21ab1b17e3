package skycube.lab.sim;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.hub.alerts.AlertOutbox;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/**
 * Every {@link RuleKind}, plain and with outer SQL, with and without {@code for}, sends the pages that the records call for. Two domains
 * fail at s0, one for three windows and one for a single window. Times are seconds into the simulation.
 */
class PagesOfEachRuleTest implements AlertingHub.Witness {
    private static final int WINDOW = 30;
    private static final int FIRST_WINDOW = 30;
    private static final int INCIDENT = 60;
    private static final int RECOVERY = INCIDENT + 3 * WINDOW;
    private static final int LINK_MENDED = RECOVERY + 10;
    private static final int END = RECOVERY + 3 * WINDOW;
    private static final int PROMISED_DELAY = 15;

    enum Condition {
        ALL_IS_WELL,
        /** s2 is down from before the rules are added. */
        SITE_DOWN,
        /** s0 is cut off from before its incidents until after them. */
        CUT,
        /** s0 has more new domains and paths than its link can carry, for as long as its incidents last. */
        FLOOD
    }

    private record Rule(RuleKind kind, boolean hasOuterSql, int waitSeconds) {
        String name() {
            return kind.name().toLowerCase(Locale.ROOT) + (hasOuterSql ? "-outer-" : "-plain-") + waitSeconds;
        }
    }

    private record Labels(String rule, String domain) {}

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {
        @Override
        public boolean isIdle(String site, long time) {
            return true; // This test brings its own records.
        }
    });
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<LoggedRequest> records = new ArrayList<>();
    private final Map<Integer, Map<String, List<LoggedRequest>>> windowsSoFar = new HashMap<>();
    private final Set<String> inexactRules = new HashSet<>();

    /** When each page began and ended, in turn. As in Alertmanager, the last word of either hub counts. */
    private final Map<Labels, List<Integer>> pages = new HashMap<>();

    @ParameterizedTest
    @EnumSource
    @Slow
    void thePagesAreThoseThatTheRecordsCallFor(Condition condition) throws InterruptedException {
        hubs.put(EAST, "dashboard", "SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n >= 10");
        if (condition == Condition.SITE_DOWN) {
            hubs.run(6);
            hubs.stopSite(2);
        }
        hubs.world().timeline().every(1_000, () -> produce(condition));
        hubs.runUntil(FIRST_WINDOW - 5);
        List<Rule> rules = addRules();
        run(condition);

        SoftAssertions.assertSoftly(softly -> {
            rules.forEach(rule -> RuleKind.DOMAINS.forEach(domain -> check(softly, rule, domain, condition)));
            softly.assertThat(pages.keySet()).allMatch(other -> other.rule().equals("SkycubeSiteMissing"));
        });
        if (condition == Condition.FLOOD) {
            assertThat(inexactRules).contains("distinct_count-outer-0", "ratio-outer-0", "low_ratio-outer-0");
        }
    }

    private List<Rule> addRules() throws InterruptedException {
        var clients = List.of(new SimulatedSqlClient(hubs.world(), EAST), new SimulatedSqlClient(hubs.world(), WEST));
        for (int hub : List.of(EAST, WEST)) {
            var _ = new AlertingHub(
                    hubs.world(), hubs.machine(hub), _ -> clients.get(hub).feed(), this, () -> true);
        }
        clients.get(EAST).putLookup("limits", RuleKind.LIMITS);
        var rules = new ArrayList<Rule>();
        for (RuleKind kind : RuleKind.values()) {
            for (boolean hasOuterSql : kind.canBePlain() ? List.of(false, true) : List.of(true)) {
                rules.add(new Rule(kind, hasOuterSql, 0));
                rules.add(new Rule(kind, hasOuterSql, WINDOW * 3 / 2));
            }
        }
        assertThat(clients.get(EAST)
                        .putAll(rules.stream()
                                .map(PagesOfEachRuleTest::requestOf)
                                .toList()))
                .allMatch(RegistrationResult.Registered.class::isInstance);
        assertThat(rules)
                .allMatch(rule ->
                        hubs.hub(EAST).definition(rule.name()).orElseThrow().hasOuterSql() == rule.hasOuterSql());
        return rules;
    }

    private static QueryRequest requestOf(Rule rule) {
        return new QueryRequest(
                rule.name(),
                rule.kind().sql(rule.hasOuterSql()),
                1_000L * WINDOW,
                1_000L * WINDOW,
                5_000,
                false,
                OptionalLong.of(at(FIRST_WINDOW)),
                "test",
                Optional.of(new AlertRule(1_000L * rule.waitSeconds(), new TreeMap<>())));
    }

    private void run(Condition condition) {
        hubs.runUntil(INCIDENT - 10);
        if (condition == Condition.CUT) {
            hubs.separate("s0", "east", "west");
            hubs.runUntil(LINK_MENDED);
            hubs.join("s0", "east", "west");
        } else if (condition == Condition.FLOOD) {
            hubs.world().network().setRate("s0", "east", 10_000);
            hubs.runUntil(LINK_MENDED);
            hubs.world().network().setRate("s0", "east", 2_500_000);
        }
        hubs.runUntil(END);
    }

    private void produce(Condition condition) {
        int second = now();
        boolean isIncident = INCIDENT <= second && second < RECOVERY;
        for (int site = 0; site < (condition == Condition.SITE_DOWN ? 2 : 3); site++) {
            save(site, Collections.nCopies(10, RuleKind.HEALTHY), false);
        }
        save(0, Collections.nCopies(10, RuleKind.LONG), isIncident);
        save(0, Collections.nCopies(20, RuleKind.SHORT), isIncident && second < INCIDENT + WINDOW);
        if (condition == Condition.FLOOD && isIncident) {
            save(0, Stream.generate(this::newDomain).limit(120).toList(), false);
        }
    }

    private String newDomain() {
        byte[] label = new byte[110];
        random.nextBytes(label);
        return HexFormat.of().formatHex(label) + ".victim.example";
    }

    /** Failing requests are also slow and small, and go to twenty paths. */
    private void save(int number, List<String> domains, boolean fails) {
        SimulatedSite site = hubs.world().sites().get(number);
        List<LoggedRequest> hits = IntStream.range(0, domains.size())
                .mapToObj(hit -> new LoggedRequest(
                        hubs.world().timeline().now(),
                        site.layout().place(),
                        domains.get(hit),
                        domains.get(hit).split("\\.", 2)[1],
                        "/a/" + (fails ? hit % 20 : domains.get(hit)),
                        "/a",
                        fails ? 500 : 200,
                        fails ? 1 : 1_000,
                        (fails ? 50_000 : 500) + random.nextInt(500)))
                .toList();
        assertThat(site.save(null, Producer.batch(hits))).isPresent();
        records.addAll(hits);
    }

    private void check(SoftAssertions softly, Rule rule, String domain, Condition condition) {
        List<Integer> sent = Optional.ofNullable(pages.remove(new Labels(rule.name(), domain)))
                .orElse(List.of());
        List<Integer> trueWindowEnds = IntStream.iterate(FIRST_WINDOW + WINDOW, end -> end < END, end -> end + WINDOW)
                .filter(end -> isTrueAt(rule, domain, end))
                .boxed()
                .toList();
        boolean waitsForEnds = rule.kind().needsCompleteWindows();
        boolean isCalledFor = trueWindowEnds.size() * WINDOW > rule.waitSeconds()
                && !(waitsForEnds && condition == Condition.SITE_DOWN);
        String page = rule.name() + " for " + domain;
        softly.assertThat(sent).as("the starts and ends of " + page).hasSize(isCalledFor ? 2 : 0);
        if (!isCalledFor || sent.size() != 2) {
            return;
        }

        int firstEnd = trueWindowEnds.getFirst();
        int trueFrom = IntStream.rangeClosed(waitsForEnds ? firstEnd : firstEnd - WINDOW + 1, firstEnd)
                .filter(second -> isTrueAt(rule, domain, second))
                .findFirst()
                .orElseThrow();
        int due = trueFrom + (waitsForEnds ? Math.ceilDiv(rule.waitSeconds(), WINDOW) * WINDOW : rule.waitSeconds());
        int knowable = condition == Condition.CUT ? LINK_MENDED : due;
        softly.assertThat(sent.getFirst()).as("the start of " + page).isBetween(due - 1, knowable + PROMISED_DELAY);
        int disproved = trueWindowEnds.getLast() + WINDOW;
        // A page lasts a window at least. Only the records that a flood has held back can prove that it is over.
        int mayEnd = Math.max(sent.getFirst() + WINDOW, condition == Condition.FLOOD ? LINK_MENDED : 0);
        softly.assertThat(sent.getLast())
                .as("the end of " + page)
                .isBetween(disproved, Math.max(disproved, mayEnd) + PROMISED_DELAY);
    }

    /** Whether the rule is true of the records before that second, in their window. */
    private boolean isTrueAt(Rule rule, String domain, int second) {
        long start = at((second - 1) / WINDOW * WINDOW);
        return rule.kind()
                .isTrue(
                        domain,
                        windowsSoFar.computeIfAbsent(
                                second,
                                _ -> records.stream()
                                        .filter(hit -> start <= hit.time() && hit.time() < at(second))
                                        .collect(groupingBy(LoggedRequest::domain))));
    }

    private int now() {
        return (int) ((hubs.world().timeline().now() - at(0)) / 1_000);
    }

    @Override
    public void onOffered(String rule, Answer answer) {
        if (!answer.exact()) {
            inexactRules.add(rule);
        }
    }

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        var labels =
                new Labels(notice.labels().get("alertname"), notice.labels().getOrDefault("domain", RuleKind.LONG));
        List<Integer> changes = pages.computeIfAbsent(labels, _ -> new ArrayList<>());
        boolean isFiring = notice.endsAt() > hubs.world().timeline().now() + AlertOutbox.LEASE_MILLIS / 2;
        if (isFiring == (changes.size() % 2 == 0)) {
            changes.add(now());
        }
    }
}
