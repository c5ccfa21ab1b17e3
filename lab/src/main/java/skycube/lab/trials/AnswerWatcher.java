package skycube.lab.trials;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.lab.audit.Findings;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.traffic.Query;
import skycube.sql.Plan;
import skycube.sql.Row;

/**
 * Follows every query at both hubs: how fresh and how tight the answers are, whether they are right, and when final.
 */
final class AnswerWatcher {
    private static final long PROMISED_MILLIS = 15_000;
    /** Every final answer is recounted, and of each plan's others one this often. */
    private static final long RECOUNT_MILLIS = 20_000;

    private record Reading(String hub, String query, Span window) {}

    private record Asked(long plan, Span window) {}

    final Histogram freshnessMillis = new Histogram(3);
    /** Of rankings, from 15 s into a window: the widest bounds of each answer, over their estimates. */
    final DoubleSummaryStatistics widths = new DoubleSummaryStatistics();
    /** Of listings, likewise: how many records an unlisted group may have. */
    final DoubleSummaryStatistics caps = new DoubleSummaryStatistics();

    final DoubleSummaryStatistics recalls = new DoubleSummaryStatistics();

    private final Setup setup;
    private final VirtualTimeScheduler timeline;
    private final Findings findings;
    private final Map<Reading, Map<String, Long>> covered = new HashMap<>();
    private final Set<Reading> owed = new LinkedHashSet<>();
    private final Map<Asked, ReferenceAnswerCalculator> finals = new HashMap<>();
    private final Map<Long, Long> recountedAt = new HashMap<>();
    private final Map<String, Map<Span, Answer>> finalsOfParts = new HashMap<>();
    private final Set<String> read;
    private long caughtUpAt;
    private long degradedAnswers;
    private long stalestMillis;

    AnswerWatcher(Setup setup, VirtualTimeScheduler timeline, Findings findings) {
        this.setup = setup;
        this.timeline = timeline;
        this.findings = findings;
        read = setup.queries().stream().limit(setup.read()).map(Query::name).collect(Collectors.toSet());
        for (Query query : setup.queries()) {
            var series = new WindowSeries(1_000L * query.windowSeconds(), 1_000L * query.slideSeconds(), 0)
                    .startingFrom(Setup.START);
            series.begunBy(setup.traffic().end() - series.length())
                    .forEach(window ->
                            setup.layout().hubs().forEach(hub -> owed.add(new Reading(hub, query.name(), window))));
        }
    }

    AnswerFollower follower(SimulatedHub hub, Query query, Plan plan) {
        return new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                timeline.after(0, () -> accept(new Reading(hub.name(), query.name(), answer.window()), plan, answer));
            }

            @Override
            public void onEnd() {
                findings.violation("catalog", query.name() + " ended at " + hub.name());
            }

            @Override
            public boolean isOpen() {
                return true;
            }
        };
    }

    /** By their windows, the finals of a part of a {@link TrialCutQuery}. */
    Map<Span, Answer> finalsOfPart(String name) {
        return finalsOfParts.getOrDefault(name, Map.of());
    }

    long degradedAnswers() {
        return degradedAnswers;
    }

    Optional<String> unfinished() {
        return owed.stream().findFirst().map(Reading::toString);
    }

    /** When the last of the windows that ended by the end of the measured span became final at both hubs. */
    long caughtUpAt() {
        return caughtUpAt;
    }

    /** The age of the oldest batch that an answer has newly covered since the last call. */
    long takeStalestMillis() {
        long millis = stalestMillis;
        stalestMillis = 0;
        return millis;
    }

    private void accept(Reading reading, Plan plan, Answer answer) {
        long now = timeline.now();
        if (read.contains(reading.query())) {
            answer.sites().forEach(coverage -> cover(reading, coverage));
        }
        degradedAnswers += answer.exact() ? 0 : 1;
        boolean promisesUse = setup.measured().contains(now) && answer.window().contains(now - PROMISED_MILLIS);
        if (promisesUse && answer.window().contains(now)) {
            measureBounds(plan, answer);
        }
        if (answer.isFinal() && owed.remove(reading)) {
            if (TrialCutQuery.isPart(reading.query())) {
                finalsOfParts
                        .computeIfAbsent(reading.query(), _ -> new LinkedHashMap<>())
                        .put(answer.window(), answer);
            }
            caughtUpAt = answer.window().end() <= setup.measured().end() ? now : caughtUpAt;
            check(
                    reading,
                    answer,
                    finals.computeIfAbsent(
                            new Asked(plan.fingerprint(), answer.window()),
                            _ -> new ReferenceAnswerCalculator(plan, answer, setup)));
        } else if (promisesUse && now - recountedAt.getOrDefault(plan.fingerprint(), 0L) >= RECOUNT_MILLIS) {
            recountedAt.put(plan.fingerprint(), now);
            var recount = new ReferenceAnswerCalculator(plan, answer, setup);
            check(reading, answer, recount);
            plan.limit().ifPresent(_ -> recalls.accept(recount.recall(answer)));
        }
    }

    private void check(Reading reading, Answer answer, ReferenceAnswerCalculator recount) {
        findings.count(answer.isFinal() ? "final answers recounted" : "open answers recounted", 1);
        recount.objection(answer)
                .ifPresent(objection -> findings.violation("wrong", setup.name() + ": " + reading + ": " + objection));
    }

    /** A light cube's batch at position p was saved at second p, and holds the second before. */
    private void cover(Reading reading, Answer.Coverage coverage) {
        Map<String, Long> bySite = covered.computeIfAbsent(reading, _ -> new HashMap<>());
        long before = bySite.getOrDefault(coverage.site(), reading.window().start() / 1_000);
        long through = Math.min(
                coverage.through(),
                Math.min(reading.window().end(), setup.traffic().end()) / 1_000);
        bySite.put(coverage.site(), Math.max(before, through));
        for (long position = before + 1; position <= through; position++) {
            long owedFrom = owedFrom(reading, coverage.site(), 1_000 * position);
            long millis = timeline.now() - owedFrom;
            if (owedFrom <= reading.window().end() && millis >= 0) {
                stalestMillis = Math.max(stalestMillis, millis);
                if (setup.measured().contains(owedFrom - 1) || setup.measured().contains(timeline.now())) {
                    freshnessMillis.recordValue(millis);
                }
            }
        }
    }

    /** The time that a site was cut off, or a hub was down, does not count. */
    private long owedFrom(Reading reading, String site, long savedAt) {
        return setup.faults().stream()
                .filter(fault -> fault.excuses(site, reading.hub()) && Setup.START + fault.atMillis() < timeline.now())
                .mapToLong(fault -> Setup.START + fault.atMillis() + fault.forMillis())
                .reduce(savedAt, Math::max);
    }

    private void measureBounds(Plan plan, Answer answer) {
        if (plan.limit().isPresent()) {
            widths.accept(answer.rows().page(0, plan.limit().getAsInt()).stream()
                    .flatMap(row -> row.values().stream())
                    .mapToDouble(AnswerWatcher::width)
                    .max()
                    .orElse(0));
        } else if (plan.listsAll() && plan.outputs().contains("requests")) {
            Row.Bounded unlisted =
                    answer.unlisted() == null ? null : answer.unlisted().get("requests");
            caps.accept(unlisted != null && unlisted.high() instanceof Number high ? high.doubleValue() : 0);
        }
    }

    private static double width(Row.Value value) {
        return value instanceof Row.Bounded(Number estimate, Number low, Number high)
                ? (high.doubleValue() - low.doubleValue()) / estimate.doubleValue()
                : 0;
    }
}
