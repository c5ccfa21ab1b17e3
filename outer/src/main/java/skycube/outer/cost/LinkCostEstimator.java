package skycube.outer.cost;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.ScalarExpression;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.duckdb.Quoting;
import skycube.hub.model.QueryRequest;
import skycube.outer.cut.RecordColumns;
import skycube.sql.GroupSelection;
import skycube.sql.Plan;
import skycube.sql.RowLevelAccessFilter;

/**
 * Estimates a standing query's bytes from a sample of the latest records. It counts each part's records at all sites, and then asks one typical
 * site for the part's largest groups and for a share of the others, which a hash of the key picks. Every question has the part's own WHERE, and
 * the estimate rests on nothing else, so it tells a reader nothing of the records that its condition hides.
 *
 * @param end the samples end at this time, which the sites have sealed
 */
public record LinkCostEstimator(Schema schema, Sites sites, long end) {
    private static final long COUNTED_MILLIS = 10_000;

    /** The typical site reads about this many records, within 5 s to a minute. */
    private static final double SAMPLED_RECORDS = 1_000_000;

    private static final long MAX_SAMPLED_MILLIS = 60_000;

    /** No question has more rows. */
    private static final int ROWS = 1_000;

    public interface Sites {
        /** The rows of a question in the sites' dialect. */
        List<List<?>> rows(String sql, Span span) throws InterruptedException;
    }

    private record Site(String name, String region, long records) {}

    /** The mean over the sites that have records for it. Parts with one view share their bytes, so the costliest of them counts. */
    public double bytesPerSiteMinute(List<Plan> parts, QueryRequest query) throws InterruptedException {
        double bytes = 0;
        for (List<Plan> ofView : parts.stream()
                .collect(Collectors.groupingBy(part -> part.view().id()))
                .values()) {
            double most = 0;
            for (Plan part : ofView) {
                most = Math.max(most, bytesOf(part, query));
            }
            bytes += most;
        }
        return bytes;
    }

    private double bytesOf(Plan part, QueryRequest query) throws InterruptedException {
        List<Site> all = sites.rows(count(part, "site, region"), new Span(end - COUNTED_MILLIS, end)).stream()
                .map(row -> new Site(String.valueOf(row.get(0)), String.valueOf(row.get(1)), countIn(row)))
                .toList();
        if (all.isEmpty()) {
            return new LinkCostModel(part, query, new KeySample(List.of(), 1, 0)).bytesPerMinute(0);
        }
        double mean = all.stream().mapToLong(Site::records).average().orElseThrow();
        Site typical = all.stream()
                .min(Comparator.comparingDouble((Site site) -> Math.abs(Math.log(site.records / mean)))
                        .thenComparing(Site::name))
                .orElseThrow();
        double perSecond = typical.records * 1e3 / COUNTED_MILLIS;
        long millis = Math.clamp((long) (1e3 * SAMPLED_RECORDS / perSecond), Span.SLICE_MILLIS, MAX_SAMPLED_MILLIS);
        var probe = new SiteProbe(part, typical.name, new Span(end - Span.sliceOf(millis), end));
        KeySample sample = sampleOf(probe, perSecond);
        double passing = sample.size();
        if (part.hasHaving() && passing > ROWS) {
            double sitesInRow = sitesInRow(part, typical, all) / typical.records;
            passing = passing(probe, sitesInRow * query.windowMillis() / 1e3 / sample.seconds(), passing);
        }
        return new LinkCostModel(part, query, sample).bytesPerMinute(passing);
    }

    private record SiteProbe(Plan part, String site, Span span) {
        /** A time is no part of them, since the model knows how many steps it has. */
        List<Column> keys() {
            return part.view().keys().stream()
                    .filter(key -> !(key instanceof Column.Time))
                    .toList();
        }
    }

