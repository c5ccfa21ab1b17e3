package skycube.hub.alerts;

import java.util.List;

/**
 * The alerts that have one name.
 *
 * @param more how many further rows are surely true, and have no alert because of the cap
 * @param waitingFor the sites without which some of its rows cannot be judged
 */
public record RuleAlerts(String name, List<Alert> alerts, int more, List<String> waitingFor) {
    public long count(Alert.State state) {
        return alerts.stream().filter(alert -> alert.state() == state).count();
    }
}
