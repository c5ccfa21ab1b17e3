package skycube.outer.cut;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.SiteLocation;

/**
 * Says which sites' records can be in a query's rows, however its conditions are spelled. A tolerance goes by those sites.
 *
 * @param ruledOutByRead for each read of the records or of answers, the places whose records cannot matter to it. There is at least one
 * @param isSure false if the query may rule out further places, in a way that cannot be worked out. It then tolerates nothing
 * @param columns by their names in lower case, the query's columns that give the site or the region of all the records behind a row
 * @param dependentColumns likewise, all whose values depend on those
 */
public record SiteScope(
        List<Set<SiteLocation>> ruledOutByRead,
        boolean isSure,
        Map<String, Column.Location> columns,
        Set<String> dependentColumns) {
    /** That of a query which makes no use of sites or regions. */
    public static final SiteScope ALL = new SiteScope(List.of(Set.of()), true, Map.of(), Set.of());

    public static final SiteScope UNKNOWN = new SiteScope(List.of(Set.of()), false, Map.of(), Set.of());

    /** The places that no read needs. */
    public Set<SiteLocation> ruledOut() {
        var all = new HashSet<>(ruledOutByRead.getFirst());
        ruledOutByRead.forEach(all::retainAll);
        return all;
    }

    /** Whether a share of all the sites that are left is also one of those of each read. */
    public boolean isSureAndAlikeInAllReads() {
        return isSure && ruledOutByRead.stream().distinct().count() == 1;
    }

    /** That of a table with the rows of both. */
    public SiteScope or(SiteScope other) {
        var shared = new HashMap<>(columns);
        shared.entrySet().retainAll(other.columns.entrySet());
        return new SiteScope(
                Lists.concat(ruledOutByRead, other.ruledOutByRead),
                isSure && other.isSure,
                shared,
                Stream.concat(dependentColumns.stream(), other.dependentColumns.stream())
                        .collect(Collectors.toSet()));
    }
}
