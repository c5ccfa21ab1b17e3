package skycube.outer.hub;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.duckdb.TypedColumn;
import skycube.hub.Hub;
import skycube.hub.model.SiteShares;
import skycube.hub.model.SiteStatus;
import skycube.outer.ReaderScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.sql.RowLevelAccessFilter;

/** The table {@code system.sites}, of the sites that are in service or in reach. A reader with a condition sees those that it leaves, and no shares. */
public record SitesTable(HubThreadCaller hub, ReaderScope scope) implements TableCatalog.Entry {
    public static final TableName NAME = TableName.inSystem("sites");
    private static final List<TypedColumn> COLUMNS = List.of(
            new TypedColumn("name", "VARCHAR"),
            new TypedColumn("region", "VARCHAR"),
            new TypedColumn("missing", "BOOLEAN"),
            new TypedColumn("share", "DOUBLE"));

    private record Snapshot(List<SiteStatus> sites, SiteShares shares, Schema schema) {}

    @Override
    public List<TypedColumn> columns() {
        return COLUMNS;
    }

    @Override
    public boolean isFinal() {
        return false;
    }

    @Override
    public boolean isUnique(String column) {
        return column.equalsIgnoreCase("name");
    }

    @Override
    public Iterable<List<?>> rows(OptionalLong from, OptionalLong to) {
        Snapshot fleet = hub.ask(SitesTable::snapshot);
        List<String> names = fleet.sites.stream().map(SiteStatus::site).toList();
        Optional<RowLevelAccessFilter> filter =
                scope.condition().map(text -> RowLevelAccessFilter.of(fleet.schema, text));
        return fleet.sites.stream()
                .filter(site -> filter.map(
                                only -> only.count().covers(site.member().place()))
                        .orElse(true))
                .<List<?>>map(site -> {
                    double share = scope.isLimited() ? Double.NaN : fleet.shares.of(List.of(site.site()), names);
                    return Arrays.asList(
                            site.site(), site.region(), !site.reachable(), Double.isNaN(share) ? null : share);
                })
                .toList();
    }

    private static Snapshot snapshot(Hub hub, Now now) {
        long time = hub.time(now);
        List<SiteStatus> sites = hub.status(now).sites().stream()
                .filter(site -> site.reachable() || site.member().isInServiceAt(time))
                .toList();
        return new Snapshot(sites, hub.siteShares(), hub.schema());
    }
}
