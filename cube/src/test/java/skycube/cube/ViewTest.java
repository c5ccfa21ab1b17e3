package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column.Field;
import skycube.cube.Column.Level;
import skycube.cube.View.Distribution;
import skycube.cube.View.Measure;

class ViewTest {
    private static final Field STATUS = new Field("status", Column.Type.INTEGER, 0, false);
    private static final Field PORT = new Field("port", Column.Type.INTEGER, 1, false);
    private static final Field PATH = new Field("path", Column.Type.TEXT, 2, false);

    @Test
    void levelsOfOneNameGiveDifferentIdsWhereverTheyAreUsed() {
        Stream<Level> levels = Stream.of(
                new Level("level", STATUS, new CoarseningRule.DivideBy(100)),
                new Level("level", STATUS, new CoarseningRule.DivideBy(10)),
                new Level("level", PORT, new CoarseningRule.DivideBy(100)),
                new Level("level", PATH, new CoarseningRule.BeforeSecond('/')),
                new Level("level", PATH, new CoarseningRule.BeforeSecond('.')),
                new Level("level", PATH, new CoarseningRule.AfterFirst('/')));

        assertThat(levels.flatMap(ViewTest::viewsUsing).map(View::id)).doesNotHaveDuplicates();
    }

    private static Stream<View> viewsUsing(Level level) {
        List<Measure> count = List.of(Measure.RECORDS);
        Stream<View> filtered = Stream.of(
                        new Filter.Between(level, 1, 2),
                        new Filter.In(level, List.of("a")),
                        new Filter.Before(level, "a", true),
                        new Filter.Like(level, "a%"))
                .map(filter -> new View(filter, List.of(), count, List.of()));
        var sum = new Measure(Fold.SUM, level, Filter.all());
        return Stream.concat(
                filtered,
                Stream.of(
                        new View(Filter.all(), List.of(level), count, List.of()),
                        new View(Filter.all(), List.of(), List.of(Measure.RECORDS, sum), List.of()),
                        new View(Filter.all(), List.of(), count, List.of(new Distribution(level, Filter.all())))));
    }
}
