package skycube.cube.aggregate;

import skycube.cube.Batch;
import skycube.cube.CoarseningRule;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;

/** A text field, which comes with its dictionary, or a level, whose dictionary is made from that of its source. */
final class TextColumn extends DictionaryColumn {
    private final Column column;
    private final Column.Field source;
    private byte[] bytes = {};
    private int[] starts = {};
    private int[] ends = {};
    private int[] entryOfSource = {};

    TextColumn(BatchColumnCache columns, Column column) {
        super(columns);
        this.column = column;
        this.source = BatchColumnCache.source(column);
    }

    boolean passes(TextMatcher test, int entry) {
        return test.passes(bytes, starts[entry], ends[entry]);
    }

    @Override
    void appendTo(GroupKeyBuilder key, int entry) {
        key.text(bytes, starts[entry], ends[entry]);
    }

    @Override
    void code(Batch batch) {
        Batch.Texts texts = batch.texts(source);
        bytes = texts.bytes();
        ends = atLeast(ends, texts.entries());
        if (column instanceof Column.Level level) {
            coarsen(texts, level.rule());
            codes = atLeast(codes, batch.size());
            for (int record = 0; record < batch.size(); record++) {
                codes[record] = entryOfSource[texts.codes()[record]];
            }
        } else {
            entries = texts.entries();
            codes = texts.codes();
            starts = texts.offsets();
            if (entries > 0) {
                System.arraycopy(starts, 1, ends, 0, entries);
            }
        }
    }

    private void coarsen(Batch.Texts texts, CoarseningRule rule) {
        starts = atLeast(starts, texts.entries());
        entryOfSource = atLeast(entryOfSource, texts.entries());
        var distinct = new NumberedKeySet();
        int[] offsets = texts.offsets();
        for (int fine = 0; fine < texts.entries(); fine++) {
            int start = rule.start(bytes, offsets[fine], offsets[fine + 1]);
            int end = rule.end(bytes, offsets[fine], offsets[fine + 1]);
            int entry = distinct.add(bytes, start, end - start);
            starts[entry] = start;
            ends[entry] = end;
            entryOfSource[fine] = entry;
        }
        entries = distinct.size();
    }
}
