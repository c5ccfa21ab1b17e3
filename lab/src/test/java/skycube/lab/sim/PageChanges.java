package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;

/** Has both hubs judge their rules, and notes each time that the page of the one named "rule" begins or ends. */
final class PageChanges implements AlertingHub.Witness {
    private final TwoHubs hubs;
    private final List<Boolean> changes = new ArrayList<>();

    private PageChanges(TwoHubs hubs) {
        this.hubs = hubs;
    }

    /** The list grows as the hubs run, with true for a beginning. */
    static List<Boolean> of(TwoHubs hubs) {
        var witness = new PageChanges(hubs);
        hubs.world().hubs().forEach(hub -> new AlertingHub(hubs.world(), hub, witness, () -> true));
        return witness.changes;
    }

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        boolean fires = notice.endsAt() > hubs.world().timeline().now() + 60_000;
        if (notice.labels().containsValue("rule") && (changes.isEmpty() || changes.getLast() != fires)) {
            changes.add(fires);
        }
    }

    @Override
    public void onOffered(String rule, Answer answer) {}
}
