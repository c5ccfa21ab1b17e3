package skycube.cube.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NullText;
import skycube.cube.PartialTotals;
import skycube.cube.ScalarExpression;
import skycube.cube.SiteLocation;
import skycube.cube.View;

class ComputedColumnProjectionTest {
    @Test
    void aNullReachesTheExpressionAsNullAndFailsEveryTestOfText() {
        var agent = new Column.Field("agent", Column.Type.TEXT, 0, false, true);
        var shown = new Column.Computed(new ScalarExpression("shown", List.of(agent)));
        Filter isNull =
                new Filter.Or(List.of(new Filter.Not(Filter.isNotNull(agent)), new Filter.In(shown, List.of())));
        var view = new View(isNull, List.of(shown), List.of(View.Measure.RECORDS), List.of());
        ComputedColumnProjection projection = ComputedColumnProjection.of(view, new SiteLocation("fra", "europe"))
                .orElseThrow();
        PartialTotals source = PartialTotals.empty(projection.source().shape());
        source.groups().set(source.groups().row(new GroupKeyBuilder().text("curl")), 0, 2);
        source.groups().set(source.groups().row(new GroupKeyBuilder().text(NullText.bytes(), 0, 1)), 0, 3);

        PartialTotals result = projection.apply(
                source,
                (scalar, arguments) -> arguments.stream()
                        .map(key -> new GroupKeyBuilder()
                                .text(scalar.argumentsIn(key).toString())
                                .toArray())
                        .toList());

        assertThat(result.groups().size()).isOne();
        assertThat(GroupKeyBuilder.textAt(result.groups().keys().get(0), 0)).isEqualTo("[null]");
        assertThat(result.groups().get(0, 0)).isEqualTo(3);
    }
}
