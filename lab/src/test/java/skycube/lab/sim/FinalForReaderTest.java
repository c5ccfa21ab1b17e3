package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.MessageCodec;

/** A hub may be unable to make a final that the other has made, and a reader that comes from there is owed it within 15 s. */
class FinalForReaderTest {
    @Test
    void aReaderThatHasHadAFinalMakesTheHubAskTheOtherAgainDespiteItsPause() {
        var hubs = TwoHubs.countingAll();
        hubs.stopSite(2);
        hubs.runUntil(60);
        // Reads keep the window open, until the pause between the hub's own tries is over a minute.
        for (int second = 0; second < 80; second++) {
            var _ = hubs.read(WEST, "all", 25);
            hubs.runUntil(61 + second);
        }
        var window = new Span(at(25), at(30));
        var asked = new ArrayList<Span>();
        hubs.world().network().addTap((from, to, message, _) -> {
            if (from.equals("west")
                    && to.equals("east")
                    && MessageCodec.decode(message) instanceof FinalWanted wanted) {
                asked.add(wanted.window());
            }
        });
        String revision = AnswerProvenance.ofFinal(window).text();

        for (int second = 0; second < 10; second++) {
            var _ = hubs.call(WEST, (hub, now) -> hub.answer("all", window.start(), revision, now));
            hubs.run(1);
        }

        assertThat(asked).filteredOn(window::equals).hasSizeBetween(1, 3);
    }
}
