package skycube.app.hub;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.TypedColumn;
import skycube.outer.Lookups;
import skycube.outer.OneTimeSql;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.outer.hub.AnswersTable;
import skycube.outer.hub.HubPartSource;
import skycube.outer.hub.StandingSql;

/** The SQL above the hub, put together. No child process is started until a query needs one. */
record HubSql(HubCaller hubCaller, OneTimeSql oneTime, StandingSql standing, Lookups lookups) {
    /** So many costly questions must run at once before another has to wait. */
    private static final int CHILDREN_FOR_QUESTIONS = 6;

    private static final int CHILDREN_FOR_STANDING_QUERIES = 4;

    static HubSql of(Schema schema, HubCaller hubCaller) {
        var questions = new DuckDbPool(DuckDbPool.Limits.of(CHILDREN_FOR_QUESTIONS));
        var answers = new DuckDbPool(DuckDbPool.Limits.of(CHILDREN_FOR_STANDING_QUERIES));
        var lookups = new Lookups(() -> hubCaller.ask((hub, _) -> hub.lookups()));
        var standing = new StandingSql(
                schema,
                hubCaller,
                lookups,
                questions,
                answers,
                Runtime.getRuntime().maxMemory() / 16);
        TableCatalog tables = AnswersTable.catalog(hubCaller, standing).or(lookups.catalog());
        return new HubSql(
                hubCaller, new OneTimeSql(schema, questions, new HubPartSource(hubCaller), tables), standing, lookups);
    }

    /** The tables that a one-time question can read besides the records, with their columns. */
    Map<TableName, List<TypedColumn>> tables() {
        var tables = new LinkedHashMap<TableName, List<TypedColumn>>();
        lookups.all()
                .forEach(version -> tables.put(
                        new TableName("", version.upload().name()),
                        version.table().columns()));
        hubCaller
                .ask((hub, _) -> hub.definitions())
                .forEach((name, query) -> tables.put(
                        new TableName(AnswersTable.SCHEMA, name),
                        new AnswersTable(hubCaller, standing, query).columns()));
        return tables;
    }
}
