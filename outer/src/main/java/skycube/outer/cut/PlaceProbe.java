package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import skycube.cube.SiteLocation;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/** Runs queries over the table {@link LocationTracer#PLACES} and those lookups. */
record PlaceProbe(
        DuckDbSession session,
        DuckDbSyntaxService syntax,
        Map<TableName, TableCatalog.Entry> tables,
        Set<SiteLocation> places) {
    /** @param query it selects sites and their regions. The result is empty if it fails */
    Optional<Set<SiteLocation>> placesLeftOutBy(JsonNode query) {
        session.load(new Table(
                "",
                LocationTracer.PLACES,
                List.of(new TypedColumn("site", "VARCHAR"), new TypedColumn("region", "VARCHAR")),
                places.stream()
                        .map(place -> List.of(place.site(), place.region()))
                        .toList()));
        tables.forEach((name, table) -> {
            if (Trees.contains(
                    query,
                    node -> Trees.is(node, "BASE_TABLE")
                            && Normalizer.nameOf(node).equals(name))) {
                session.load(table.asTable(name, OptionalLong.empty(), OptionalLong.empty()));
            }
        });
        return syntax.query("SELECT DISTINCT * FROM (" + syntax.print(query) + ")")
                .map(rows -> {
                    var left = new HashSet<>(places);
                    rows.forEach(row ->
                            left.remove(new SiteLocation(String.valueOf(row.get(0)), String.valueOf(row.get(1)))));
                    return left;
                });
    }
}
