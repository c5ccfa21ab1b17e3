package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ScalarExpression;

/**
 * What an expression reads of some records, with equal rows once, so that it is worked out once for each.
 *
 * @param rowOfPlace by a record's place in the selection
 */
record ScalarArguments(List<List<@Nullable Object>> rows, int[] rowOfPlace) {
    static ScalarArguments of(ScalarExpression scalar, BatchColumnCache columns, SelectionVector selection) {
        List<DictionaryColumn> read =
                scalar.columns().stream().map(columns::coded).toList();
        var distinct = new NumberedKeySet();
        var key = new GroupKeyBuilder();
        var arguments = new ScalarArguments(new ArrayList<>(), new int[selection.size]);
        for (int place = 0; place < selection.size; place++) {
            key.clear();
            for (DictionaryColumn column : read) {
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
