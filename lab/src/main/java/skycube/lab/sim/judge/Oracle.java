package skycube.lab.sim.judge;

import static skycube.lab.sim.judge.Promise.BOUNDS_HOLD;
import static skycube.lab.sim.judge.Promise.COVERAGE_IS_HONEST;
import static skycube.lab.sim.judge.Promise.EXACT_IS_THE_TRUTH;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;

/** Holds one query's answers against the records. Which sites a final answer must have is for {@link FleetJudge}. */
public final class Oracle {
    private static final int CACHED_TRUTHS = 8;
    private static final int CACHED_GROUPS = 100_000;

    /** A window's covered records only ever grow at their ends, so their number at each site says which they are. */
    private record Covered(Span window, List<AcknowledgedRecords> logs, List<Integer> counts, WindowRegions regions) {}

    private record Truth(Map<List<Object>, BoundedRow> groups, List<BoundedRow> rows) {}

    private final QueryModel question;
    private final List<SiteReceiptHistory> histories;
    private final FleetJudge judge;
    private final LinkedHashMap<Covered, Truth> truths = new LinkedHashMap<>();

    /** @param histories grows when a site is added */
    public Oracle(QueryModel question, List<SiteReceiptHistory> histories, FleetJudge judge) {
        this.question = question;
        this.histories = histories;
        this.judge = judge;
    }

    /** The sites that the query concerns in some window. */
    public List<SiteReceiptHistory> sites() {
        return histories.stream()
                .filter(history ->
                        judge.placesOf(history).anyMatch(question.where().covers()))
                .toList();
    }

    /** It checks nothing. */
    public FullyReadAnswer read(Answer answer, long now) {
        return new FullyReadAnswer(question, answer, now);
    }

    /** @param mustBeOfUse whether the promised floors for degraded answers bind just now */
    public FullyReadAnswer check(Answer answer, boolean mustBeOfUse, long now) {
        FullyReadAnswer revision = read(answer, now);
        revision.requireWellFormed();
        List<SiteReceiptHistory> sites = sites();
        WindowRegions regions = judge.regionsIn(answer.window(), question);
        sites.stream()
                .filter(site ->
                        !site.mayBeLeftOut() && question.where().covers().test(regions.place(site.place())))
                .forEach(site -> revision.requireNamed(site.name()));
        judge.requireDrainsHideNothing(answer);
        var failures = new ArrayList<Violation>();
        for (List<AcknowledgedRecords> logs : combinations(sites)) {
            try {
                checkAgainst(logs, regions, revision, mustBeOfUse);
            } catch (Violation violation) {
                failures.add(violation);
                continue;
            }
            logs.forEach(log -> requireLossReported(answer, log));
            return revision;
        }
        throw failures.size() == 1 && sites.stream().noneMatch(SiteReceiptHistory::hadOtherRules)
                ? failures.getFirst()
                : Promise.ANSWERS_MIX_NOTHING.broken(
                        "it fits no one log and rule for each site: %s",
                        failures.stream().map(Violation::getMessage).toList());
    }

    /** Each way to choose one log for each site, the oldest logs first. */
    private static List<List<AcknowledgedRecords>> combinations(List<SiteReceiptHistory> sites) {
        List<List<AcknowledgedRecords>> chosen = List.of(List.of());
        for (SiteReceiptHistory site : sites) {
            chosen = chosen.stream()
                    .flatMap(some -> site.logs().stream()
                            .map(log ->
                                    Stream.concat(some.stream(), Stream.of(log)).toList()))
                    .toList();
        }
        return chosen;
    }

    private static void requireLossReported(Answer answer, AcknowledgedRecords log) {
        boolean isSilent = answer.sites().stream().anyMatch(site -> site.site().equals(log.site()) && !site.dataLoss());
        Promise.LOSSES_ARE_REPORTED.require(
                !(answer.isFinal() && isSilent && log.hasLostRecordsOf(answer.window())),
                "%s has lost records of this window",
                log.site());
    }

