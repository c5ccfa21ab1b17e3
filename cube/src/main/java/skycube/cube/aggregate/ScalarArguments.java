package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Scalar;

/**
 * What an expression reads of some records, with equal rows once, so that it is worked out once for each.
 *
 * @param rowOfPlace by a record's place in the selection
 */
record ScalarArguments(List<List<@Nullable Object>> rows, int[] rowOfPlace) {
    static ScalarArguments of(Scalar scalar, Columns columns, Selection selection) {
        List<CodedColumn> read = scalar.columns().stream().map(columns::coded).toList();
        var distinct = new Keys();
        var key = new Key();
        var arguments = new ScalarArguments(new ArrayList<>(), new int[selection.size]);
        for (int place = 0; place < selection.size; place++) {
            key.clear();
            for (CodedColumn column : read) {
                column.appendRecordTo(key, selection.records[place]);
            }
            arguments.rowOfPlace[place] = distinct.add(key.bytes(), 0, key.length());
            if (distinct.size() > arguments.rows.size()) {
                arguments.rows.add(scalar.argumentsIn(key.bytes()));
            }
        }
        return arguments;
    }
}
