package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.hub.alerts.Alert;
import skycube.hub.alerts.AlertOutbox;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.alerts.RuleAlerts;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;

/** Holds one hub's alerts against the answers that it was offered, and those against the records. Rules group by domain. */
final class AlertJudge implements AlertingHub.Witness {
    record Group(String rule, String domain) {}

    record Incident(Group group, Span window) {}

    private record Read(String rule, Answer answer, Set<String> listed, long at) {
        long end() {
            return answer.window().end();
        }

        List<String> complete() {
            return answer.sites().stream()
                    .filter(Answer.Coverage::complete)
                    .map(Answer.Coverage::site)
                    .toList();
        }

        @Override
        public String toString() {
            return "\n    at %s, the window up to %s: complete for %s, missing %s, rows %s"
                    .formatted(
                            VirtualTimeScheduler.format(at),
                            VirtualTimeScheduler.format(end()),
                            complete(),
                            answer.missing(),
                            listed);
        }
    }

    /** The rows of the final answers that this hub was offered. */
    final Set<Incident> inFinals = new HashSet<>();
    /** The rows whose alert fired once they were read, or had been resolved by that window or a later one. */
    final Set<Incident> alerted = new HashSet<>();

    /** The rows that a rule has read as sure, and when it first did. */
    final Map<Incident, Long> takenAsTrueAt = new HashMap<>();

    int resolutions;

    private final VirtualTimeScheduler timeline;
    private final Map<String, Oracle> oracles;
    private final List<SiteReceiptHistory> histories;
    private final Map<Map<String, String>, Long> alertmanager;
    private final List<Read> reads = new ArrayList<>();
    /** For each group, the end of the newest window that surely had its row. */
    private final Map<Group, Long> trueUpTo = new HashMap<>();
    /** For each group, the end of the window that last resolved its alert. */
    private final Map<Group, Long> resolvedBy = new HashMap<>();

    private final Set<Group> everFired = new HashSet<>();
    private final Set<Incident> unanswered = new HashSet<>();
    private final Map<Group, Long> resolvedAt = new HashMap<>();
    /** For each alert that has fired and not been resolved with proof, the answer of the newest window that had its row. */
    private final Map<Group, Read> held = new HashMap<>();

    private final Map<Group, Read> lastTrue = new HashMap<>();
    private final Map<String, RuleAlerts> published = new HashMap<>();
    private Set<Group> firing = Set.of();

    /** @param alertmanager by labels, when the page ends. Both hubs write it, and the last word counts. */
    AlertJudge(
            VirtualTimeScheduler timeline,
            Map<String, Oracle> oracles,
            List<SiteReceiptHistory> histories,
            Map<Map<String, String>, Long> alertmanager) {
        this.timeline = timeline;
        this.oracles = oracles;
        this.histories = histories;
        this.alertmanager = alertmanager;
    }

    @Override
    public void onStart(boolean hasWholeDisk) {
        firing = Set.of();
        unanswered.clear();
        if (!hasWholeDisk) {
            held.clear();
            resolvedBy.clear();
        }
        lastTrue.clear();
        lastTrue.putAll(held);
    }

    @Override
    public void onOffered(String rule, Answer answer) {
        oracles.get(rule).check(answer, false, timeline.now());
        if (answer.isFinal()) {
            rowsOf(answer).forEach(row -> inFinals.add(new Incident(groupOf(rule, row), answer.window())));
        }
    }

    @Override
    public void onRead(String rule, Answer answer) {
        Set<String> listed =
                rowsOf(answer).stream().map(row -> groupOf(rule, row).domain()).collect(Collectors.toSet());
        var read = new Read(rule, answer, listed, timeline.now());
        reads.add(read);
        rowsOf(answer).stream().filter(row -> !row.maybe()).forEach(row -> onTrue(groupOf(rule, row), read));
    }

    private void onTrue(Group group, Read read) {
        takenAsTrueAt.putIfAbsent(new Incident(group, read.answer().window()), read.at());
        trueUpTo.merge(group, read.end(), Math::max);
        lastTrue.merge(group, read, (before, _) -> before.end() > read.end() ? before : read);
        (resolvedAt.getOrDefault(group, 0L) >= read.end() ? alerted : unanswered)
                .add(new Incident(group, read.answer().window()));
    }

