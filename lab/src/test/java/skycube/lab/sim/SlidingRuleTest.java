package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.alerts.AlertOutbox;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.AlertRule;

/** The rule is "over 20% errors in 90 s", and slides by 5 s. Each domain has ten requests a second. Times are seconds into the simulation. */
class SlidingRuleTest {
    private static final int WINDOW = 90;
    private static final int SLIDE = 5;
    private static final int ADDED = 122;
    private static final int INCIDENT = 200;
    private static final int PROMISED_DELAY = 15;

    /** All its requests fail from the one second up to the other. */
    private record Domain(String name, int failsFrom, int failsUntil) {}

    private static final Domain PAST = new Domain("past", 80, 120);
    private static final Domain BLIP = new Domain("blip", INCIDENT, INCIDENT + 8);
    private static final Domain DOWN = new Domain("down", INCIDENT, Integer.MAX_VALUE);

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {
        @Override
        public boolean isIdle(String site, long time) {
            return true; // This test brings its own records.
        }
    });

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void eachHubPagesByTheWholeWindow(int waitSeconds) {
        hubs.world().timeline().every(1_000, this::produce);
        hubs.runUntil(ADDED);
        var atEachHub = List.of(new Pages(), new Pages());
        for (int hub = 0; hub < 2; hub++) {
            var _ = new AlertingHub(hubs.world(), hubs.machine(hub), atEachHub.get(hub), () -> true);
        }
        RegistrationResult reply = hubs.call(EAST, (hub, now) -> hub.register(rule(waitSeconds), now));
        assertThat(reply).isInstanceOf(RegistrationResult.Registered.class);
        hubs.runUntil(INCIDENT + 100);

        int overLimit = INCIDENT + (WINDOW - SLIDE) / 5;
        int pastLeaves = PAST.failsUntil() + WINDOW - WINDOW / 5;
        for (Pages pages : atEachHub) {
            assertThat(pages.of(BLIP)).isEmpty();
            assertThat(pages.of(DOWN)).hasSize(1);
            assertThat(pages.of(DOWN).getFirst() - waitSeconds).isBetween(overLimit - 1, overLimit + PROMISED_DELAY);
            assertThat(pages.of(PAST)).hasSize(2);
            assertThat(pages.of(PAST).getFirst() - waitSeconds).isBetween(ADDED, ADDED + PROMISED_DELAY);
            assertThat(pages.of(PAST).getLast()).isBetween(pastLeaves, pastLeaves + SLIDE + PROMISED_DELAY);
        }
    }

    private static QueryRequest rule(int waitSeconds) {
        String sql = """
                SELECT domain, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests
                GROUP BY domain HAVING count(*) >= 50 AND rate > 0.2""";
        return new QueryRequest(
                "burn",
                sql,
                1_000L * WINDOW,
                1_000L * SLIDE,
                2_000,
                false,
                OptionalLong.empty(),
                "test",
                Optional.of(new AlertRule(1_000L * waitSeconds, new TreeMap<>())));
    }

    private void produce() {
        SimulatedSite site = hubs.world().sites().getFirst();
        var hits = new ArrayList<LoggedRequest>();
        for (Domain domain : List.of(PAST, BLIP, DOWN)) {
            int status = domain.failsFrom() <= now() && now() < domain.failsUntil() ? 500 : 200;
            long time = hubs.world().timeline().now();
            hits.addAll(Collections.nCopies(
                    10,
                    new LoggedRequest(
                            time, site.layout().place(), domain.name(), domain.name(), "/", "/", status, 1, 1)));
        }
        assertThat(site.save(null, Producer.batch(hits))).isPresent();
    }

    private int now() {
        return (int) ((hubs.world().timeline().now() - at(0)) / 1_000);
    }

    /** What one hub sends. */
    private final class Pages implements AlertingHub.Witness {
        private final Map<String, List<Integer>> changes = new HashMap<>();

        /** When its page began and ended, in turn. */
        List<Integer> of(Domain domain) {
            return changes.getOrDefault(domain.name(), List.of());
        }

        @Override
        public void onOffered(String rule, Answer answer) {}

        @Override
        public void onDelivered(AlertmanagerNotice notice) {
            List<Integer> own = changes.computeIfAbsent(notice.labels().get("domain"), _ -> new ArrayList<>());
            boolean isFiring = notice.endsAt() > hubs.world().timeline().now() + AlertOutbox.LEASE_MILLIS / 2;
            if (isFiring == (own.size() % 2 == 0)) {
                own.add(now());
            }
        }
    }
}
