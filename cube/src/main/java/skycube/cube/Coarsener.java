package skycube.cube;

import java.util.List;

/** Turns a view's keys into the keys of their coarser groups: a domain into its parent, a path into its section. */
public final class Coarsener {
    private final List<Column> fine;
    private final List<Column> coarse;
    private final GroupKeyBuilder source = new GroupKeyBuilder();
    private final GroupKeyBuilder result = new GroupKeyBuilder();

    public Coarsener(Schema schema, List<Column> keys) {
        fine = keys;
        coarse = keys.stream().map(schema::coarser).toList();
    }

    public List<Column> columns() {
        return coarse;
    }

    /** False if no key has a coarser level. */
    public boolean coarsens() {
        return !coarse.equals(fine);
    }

    /** The result is overwritten by the next call. */
    public GroupKeyBuilder of(NumberedKeySet keys, int row) {
        byte[] key = source.clear().encoded(keys, row).bytes();
        result.clear();
        for (int column = 0, at = 0; column < fine.size(); column++) {
            int end = GroupKeyBuilder.skip(fine.get(column).type(), key, at);
            if (coarse.get(column) instanceof Column.Level level && !level.equals(fine.get(column))) {
                append(level, key, at, end);
            } else {
                result.encoded(key, at, end);
            }
            at = end;
        }
        return result;
    }

    private void append(Column.Level level, byte[] key, int from, int to) {
        CoarseningRule rule = level.rule();
        if (level.type() == Column.Type.INTEGER) {
            result.integer(rule.apply(GroupKeyBuilder.integerAt(key, from)));
        } else {
            // Separators are never escaped, so the rule can cut the encoded text. Its terminator follows.
            result.encoded(key, rule.start(key, from, to - 1), rule.end(key, from, to - 1))
                    .encoded(key, to - 1, to);
        }
    }
}
