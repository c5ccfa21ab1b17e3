package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.hub.ledger.WindowId;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.SendThreshold;

/** What the {@link LargeFinalBuilder} needs of the sites: every group of a sealed window, whatever the plan. */
final class MergeAsks {
    private MergeAsks() {}

    /** By site, for those that have yet to send all that the merge needs. */
    static Map<String, Ask> of(WindowId windowId, Roll roll) {
        var asks = new TreeMap<String, Ask>();
        roll.unheard().forEach(site -> asks.put(site, forAll(windowId, true)));
        roll.contributions().stream()
                .filter(contribution -> !contribution.hasSentAll())
                .forEach(contribution -> asks.put(contribution.site(), forAll(windowId, !contribution.isComplete())));
        return asks;
    }

    static Ask forAll(WindowId windowId, boolean restart) {
        return new Ask(windowId.view(), windowId.window(), restart, List.of(SendThreshold.OPEN), List.of(), List.of());
    }
}