    @Override
    public void onAlerts(List<RuleAlerts> rules) {
        var now = new HashSet<Group>();
        for (RuleAlerts rule : rules) {
            for (Alert alert : oracles.containsKey(rule.name()) ? rule.alerts() : List.<Alert>of()) {
                var group = new Group(rule.name(), alert.labels().get("domain"));
                assertThat(alert.state() == Alert.State.UNDECIDED
                                || trueUpTo.getOrDefault(group, 0L) > resolvedBy.getOrDefault(group, 0L))
                        .as(() -> "that %s at %s was true after the window up to %s, which resolved it: %s"
                                .formatted(
                                        alert,
                                        VirtualTimeScheduler.format(timeline.now()),
                                        VirtualTimeScheduler.format(resolvedBy.getOrDefault(group, 0L)),
                                        readsOf(group, trueUpTo.getOrDefault(group, 0L))))
                        .isTrue();
                if (alert.state() == Alert.State.FIRING) {
                    now.add(group);
                }
            }
        }
        firing.stream().filter(group -> !now.contains(group)).forEach(this::onResolved);
        firing = now;
        // A rule reads its next answer only after it has published, so what is newly published covers all that it has
        // read.
        List<String> renewed = rules.stream()
                .filter(rule -> published.put(rule.name(), rule) != rule)
                .map(RuleAlerts::name)
                .toList();
        now.stream()
                .filter(group -> renewed.contains(group.rule()) && lastTrue.containsKey(group))
                .forEach(group -> held.put(group, lastTrue.get(group)));
        everFired.addAll(now);
        unanswered.stream().filter(incident -> now.contains(incident.group())).forEach(alerted::add);
        unanswered.removeIf(alerted::contains);
    }

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        var group = new Group(notice.labels().get("alertname"), notice.labels().get("domain"));
        if (oracles.containsKey(group.rule())) {
            assertThat(everFired).as("what has fired").contains(group);
            if (notice.endsAt() < timeline.now() + AlertOutbox.LEASE_MILLIS / 2) {
                requireProofOfEnd(group);
            }
        }
        assertThat(notice.startsAt()).isLessThan(notice.endsAt());
        alertmanager.put(notice.labels(), notice.endsAt());
    }

    private void onResolved(Group group) {
        requireProofOfEnd(group);
        lastTrue.remove(group);
        resolvedAt.put(group, timeline.now());
        resolutions++;
    }

    /** Some window since the last that had the row must be without it, and complete for all sites that it was true for. */
    private void requireProofOfEnd(Group group) {
        if (held.remove(group) instanceof Read last) {
            List<String> sites = last.answer().sites().stream()
                    .filter(site -> !last.answer().missing().contains(site.site()) || hasDelivered(site, group, last))
                    .map(Answer.Coverage::site)
                    .toList();
            List<Read> since = readsOf(group, last.end());
            OptionalLong proof = since.stream()
                    .filter(read -> !read.listed().contains(group.domain())
                            && read.answer().unlisted() == null
                            && read.complete().containsAll(sites))
                    .mapToLong(Read::end)
                    .min();
            assertThat(proof)
                    .as(() -> "that one of these proves the end of %s at %s: %s"
                            .formatted(group, VirtualTimeScheduler.format(timeline.now()), since))
                    .isPresent();
            resolvedBy.merge(group, proof.orElseThrow(), Math::max);
        }
    }

    private List<Read> readsOf(Group group, long leastEnd) {
        return reads.stream()
                .filter(read -> read.rule().equals(group.rule()) && read.end() >= leastEnd)
                .toList();
    }

    /** Whether the answer counts records of that group from that site. If so, the site holds the alert although it is missing. */
    private boolean hasDelivered(Answer.Coverage site, Group group, Read read) {
        return histories.stream()
                .filter(history -> history.name().equals(site.site()))
                .flatMap(history -> history.hits(read.answer().window(), site.through()).stream())
                .anyMatch(hit -> hit.domain().equals(group.domain()));
    }

    private static List<Row> rowsOf(Answer answer) {
        return answer.rows().page(0, answer.rows().count());
    }

    private static Group groupOf(String rule, Row row) {
        return new Group(rule, (String) ((Row.Exact) row.values().getFirst()).value());
    }
}