    private void checkAgainst(
            List<AcknowledgedRecords> logs, WindowRegions regions, FullyReadAnswer revision, boolean mustBeOfUse) {
        Answer answer = revision.answer();
        var hits = new ArrayList<LoggedRequest>();
        var counts = new ArrayList<Integer>();
        for (AcknowledgedRecords log : logs) {
            checkCoverage(answer, log);
            log.collect(answer.window(), revision.through(log.site()), hits);
            counts.add(hits.size());
        }
        hits.replaceAll(regions::place);
        Truth truth = truth(new Covered(answer.window(), logs, counts, regions), hits);
        if (answer.exact()) {
            checkExact(revision.lines(), truth.rows());
        } else {
            checkBounds(revision, truth);
        }
        checkRollups(answer, hits);
        if (mustBeOfUse) {
            new UsefulnessJudge(question, revision, truth.rows()).require();
        }
    }

    private Truth truth(Covered covered, List<LoggedRequest> hits) {
        while (!truths.containsKey(covered) && (truths.size() > CACHED_TRUTHS || cachedGroups() > CACHED_GROUPS)) {
            truths.pollFirstEntry();
        }
        return truths.computeIfAbsent(covered, _ -> {
            var groups = question.groups(question.keys(), hits);
            return new Truth(groups, question.rows(groups.values()));
        });
    }

    private int cachedGroups() {
        return truths.values().stream().mapToInt(truth -> truth.groups.size()).sum();
    }

    private static void checkCoverage(Answer answer, AcknowledgedRecords log) {
        String name = log.site();
        boolean missing = answer.missing().contains(name);
        var entry =
                answer.sites().stream().filter(site -> site.site().equals(name)).findFirst();
        entry.ifPresent(site -> {
            COVERAGE_IS_HONEST.require(site.through() <= log.position(), "%s is beyond the site's log", site);
            long late = log.late(answer.window(), site.through());
            COVERAGE_IS_HONEST.require(site.late() == late, "%s truly has %d late records", site, late);
            if (site.complete()) {
                Optional<Long> seal = log.sealPosition(answer.window().end());
                COVERAGE_IS_HONEST.require(
                        seal.equals(Optional.of(site.through())), "%s, but the seal is at %s", site, seal);
                COVERAGE_IS_HONEST.require(!missing, "%s is complete, yet missing", name);
            }
        });
    }

    private static void checkExact(List<BoundedRow> lines, List<BoundedRow> truth) {
        for (int i = 0; i < Math.min(lines.size(), truth.size()); i++) {
            BoundedRow line = lines.get(i);
            BoundedRow real = truth.get(i);
            EXACT_IS_THE_TRUTH.require(
                    line.key().equals(real.key()) && line.allows(real.estimate()),
                    "row %d is %s, but truly %s",
                    i + 1,
                    line,
                    real);
        }
        EXACT_IS_THE_TRUTH.require(
                lines.size() == truth.size(), "it has %d rows, but truly %d", lines.size(), truth.size());
    }

    private static void checkBounds(FullyReadAnswer revision, Truth truth) {
        var belonging = new HashSet<List<Object>>();
        Optional<BoundedRow> unlisted = revision.unlisted();
        for (BoundedRow real : truth.rows()) {
            belonging.add(real.key());
            boolean accounted = revision.line(real.key()) != null
                    || (unlisted.isPresent() && unlisted.get().allows(real.estimate()));
            BOUNDS_HOLD.require(accounted, "%s is not listed, and unlisted is %s", real, unlisted);
        }
        for (BoundedRow line : revision.lines()) {
            BOUNDS_HOLD.require(line.maybe() || belonging.contains(line.key()), "%s is not a row of the truth", line);
            checkGroup(line, truth.groups());
        }
    }

    private void checkRollups(Answer answer, List<LoggedRequest> hits) {
        if (!answer.rollups().isEmpty()) {
            List<String> keys = answer.rollupColumns().stream()
                    .filter(column -> Schema.CDN.column(column).isPresent()
                            || question.keys().contains(column))
                    .toList();
            var groups = question.groups(keys, hits);
            answer.rollups()
                    .forEach(row ->
                            checkGroup(BoundedRow.of(row, answer.rollupColumns(), keys, question.values()), groups));
        }
    }

    private static void checkGroup(BoundedRow line, Map<List<Object>, BoundedRow> groups) {
        if (groups.get(line.key()) instanceof BoundedRow real) {
            BOUNDS_HOLD.require(line.allows(real.estimate()), "%s is truly %s", line, real);
        } else {
            BOUNDS_HOLD.require(line.maybe(), "%s has no records", line);
        }
    }
}
