package skycube.hub.answers.finals;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.answers.finals.FinalsAwaitingClaims.Need;
import skycube.hub.answers.finals.FinalsAwaitingClaims.Offer;
import skycube.hub.answers.policy.MadeUpKnowledge;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.model.Store;
import skycube.sql.Plan;

final class FinalsAwaitingClaimsTest {
    private static final Need GRANTED = new Need(List.of("fra"), List.of(), 5_000);
    private static final Need UNGRANTED = new Need(List.of("fra"), List.of(), 10_000);

    private final FinalsAwaitingClaims waiting = new FinalsAwaitingClaims();

    @Test
    void anAnswerThatWaitsOnlyForItsTurnToBeStoredIsNotMadeAgain() {
        Offer first = offer(GRANTED);
        Offer second = offer(GRANTED);
        Offer unclaimed = offer(UNGRANTED);
        assertThat(waiting.take(GRANTED::equals, 1)).containsExactly(first);

        assertThat(waiting.takeOverdue(new Now(5_000, 0))).containsExactly(unclaimed.pending());
        assertThat(waiting.take(GRANTED::equals, 1)).containsExactly(second);
    }

    private Offer offer(Need need) {
        var plan = new SharedPlan(Plan.compile(Schema.CDN, "SELECT count(*) FROM requests"), MadeUpKnowledge.FLEET);
        var offer = new Offer(
                plan.open(new Span(need.windowEnd() - 5_000, need.windowEnd())),
                List.of(new Store.Put(new byte[1], new byte[1])));
        waiting.add(need, offer, new Now(0, 0));
        return offer;
    }
}
