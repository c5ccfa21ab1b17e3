package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.hub.alerts.Alert;
import skycube.hub.alerts.Notice;
import skycube.hub.alerts.RuleAlerts;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.world.Timeline;
import skycube.sql.Row;

/** Holds one hub's alerts against the answers that it was shown, and those against the records. Rules group by domain. */
final class AlertJudge implements AlertingHub.Witness {
    record Group(String rule, String domain) {}

    record Incident(Group group, Span window) {}

    private record Shown(String rule, Answer answer, Set<String> listed) {}

    /** The rows of the final answers that this hub was shown. */
    final Set<Incident> inFinals = new HashSet<>();
    /** The rows whose alert fired after they were shown, or had been resolved by that window or a later one. */
    final Set<Incident> alerted = new HashSet<>();

    int resolutions;

    private final Timeline timeline;
    private final Map<String, Oracle> oracles;
    private final Map<Map<String, String>, Long> alertmanager;
    private final List<Shown> shown = new ArrayList<>();
    private final Map<Group, List<Answer>> trueIn = new HashMap<>();
    private final Set<Incident> unanswered = new HashSet<>();
    private final Set<Group> everFired = new HashSet<>();
    private final Map<Group, Long> resolvedAt = new HashMap<>();
    /** For each firing alert, an answer that had its row when it fired. */
    private Map<Group, Answer> firing = new HashMap<>();

    /** @param alertmanager by labels, when the page ends. Both hubs write it, and the last word counts. */
    AlertJudge(Timeline timeline, Map<String, Oracle> oracles, Map<Map<String, String>, Long> alertmanager) {
        this.timeline = timeline;
        this.oracles = oracles;
        this.alertmanager = alertmanager;
    }

    /** The alerts of a process that has died were not resolved. */
    @Override
    public void onStart() {
        firing.clear();
        unanswered.clear();
    }

    @Override
    public void onAnswer(String rule, Answer answer) {
        oracles.get(rule).check(answer, false, timeline.now());
        var listed = new HashSet<String>();
        for (Row row : answer.rows().page(0, answer.rows().count())) {
            var group = new Group(rule, (String) ((Row.Exact) row.values().getFirst()).value());
            listed.add(group.domain());
            if (!row.maybe()) {
                onTrue(new Incident(group, answer.window()), answer);
            }
        }
        shown.add(new Shown(rule, answer, listed));
    }

    private void onTrue(Incident incident, Answer answer) {
        trueIn.computeIfAbsent(incident.group(), _ -> new ArrayList<>()).add(answer);
        (resolvedAt.getOrDefault(incident.group(), 0L) >= answer.window().end() ? alerted : unanswered).add(incident);
        if (answer.isFinal()) {
            inFinals.add(incident);
        }
    }

    @Override
    public void onAlerts(List<RuleAlerts> rules) {
        var now = new HashMap<Group, Answer>();
        for (RuleAlerts rule : rules) {
            rule.alerts().stream()
                    .filter(alert -> oracles.containsKey(rule.name()) && alert.state() != Alert.State.UNDECIDED)
                    .forEach(alert ->
                            requireTrue(new Group(rule.name(), alert.labels().get("domain")), alert, now));
        }
        firing.keySet().stream().filter(group -> !now.containsKey(group)).forEach(this::requireProofOfEnd);
        firing = now;
        everFired.addAll(now.keySet());
        unanswered.stream()
                .filter(incident -> now.containsKey(incident.group()))
                .forEach(alerted::add);
        unanswered.removeIf(alerted::contains);
    }

    @Override
    public void onDelivered(Notice notice) {
        var group = new Group(notice.labels().get("alertname"), notice.labels().get("domain"));
        if (oracles.containsKey(group.rule())) {
            assertThat(everFired).as("what has fired").contains(group);
        }
        assertThat(notice.startsAt()).isLessThan(notice.endsAt());
        alertmanager.put(notice.labels(), notice.endsAt());
    }

    private void requireTrue(Group group, Alert alert, Map<Group, Answer> nowFiring) {
        assertThat(trueIn)
                .as("the groups that were ever true, at %s", Timeline.format(timeline.now()))
                .containsKey(group);
        if (alert.state() == Alert.State.FIRING) {
            nowFiring.put(group, firing.getOrDefault(group, trueIn.get(group).getLast()));
        }
    }

    /** Some window since one that had the row must be without it, and complete for all sites that reported then. */
    private void requireProofOfEnd(Group group) {
        Answer lastTrue = firing.get(group);
        Set<String> sites = lastTrue.sites().stream()
                .map(Answer.Coverage::site)
                .filter(site -> !lastTrue.missing().contains(site))
                .collect(Collectors.toSet());
        assertThat(shown.stream()
                        .anyMatch(later -> later.rule().equals(group.rule())
                                && later.answer().window().end()
                                        >= lastTrue.window().end()
                                && !later.listed().contains(group.domain())
                                && later.answer().unlisted() == null
                                && later.answer().sites().stream()
                                        .filter(Answer.Coverage::complete)
                                        .map(Answer.Coverage::site)
                                        .toList()
                                        .containsAll(sites)))
                .as("that a window proves the end of %s at %s", group, Timeline.format(timeline.now()))
                .isTrue();
        resolvedAt.put(group, timeline.now());
        resolutions++;
    }
}
