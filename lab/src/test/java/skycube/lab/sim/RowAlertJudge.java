package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.hub.alerts.Alert;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.alerts.RuleAlerts;
import skycube.hub.model.Answer;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;

/**
 * Holds one hub's alerts against the answers that it was offered, by the sites that can be in each row and by the rates that the sites really have.
 * An alert must follow the newest window that gives a verdict on its row, so two hubs with the same answers agree.
 */
final class RowAlertJudge implements AlertingHub.Witness {
    /** A measured share may be off by this factor, since the sites' records come at random and the runs are short. */
    private static final double SLACK = 1.4;

    /** A rule has acted on an answer within this time. */
    private static final long ACTS_MILLIS = 2_000;

    /** A hub that has just come back leaves some windows to the other. */
    private static final long RETURN_MILLIS = 45_000;

    /** @param key its only group column, which is its first */
    record Rule(String key, String sql, boolean hasUpperLimit, double tolerance) {}

    record Group(String rule, String key) {}

    private record Offer(Answer answer, Set<String> sure, Set<String> listed, long at) {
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
            return "\n    at %s, up to %s: complete %s, missing %s, silent producers %s, rows %s"
                    .formatted(
                            VirtualTimeScheduler.format(at),
                            VirtualTimeScheduler.format(end()),
                            complete(),
                            answer.missing(),
                            answer.sites().stream()
                                    .map(Answer.Coverage::silentProducers)
                                    .toList(),
                            listed);
        }
    }

    /** How often an alert was seen to follow a window that lacked a site of another row, and one of its own. */
    int verdictsBesideMissing;

    int verdictsByTolerance;
    Map<Group, Alert> firing = Map.of();

    private final VirtualTimeScheduler timeline;
    private final SimulatedHub hub;
    private final Map<String, Rule> rules;
    private final Map<String, Integer> rates;
    private final Map<String, List<Offer>> offers = new HashMap<>();
    private final Set<Group> groups = new HashSet<>();

    /** By group, the end of the oldest window that can have resolved its last alert. */
    private final Map<Group, Long> resolvedBy = new HashMap<>();

    private long servesSince = Long.MAX_VALUE;

    /** @param rates by site, its records a second. The site sN is in the region rM, where M is half of N */
    RowAlertJudge(
            VirtualTimeScheduler timeline, SimulatedHub hub, Map<String, Rule> rules, Map<String, Integer> rates) {
        this.timeline = timeline;
        this.hub = hub;
        this.rules = rules;
        this.rates = rates;
        timeline.every(1_000, this::requireNewestVerdicts);
    }

    @Override
    public void onStart(boolean hasWholeDisk) {
        firing = Map.of();
        resolvedBy.clear();
        servesSince = Long.MAX_VALUE;
    }

    @Override
    public void onOffered(String rule, Answer answer) {
        List<Row> rows = answer.rows().page(0, answer.rows().count());
        var offer = new Offer(
                answer, keysOf(rows.stream().filter(row -> !row.maybe())), keysOf(rows.stream()), timeline.now());
        offers.computeIfAbsent(rule, _ -> new ArrayList<>()).add(offer);
        offer.sure.forEach(key -> groups.add(new Group(rule, key)));
    }

    @Override
    public void onAlerts(List<RuleAlerts> all) {
        var now = new HashMap<Group, Alert>();
        for (RuleAlerts rule : all) {
            for (Alert alert : rules.containsKey(rule.name()) ? rule.alerts() : List.<Alert>of()) {
                if (alert.state() == Alert.State.FIRING) {
                    now.put(new Group(rule.name(), alert.labels().get(rules.get(rule.name()).key)), alert);
                }
            }
        }
        now.forEach((group, alert) -> {
            if (!alert.equals(firing.get(group))) {
                requireTrue(group, alert);
            }
        });
        firing.forEach((group, alert) -> {
            if (!now.containsKey(group)) {
                requireProofOfEnd(group, alert);
            }
        });
        firing = now;
    }

    @Override
    public void onDelivered(AlertmanagerNotice notice) {}

    private void requireTrue(Group group, Alert alert) {
        List<Offer> reasons = offersOf(group, alert.trueUntil())
                .filter(offer -> offer.end() == alert.trueUntil() && isTrue(group, offer, SLACK))
                .toList();
        assertThat(reasons)
                .as(() -> explain("a reason for " + alert, group, alert.trueUntil()))
                .isNotEmpty();
        assertThat(alert.trueUntil())
                .as(() -> explain("the window that revives " + alert, group, alert.trueUntil()))
                .isGreaterThan(resolvedBy.getOrDefault(group, Long.MIN_VALUE));
        if (rules.get(group.rule).tolerance > 0
                && offersOf(group, alert.trueUntil())
                        .allMatch(offer -> !missingOf(group, offer).isEmpty())) {
            assertThat(alert.annotations()).containsKey("missing_sites");
        }
    }

    private void requireProofOfEnd(Group group, Alert alert) {
        var holders = new HashSet<>(sitesOf(group));
        offersOf(group, alert.trueUntil())
                .filter(offer -> offer.end() == alert.trueUntil() && offer.sure.contains(group.key))
                .forEach(offer -> holders.removeAll(offer.answer.missing()));
        OptionalLong proof = offersOf(group, alert.trueUntil())
                .filter(offer -> !offer.listed.contains(group.key) && offer.answer.unlisted() == null)
                .filter(offer ->
                        covers(group, offer, rules.get(group.rule).hasUpperLimit ? sitesOf(group) : holders, SLACK))
                .mapToLong(Offer::end)
                .min();
        assertThat(proof)
                .as(() -> explain("a proof of the end of " + alert, group, alert.trueUntil()))
                .isPresent();
        resolvedBy.put(group, proof.getAsLong());
    }

    private void requireNewestVerdicts() {
        boolean isThere = hub.machine().isRunning()
                && hub.serving()
                        .filter(it ->
                                it.status(hub.machine().now()).sites().stream().anyMatch(SiteStatus::reachable))
                        .isPresent();
        servesSince = isThere ? Math.min(servesSince, timeline.now()) : Long.MAX_VALUE;
        if (servesSince < timeline.now() - RETURN_MILLIS) {
            groups.forEach(this::requireNewestVerdict);
        }
    }

    private void requireNewestVerdict(Group group) {
        long from = timeline.now() - 10_000;
        Comparator<Offer> byWindow = Comparator.comparingLong(Offer::end).thenComparingLong(Offer::at);
        Offer newest = offersOf(group, from)
                .filter(offer -> offer.listed.contains(group.key)
                        || offer.end() <= offer.at
                        || !offer.complete().isEmpty())
                .filter(offer -> !rules.get(group.rule).hasUpperLimit
                        || !offer.complete().isEmpty())
                .reduce((one, other) -> byWindow.compare(one, other) > 0 ? one : other)
                .orElse(null);
        if (newest == null
                || newest.at > timeline.now() - ACTS_MILLIS
                || !newest.answer.exact()
                || !covers(group, newest, sitesOf(group), 1 / SLACK)) {
            return;
        }
        boolean hasRow = newest.sure.contains(group.key);
        List<String> lacking = missingOf(group, newest);
        boolean wasOtherwise = offersOf(group, newest.end())
                .anyMatch(offer -> offer.end() == newest.end()
                        && hasRow
                        && !offer.listed.contains(group.key)
                        && covers(group, offer, Set.of(), SLACK)
                        && !missingOf(group, offer).isEmpty());
        // An older window that comes late pages for its incident, until the next window has ended.
        boolean hasLatePage = !hasRow
                && firing.get(group) instanceof Alert page
                && offersOf(group, page.trueUntil())
                        .filter(offer -> offer.end() == page.trueUntil() && isTrue(group, offer, 1 / SLACK))
                        .allMatch(offer -> offer.at >= newest.at - ACTS_MILLIS)
                && offersOf(group, page.trueUntil())
                        .anyMatch(offer -> offer.end() < newest.end()
                                && offer.at >= newest.at - ACTS_MILLIS
                                && offer.complete().size() >= newest.complete().size()
                                && offer.sure.contains(group.key));
        if (hasLatePage
                || wasOtherwise
                || Double.isNaN(hub.serving().orElseThrow().siteShares().of(lacking, List.copyOf(sitesOf(group))))) {
            return;
        }
        assertThat(firing.containsKey(group))
                .as(() -> explain("whether it fires", group, from - 20_000))
                .isEqualTo(hasRow);
        verdictsByTolerance += lacking.isEmpty() ? 0 : 1;
        verdictsBesideMissing += lacking.isEmpty() && !newest.answer.missing().isEmpty() ? 1 : 0;
    }

    private boolean isTrue(Group group, Offer offer, double slack) {
        return offer.sure.contains(group.key)
                && (!rules.get(group.rule).hasUpperLimit || covers(group, offer, sitesOf(group), slack));
    }

    /** Whether each of those sites is complete, written off, or missing within the rule's tolerance. */
    private boolean covers(Group group, Offer offer, Set<String> needed, double slack) {
        List<String> named = offer.answer.siteNames().stream()
                .filter(sitesOf(group)::contains)
                .toList();
        List<String> lacking = missingOf(group, offer);
        boolean isTolerated = rateOf(lacking) <= slack * rules.get(group.rule).tolerance * rateOf(named);
        return named.stream()
                .filter(needed::contains)
                .allMatch(site -> offer.complete().contains(site) || (isTolerated && lacking.contains(site)));
    }

    private List<String> missingOf(Group group, Offer offer) {
        return offer.answer.missing().stream().filter(sitesOf(group)::contains).toList();
    }

    private Set<String> sitesOf(Group group) {
        return rates.keySet().stream()
                .filter(site -> switch (rules.get(group.rule).key) {
                    case "site" -> site.equals(group.key);
                    case "region" -> group.key.equals("r" + Integer.parseInt(site.substring(1)) / 2);
                    default -> true;
                })
                .collect(Collectors.toSet());
    }

    private double rateOf(List<String> sites) {
        return sites.stream().mapToInt(rates::get).sum();
    }

    private Stream<Offer> offersOf(Group group, long leastEnd) {
        return offers.getOrDefault(group.rule, List.of()).stream().filter(offer -> offer.end() >= leastEnd);
    }

    private String explain(String what, Group group, long leastEnd) {
        return "%s, for %s at %s at %s, after %s"
                .formatted(
                        what,
                        group,
                        hub.name(),
                        VirtualTimeScheduler.format(timeline.now()),
                        offersOf(group, leastEnd).toList());
    }

    private static Set<String> keysOf(Stream<Row> rows) {
        return rows.map(row -> String.valueOf(row.values().getFirst().shown())).collect(Collectors.toSet());
    }
}
