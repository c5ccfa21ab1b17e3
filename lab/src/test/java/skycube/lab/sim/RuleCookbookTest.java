package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/** The manual's rules that look back, as they are written, over eight days of invented finals. */
class RuleCookbookTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final int DAY = 1_440;

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 3);
    private final Set<String> paged = new TreeSet<>();

    @Test
    @Slow
    void eachPagesForTheCustomersThatItIsMeantForAndForNoOthers() throws Exception {
        long first = at(0) - 8 * DAY * MINUTE_MILLIS;
        String health = InventedFinals.fromCookbook("health");
        var client = new SimulatedSqlClient(hubs.world(), EAST);
        client.put("health", health, MINUTE_MILLIS, OptionalLong.of(first));
        Plan plan = Plan.compileStored(
                Schema.CDN,
                hubs.hub(EAST)
                        .definition("health")
                        .orElseThrow()
                        .parts()
                        .getFirst()
                        .sql());
        for (SimulatedHub hub : hubs.world().hubs()) {
            hub.kill();
            InventedFinals.store(
                    hub.disk(),
                    plan,
                    new Span(first, at(0)),
                    3,
                    window -> rowsAt((at(0) - window.end()) / MINUTE_MILLIS));
            hub.start();
            new AlertingHub(
                    hubs.world(),
                    hub,
                    _ -> new SimulatedSqlClient(
                                    hubs.world(), hubs.world().hubs().indexOf(hub))
                            .feed(),
                    new Pages(),
                    () -> true);
        }
        hubs.run(20);
        client = new SimulatedSqlClient(hubs.world(), WEST);
        for (String name : List.of("burn", "halved")) {
            client.register(
                    new QueryRequest(
                            name,
                            InventedFinals.fromCookbook(name),
                            MINUTE_MILLIS,
                            MINUTE_MILLIS,
                            5_000,
                            false,
                            OptionalLong.empty(),
                            "test",
                            Optional.of(new AlertRule(0, new TreeMap<>()))),
                    false);
        }

        hubs.runUntil(80);
        assertThat(paged).containsExactly("burn fast", "burn medium", "burn slow");
        hubs.runUntil(150);
        assertThat(paged).containsExactly("burn fast", "burn medium", "burn slow", "halved fallen", "halved gone");
        Answer halved = client.read("halved", at(60), null);
        assertThat(halved.isFinal()).isTrue();
        assertThat(halved.rows().page(0, 1).getFirst().values().stream().map(Row.Value::shown))
                .containsExactly("fallen", 58 * 400L, 60 * 1_000L);
    }

    /** Each customer's hits and errors, in the minute that ended so many minutes before the run. */
    private static List<List<Object>> rowsAt(long age) {
        var rows = new ArrayList<List<Object>>();
        rows.add(List.of("blip", 1_000L, age == 0 ? 200L : 0L));
        rows.add(List.of("fallen", age < 2 * DAY ? 400L : 1_000L, 0L));
        rows.add(List.of("fast", 1_000L, age < 10 ? 100L : 0L));
        rows.add(List.of("medium", 1_000L, age < 300 ? 8L : 0L));
        rows.add(List.of("mended", 1_000L, age > 400 && age < DAY ? 500L : 0L));
        rows.add(List.of("older", 1_000L, age < 400 ? 2L : age > 3 * DAY ? 500L : 0L));
        rows.add(List.of("slow", 1_000L, 2L));
        rows.add(List.of("small", 10L, 10L));
        if (age > DAY) {
            rows.add(List.of("gone", 1_000L, 0L));
        }
        return rows;
    }

    private final class Pages implements AlertingHub.Witness {
        @Override
        public void onOffered(String rule, Answer answer) {}

        @Override
        public void onDelivered(AlertmanagerNotice notice) {
            if (notice.labels().containsKey("domain")) {
                paged.add(
                        notice.labels().get("alertname") + " " + notice.labels().get("domain"));
            }
        }
    }
}
