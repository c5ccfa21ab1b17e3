package skycube.outer.hub;

import java.util.List;
import java.util.OptionalLong;
import skycube.duckdb.TypedColumn;
import skycube.outer.ReaderScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;

/** The table {@code system.queries}, of what each standing query has cost in the last minute. A reader with a condition sees its own. */
public record QueriesTable(HubThreadCaller hub, ReaderScope scope) implements TableCatalog.Entry {
    public static final TableName NAME = TableName.inSystem("queries");

    @Override
    public List<TypedColumn> columns() {
        return List.of(
                new TypedColumn("name", "VARCHAR"),
                new TypedColumn("owner", "VARCHAR"),
                new TypedColumn("link_bytes_per_minute", "BIGINT"),
                new TypedColumn("hub_cpu_ms_per_minute", "DOUBLE"));
    }

    @Override
    public boolean isFinal() {
        return false;
    }

    @Override
    public Iterable<List<?>> rows(OptionalLong from, OptionalLong to) {
        return hub.ask((it, _) -> it.queryCosts()).stream()
                .filter(query -> scope.includesOwner(query.owner()))
                .<List<?>>map(query -> List.of(
                        query.name(), query.owner(), query.linkBytes(), Math.round(100 * query.cpuMillis()) / 100.0))
                .toList();
    }
}
