package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import skycube.hub.alerts.AlertOutbox;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.AlertRule;
import skycube.wire.QueryDefinition;

/** Two simulated hubs that judge rules with the real SQL, over traffic that a test gives second by second. Times are seconds into the simulation. */
final class RuleTrial implements AlertingHub.Witness {
    /** So many equal requests within a second. */
    record Requests(String domain, int status, int bytes, int count) {}

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {
        @Override
        public boolean isIdle(String site, long time) {
            return true;
        }
    });
    private final SimulatedSqlClient[] clients = new SimulatedSqlClient[2];
    /** When each page began and ended, in turn. As in Alertmanager, the last word of either hub counts. */
    private final Map<SortedMap<String, String>, List<Integer>> pages = new HashMap<>();

    private final boolean[] reachesAlertmanager = {true, true};

    /** @param traffic gives the requests of each second, which go to the first site */
    RuleTrial(IntFunction<List<Requests>> traffic) {
        for (int number = 0; number < clients.length; number++) {
            int hub = number;
            var _ = new AlertingHub(
                    hubs.world(), hubs.machine(hub), _ -> client(hub).feed(), this, () -> reachesAlertmanager[hub]);
        }
        hubs.world().timeline().every(1_000, () -> save(0, traffic.apply(now())));
    }

    static QueryRequest query(String name, String sql, int window, int slide) {
        return new QueryRequest(name, sql, 1_000L * window, 1_000L * slide, 5_000, false, OptionalLong.empty(), "test");
    }

    static QueryRequest rule(String name, String sql, int window, int slide, int wait) {
        var alert = Optional.of(new AlertRule(1_000L * wait, new TreeMap<>()));
        return new QueryRequest(
                name, sql, 1_000L * window, 1_000L * slide, 5_000, false, OptionalLong.empty(), "test", alert);
    }

    TwoHubs hubs() {
        return hubs;
    }

    SimulatedSqlClient client(int hub) {
        if (clients[hub] == null || !clients[hub].isServing()) {
            clients[hub] = new SimulatedSqlClient(hubs.world(), hub);
        }
        return clients[hub];
    }

    /** Adds or replaces the query at that second, and returns its definition. */
    QueryDefinition putAt(int second, QueryRequest request) throws InterruptedException {
        hubs.runUntil(second);
        RegistrationResult result = client(EAST).register(request, true);
        assertThat(result).isInstanceOf(RegistrationResult.Registered.class);
        return ((RegistrationResult.Registered) result).query().definition();
    }

    void setAlertmanagerUp(boolean isUp) {
        Arrays.fill(reachesAlertmanager, isUp);
    }

    void setReachesAlertmanager(int hub, boolean reaches) {
        reachesAlertmanager[hub] = reaches;
    }

    Map<SortedMap<String, String>, List<Integer>> pages() {
        return pages;
    }

    /** When the pages of that name began and ended. */
    List<Integer> pagesOf(String name) {
        return pages.entrySet().stream()
                .filter(page -> name.equals(page.getKey().get("alertname")))
                .flatMap(page -> page.getValue().stream())
                .sorted()
                .toList();
    }

    int now() {
        return (int) ((hubs.world().timeline().now() - at(0)) / 1_000);
    }

    void save(int siteNumber, List<Requests> requests) {
        SimulatedSite site = hubs.world().sites().get(siteNumber);
        var hits = new ArrayList<LoggedRequest>();
        for (Requests some : requests) {
            var hit = new LoggedRequest(
                    hubs.world().timeline().now(),
                    site.layout().place(),
                    some.domain(),
                    some.domain(),
                    "/",
                    "/",
                    some.status(),
                    some.bytes(),
                    1);
            hits.addAll(Collections.nCopies(some.count(), hit));
        }
        if (!hits.isEmpty()) {
            assertThat(site.save(null, Producer.batch(hits))).isPresent();
        }
    }

    @Override
    public void onOffered(String rule, Answer answer) {}

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        List<Integer> changes = pages.computeIfAbsent(notice.labels(), _ -> new ArrayList<>());
        boolean isFiring = notice.endsAt() > hubs.world().timeline().now() + AlertOutbox.LEASE_MILLIS / 2;
        if (isFiring == (changes.size() % 2 == 0)) {
            changes.add(now());
        }
    }
}
