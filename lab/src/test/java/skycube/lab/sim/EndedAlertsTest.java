package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.alerts.RuleAlerts;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/** Alerts fire until the traffic stops at second 60. West later copies their finals from east, which has restarted since. */
class EndedAlertsTest implements TestHooks, AlertingHub.Witness {
    private final TwoHubs hubs = new TwoHubs(this);
    private final List<AlertmanagerNotice> notices = new ArrayList<>();

    @BeforeEach
    void addRule() {
        hubs.world().hubs().forEach(hub -> new AlertingHub(hubs.world(), hub, this, () -> true));
        String sql = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
        var rule = Optional.of(new AlertRule(0, new TreeMap<>()));
        var request = new QueryRequest("rule", sql, 10_000, 10_000, 2_000, false, OptionalLong.empty(), "test", rule);
        var _ = hubs.hub(EAST).register(request, hubs.machine(EAST).machine().now());
    }

    @Test
    @Slow
    void aHubOnAnEmptiedDiskPagesForNoneOfThemAgain() {
        restartEastAt(100);
        hubs.runUntil(140);
        emptyWest();

        requireNoMorePages();
    }

    @Test
    void anEmptiedHubThatWasBackBeforeTheOtherPagesForNoEndedAlert() {
        hubs.runUntil(100);
        hubs.machine(EAST).kill();
        emptyWest();
        hubs.run(5);
        hubs.machine(EAST).start();

        requireNoMorePages();
    }

    @Test
    @Slow
    void aHubThatWasAwayAllAlongPagesForNoEndedAlert() {
        hubs.machine(WEST).kill();
        restartEastAt(120);
        hubs.runUntil(160);
        hubs.machine(WEST).start();

        requireNoMorePages();
    }

    private void restartEastAt(int second) {
        hubs.runUntil(second);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
    }

    private void emptyWest() {
        hubs.machine(WEST).kill();
        hubs.machine(WEST).replaceDisk(new SimulatedHubStore());
        hubs.machine(WEST).start();
    }

    private void requireNoMorePages() {
        assertThat(notices.getLast().endsAt()).isLessThan(TwoHubs.at(100));
        notices.clear();
        hubs.run(90);
        assertThat(notices).as("the pages after the alerts had ended").isEmpty();
    }

    @Override
    public boolean isIdle(String site, long time) {
        return time >= TwoHubs.at(60);
    }

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        if (notice.labels().containsValue("rule")) {
            notices.add(notice);
        }
    }

    @Override
    public void onStart(boolean hasWholeDisk) {}

    @Override
    public void onOffered(String rule, Answer answer) {}

    @Override
    public void onRead(String rule, Answer answer) {}

    @Override
    public void onAlerts(List<RuleAlerts> rules) {}
}
