package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.hub.ledger.WindowId;
import skycube.wire.Message.Ask;
import skycube.wire.SendThreshold;

/** What the {@link LargeFinalBuilder} needs of the sites: every group of a sealed window, whatever the plan. */
final class MergeAsks {
    private MergeAsks() {}

    /** By site, for those that have yet to send all that the board is to have. */
    static Map<String, Ask> of(WindowId board, Evaluation.Roll roll) {
        var asks = new TreeMap<String, Ask>();
        roll.unheard().forEach(site -> asks.put(site, forAll(board, true)));
        roll.witnesses().stream()
                .filter(witness -> !witness.hasSentAll())
                .forEach(witness -> asks.put(witness.site(), forAll(board, !witness.isComplete())));
        return asks;
    }

    static Ask forAll(WindowId board, boolean restart) {
        return new Ask(board.view(), board.window(), restart, List.of(SendThreshold.OPEN), List.of(), List.of());
    }
}
