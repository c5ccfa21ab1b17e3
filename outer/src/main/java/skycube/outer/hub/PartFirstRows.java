package skycube.outer.hub;

import java.util.List;
import java.util.stream.Collectors;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.sql.Rows;

/** The first rows of a part. */
record PartFirstRows(List<Row> rows) implements Rows {
    /** The part's answer with at most so many rows. It says nothing of the others, and so is not exact. */
    static Answer of(Answer part, int count) {
        return new Answer(
                part.window(),
                part.revision(),
                false,
                false,
                part.sites(),
                part.missing(),
                part.writtenOff(),
                part.columns(),
                new PartFirstRows(
                        part.rows().page(0, Math.min(count, part.rows().count()))),
                part.columns().stream().collect(Collectors.toMap(name -> name, _ -> new Row.Bounded(null, null, null))),
                List.of(),
                List.of());
    }

    @Override
    public int count() {
        return rows.size();
    }

    @Override
    public long memoryBytes() {
        return PORTION_BYTES;
    }

    @Override
    public List<Row> page(int offset, int limit) {
        return rows.stream().skip(offset).limit(limit).toList();
    }
}
