package skycube.site.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Digest;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.Place;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.cube.View.Measure;

/**
 * What one file of the roll-up holds: a view by some of the schema's dimensions. The choice can change over a site's
 * life, so the file's directory has an empty row for each dimension, whose id is a digest of its name. Files from before
 * folder format 8 have no such rows, and hold every dimension.
 */
record RollUpLayout(Schema schema, Place place, List<Field> dimensions) {
    static RollUpLayout ofAll(Schema schema, Place place) {
        return new RollUpLayout(schema, place, RollUpDimensions.ALL.keptIn(schema));
    }

    /** Empty if the file was made under another schema, or under other rules for a level. */
    static Optional<RollUpLayout> of(PaneFormat.Directory file, Schema schema, Place place) {
        RollUpLayout all = ofAll(schema, place);
        List<Field> named = all.dimensions.stream()
                .filter(dimension -> file.has(rowIdOf(dimension)))
                .toList();
        return Stream.of(all.keepingOnly(named), all)
                .filter(layout -> file.has(layout.view().id()))
                .findFirst();
    }

    RollUpLayout keepingOnly(List<Field> wanted) {
        return new RollUpLayout(
                schema, place, dimensions.stream().filter(wanted::contains).toList());
    }

    BoundView view() {
        var measures = new ArrayList<>(List.of(Measure.RECORDS));
        schema.fields().stream()
                .filter(Field::isMeasure)
                .forEach(field -> Stream.of(Fold.SUM, Fold.MIN, Fold.MAX)
                        .forEach(fold -> measures.add(new Measure(fold, field, Filter.ALL))));
        List<Column> keys = dimensions.stream().map(this::keyFor).toList();
        return BoundView.of(new View(Filter.ALL, keys, List.copyOf(measures), List.of()).withNullCounts(), place);
    }

    /** The view, and the rows that name its dimensions. */
    List<BoundView> directoryEntries() {
        BoundView view = view();
        return Stream.concat(
                        Stream.of(view),
                        dimensions.stream().map(dimension -> new BoundView(rowIdOf(dimension), view.view())))
                .toList();
    }

    /**
     * Keys multiply, so only the schema's first text dimension goes in as it is. Each later one goes in at its first
     * coarser level, if it has one. For the default schema that makes domain, section and status.
     */
    private Column keyFor(Field dimension) {
        boolean isLaterText = dimension.type() == Column.Type.TEXT
                && schema.fields().stream()
                        .limit(dimension.index())
                        .anyMatch(field -> field.type() == Column.Type.TEXT);
        return isLaterText ? schema.coarser(dimension) : dimension;
    }

    private static long rowIdOf(Field dimension) {
        return Digest.of(("the roll-up keeps " + dimension.name()).getBytes(UTF_8));
    }
}
