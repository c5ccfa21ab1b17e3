package skycube.app.hub;

import java.util.List;
import java.util.Map;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.TypedColumn;
import skycube.outer.OneTimeSql;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.outer.hub.HubPartSource;

/** The SQL above the hub, put together. No child process is started until a query needs one. */
record HubSql(OneTimeSql oneTime) {
    /** So many costly questions must run at once before another has to wait. */
    private static final int CHILDREN_FOR_QUESTIONS = 6;

    static HubSql of(Schema schema, HubCaller hubCaller) {
        var pool = new DuckDbPool(DuckDbPool.Limits.of(CHILDREN_FOR_QUESTIONS));
        return new HubSql(new OneTimeSql(schema, pool, new HubPartSource(hubCaller), TableCatalog.EMPTY));
    }

    /** The tables that a question may read besides the records, with their columns. */
    Map<TableName, List<TypedColumn>> tables() {
        return Map.of();
    }
}
