package skycube.site.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Digest;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.View.Measure;

/**
 * What one file of the roll-up holds: a view by some of the schema's dimensions. The choice can change over a site's
 * life, so the file's directory has an empty row for each dimension, whose id is a digest of its name. Files from before
 * folder format 8 have no such rows, and hold every dimension. Once the schema has grown, another row tells by how much.
 *
 * @param first the schema with which the site's log began
 * @param width how many of the schema's fields there were when the file was made. The later ones are null in all its records.
 */
record RollUpLayout(Schema first, Schema schema, SiteLocation place, int width, List<Field> dimensions) {
    private static final long GAINED_FIELDS = Digest.of("the schema has gained fields");

    static RollUpLayout ofAll(Schema first, Schema schema, SiteLocation place) {
        return new RollUpLayout(first, schema, place, schema.fields().size(), RollUpDimensions.ALL.keptIn(schema));
    }

    /** The part of this layout that the file has. Empty if it was made under another schema, or under other rules for a level. */
    Optional<RollUpLayout> asIn(PaneFormat.Directory file) {
        int filesWidth = widthOf(file);
        var all = new RollUpLayout(
                first,
                schema,
                place,
                filesWidth,
                dimensions.stream()
                        .filter(dimension -> dimension.index() < filesWidth)
                        .toList());
        List<Field> named = all.dimensions.stream()
                .filter(dimension -> file.has(rowIdOf(dimension)))
                .toList();
        return Stream.of(all.keepingOnly(named), all)
                .filter(layout -> filesWidth <= width && file.has(layout.view().id()))
                .findFirst();
    }

    /** It also holds for a file with fields that this node has yet to hear of, which must not be dropped for that. */
    boolean mayRead(PaneFormat.Directory file) {
        return widthOf(file) > width || asIn(file).isPresent();
    }

    RollUpLayout keepingOnly(List<Field> wanted) {
        return new RollUpLayout(
                first,
                schema,
                place,
                width,
                dimensions.stream().filter(wanted::contains).toList());
    }

    List<Field> laterFields() {
        return schema.fields().subList(width, schema.fields().size());
    }

    /** The fields by which the file's totals can be grouped. */
    List<Field> derivableFields() {
        return Stream.concat(dimensions.stream(), laterFields().stream()).toList();
    }

    SiteSpecializedView view() {
        var measures = new ArrayList<>(List.of(Measure.RECORDS));
        schema.fields().stream()
                .limit(width)
                .filter(Field::isMeasure)
                .forEach(field -> Stream.of(Fold.SUM, Fold.MIN, Fold.MAX)
                        .forEach(fold -> measures.add(new Measure(fold, field, Filter.all()))));
        List<Column> keys = dimensions.stream().map(this::keyFor).toList();
        return SiteSpecializedView.of(
                new View(Filter.all(), keys, List.copyOf(measures), List.of()).withNullCounts(), place);
    }

    /** The view, and the rows that name its dimensions and its width. */
    List<SiteSpecializedView> directoryEntries() {
        SiteSpecializedView view = view();
        int gained = width - first.fields().size();
        Stream<Long> notes = Stream.concat(
                dimensions.stream().map(RollUpLayout::rowIdOf),
                gained == 0 ? Stream.empty() : Stream.of(GAINED_FIELDS + gained));
        return Stream.concat(Stream.of(view), notes.map(id -> new SiteSpecializedView(id, view.view())))
                .toList();
    }

    private int widthOf(PaneFormat.Directory file) {
        return first.fields().size()
                + IntStream.rangeClosed(1, SchemaGrowth.MAX_COLUMNS)
                        .filter(gained -> file.has(GAINED_FIELDS + gained))
                        .findFirst()
                        .orElse(0);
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
        if (!isLaterText) {
            return dimension;
        }
        // The site may have written files before it heard of the fleet, so the first schema decides for its own
        // dimensions.
        return first.column(dimension.name())
                .flatMap(own -> schema.column(first.coarser(own).name()))
                .orElseGet(() -> schema.coarser(dimension));
    }

    private static long rowIdOf(Field dimension) {
        return Digest.of(("the roll-up keeps " + dimension.name()).getBytes(UTF_8));
    }
}
