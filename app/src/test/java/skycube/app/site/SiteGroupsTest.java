package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import skycube.cube.Key;
import skycube.cube.Partial;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.sql.Row;

final class SiteGroupsTest {
    @Test
    void aSitesOwnAnswerHasALargeSumInFull() {
        Plan plan = Plan.compile(Schema.CDN, "SELECT sum(bytes) FROM requests GROUP BY site");
        BigInteger sum = BigInteger.ONE.shiftLeft(67).add(BigInteger.ONE);
        Partial totals = Partial.empty(plan.view().shape());
        totals.groups().set(totals.groups().row(new Key()), 0, 1L << 30);
        totals.groups().setSum(0, 1, sum);

        Result result = new SiteGroups(plan, new Place("fra", "europe"), totals).evaluate();

        assertThat(result.exact()).isTrue();
        assertThat(result.page(0, 1).getFirst().values()).containsExactly(new Row.Exact(sum));
    }
}
