package skycube.cube.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Key;
import skycube.cube.NullText;
import skycube.cube.Partial;
import skycube.cube.Place;
import skycube.cube.Scalar;
import skycube.cube.View;

class ProjectionTest {
    @Test
    void aNullReachesTheExpressionAsNullAndFailsEveryTestOfText() {
        var agent = new Column.Field("agent", Column.Type.TEXT, 0, false, true);
        var shown = new Column.Computed(new Scalar("shown", List.of(agent)));
        Filter isNull =
                new Filter.Or(List.of(new Filter.Not(Filter.isNotNull(agent)), new Filter.In(shown, List.of())));
        var view = new View(isNull, List.of(shown), List.of(View.Measure.RECORDS), List.of());
        Projection projection = Projection.of(view, new Place("fra", "europe")).orElseThrow();
        Partial source = Partial.empty(projection.source().shape());
        source.groups().set(source.groups().row(new Key().text("curl")), 0, 2);
        source.groups().set(source.groups().row(new Key().text(NullText.bytes(), 0, 1)), 0, 3);

        Partial result = projection.apply(
                source,
                (scalar, arguments) -> arguments.stream()
                        .map(key -> new Key()
                                .text(scalar.argumentsIn(key).toString())
                                .toArray())
                        .toList());

        assertThat(result.groups().size()).isOne();
        assertThat(Key.textAt(result.groups().keys().get(0), 0)).isEqualTo("[null]");
        assertThat(result.groups().get(0, 0)).isEqualTo(3);
    }
}