    private KeySample sampleOf(SiteProbe probe, double perSecond) throws InterruptedException {
        String keys = Stream.concat(probe.keys().stream().map(RecordColumns::spelled), Stream.of("site"))
                .collect(joining(", "));
        String groups = count(probe.part, keys);
        List<List<?>> largest = rowsAt(probe, groups + " ORDER BY count(*) DESC LIMIT " + ROWS, 1);
        var sample = new ArrayList<KeySample.Group>();
        largest.forEach(row -> sample.add(new KeySample.Group(countIn(row), 1)));
        List<List<?>> others = largest;
        if (largest.size() == ROWS) {
            // Each of the other records may be a group of its own.
            double left = perSecond * probe.span.length() / 1e3
                    - largest.stream().mapToLong(LinkCostEstimator::countIn).sum();
            long oneIn = (long) Math.max(1, Math.ceil(left / ROWS / 4));
            Set<List<?>> known = Set.copyOf(largest);
            others = rowsAt(probe, groups, oneIn).stream()
                    .filter(row -> !known.contains(row))
                    .sorted(Comparator.comparingLong(row -> -countIn(row)))
                    .toList();
            others.forEach(row -> sample.add(new KeySample.Group(countIn(row), oneIn)));
        }
        double records = sample.stream()
                .mapToDouble(group -> group.records() * group.weight())
                .sum();
        double keyBytes = others.stream()
                .mapToInt(row -> row.subList(0, probe.keys().size()).toString().length())
                .average()
                .orElse(0);
        // The traffic may have begun within the span.
        return new KeySample(sample, Math.clamp(records / perSecond, 1, probe.span.length() / 1e3), keyBytes);
    }

    /** How many of the site's groups pass HAVING, once their totals are scaled up to those of a row. */
    private double passing(SiteProbe probe, double scale, double groups) throws InterruptedException {
        String scaled = GroupSelection.scaled(probe.part.sql(), scale);
        long oneIn = (long) Math.ceil(groups / ROWS / 4);
        return oneIn * (double) rowsAt(probe, scaled, oneIn).size();
    }

    /** The records of the sites that one of the typical site's rows adds up. */
    private static double sitesInRow(Plan part, Site typical, List<Site> all) {
        return all.stream()
                .filter(site -> !part.groupBy().contains(Column.Location.site) || site.equals(typical))
                .filter(site -> !part.groupBy().contains(Column.Location.region) || site.region.equals(typical.region))
                .mapToLong(Site::records)
                .sum();
    }

    /** @param oneIn it reads only that share of the groups */
    private List<List<?>> rowsAt(SiteProbe probe, String sql, long oneIn) throws InterruptedException {
        String condition = "site = " + Quoting.literal(probe.site);
        if (oneIn > 1) {
            condition += " AND " + RecordColumns.spelled(hashOf(probe.keys(), oneIn)) + " = '0'";
        }
        return sites.rows(RowLevelAccessFilter.of(schema, condition).restrict(sql), probe.span);
    }

    private static Column hashOf(List<Column> keys, long modulus) {
        String terms = keys.stream()
                .map(key -> key instanceof Column.Computed(var scalar) ? scalar.sql() : Quoting.identifier(key.name()))
                .collect(joining(", "));
        List<Column> columns = keys.stream()
                .flatMap(key -> key instanceof Column.Computed(var scalar) ? scalar.columns().stream() : Stream.of(key))
                .distinct()
                .toList();
        return new Column.Computed(
                new ScalarExpression("CAST(hash(" + terms + ") % " + modulus + " AS VARCHAR)", columns));
    }

    private String count(Plan part, String keys) {
        return "SELECT " + keys + ", count(*) FROM " + Quoting.identifier(schema.table())
                + RowLevelAccessFilter.whereOf(part.sql())
                        .map(" WHERE "::concat)
                        .orElse("") + " GROUP BY " + keys;
    }

    private static long countIn(List<?> row) {
        return ((Number) row.getLast()).longValue();
    }
}
