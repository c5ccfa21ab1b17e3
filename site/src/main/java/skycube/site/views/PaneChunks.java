package skycube.site.views;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.views.PaneFileSet.Pane;
import skycube.site.views.PaneFormat.Row;

/** One view's chunks in one pane, which are read when they are wanted. */
record PaneChunks(PaneFileSet files, Pane pane, List<Row> rows) implements ChunkSource {
    PaneChunks {
        rows = rows.stream().filter(row -> row.totals().length() > 0).toList();
    }

    @Override
    public void read(ChunkPartSelector part, Consumer<EncodedTotals> reader) {
        rows.forEach(row -> reader.accept(files.read(pane, row, part)));
    }

    @Override
    public void readBounds(
            Function<EncodedTotals, EncodedTotals.Bounds> survey, Consumer<EncodedTotals.Bounds> reader) {
        for (Row row : rows) {
            reader.accept(files.directory(pane)
                    .flatMap(directory ->
                            directory.rowsOf(row.idOfBounds()).stream().findFirst())
                    .map(stored -> PaneFormat.decodeBounds(
                            files.read(pane, stored, ChunkPartSelector.TOTALS).totals()))
                    .orElseGet(() -> survey.apply(files.read(pane, row, ChunkPartSelector.TOTALS))));
        }
    }

    @Override
    public long storedBytes() {
        return rows.stream().mapToLong(row -> row.totals().length()).sum();
    }
}
