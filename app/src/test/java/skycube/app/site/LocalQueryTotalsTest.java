package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.sql.Row;

final class LocalQueryTotalsTest {
    @Test
    void aSitesOwnAnswerHasALargeSumInFull() {
        Plan plan = Plan.compile(Schema.CDN, "SELECT sum(bytes) FROM requests GROUP BY site");
        BigInteger sum = BigInteger.ONE.shiftLeft(67).add(BigInteger.ONE);
        PartialTotals totals = PartialTotals.empty(plan.view().shape());
        totals.groups().set(totals.groups().row(new GroupKeyBuilder()), 0, 1L << 30);
        totals.groups().setSum(0, 1, sum);

        Result result = new LocalQueryTotals(plan, new SiteLocation("fra", "europe"), totals).evaluate();

        assertThat(result.exact()).isTrue();
        assertThat(result.page(0, 1).getFirst().values()).containsExactly(new Row.Exact(sum));
    }
}
