package skycube.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Digest;
import skycube.cube.Filter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.View;

/**
 * The {@link Plan} that the {@link Compiler} makes.
 *
 * @param sql what it was compiled from, or the plan that it rolls up
 */
record CompiledPlan(
        String sql,
        View view,
        Filter where,
        List<Column> groupBy,
        List<Percentile> percentiles,
        List<OutputColumn> select,
        HavingCondition having,
        List<UncertainGroupOrder.Sort> orderBy,
        OptionalInt limit,
        long fingerprint)
        implements Plan {
    CompiledPlan(
            String sql,
            View view,
            Filter where,
            List<Column> groupBy,
            List<Percentile> percentiles,
            List<OutputColumn> select,
            HavingCondition having,
            List<UncertainGroupOrder.Sort> orderBy,
            OptionalInt limit) {
        this(
                sql,
                view,
                where,
                groupBy,
                percentiles,
                select,
                having,
                orderBy,
                limit,
                digest(Stream.of(
                        Stream.of(view.canonical(), FilterNormalizer.of(where).canonical()),
                        groupBy.stream().map(Column::name),
                        percentiles.stream().map(Percentile::canonical),
                        select.stream().map(OutputColumn::canonical),
                        Stream.of(having.canonical()),
                        orderBy.stream().map(sort -> sort.value().canonical() + (sort.descending() ? " desc" : "")),
                        limit.stream().mapToObj(Integer::toString))));
    }

    private static long digest(Stream<Stream<String>> clauses) {
        return Digest.of(
                clauses.map(clause -> clause.collect(Collectors.joining(", "))).collect(Collectors.joining("; ")));
    }

    @Override
    public Plan withMark(long mark) {
        var plain = new CompiledPlan(sql, view, where, groupBy, percentiles, select, having, orderBy, limit);
        return new CompiledPlan(
                sql, view, where, groupBy, percentiles, select, having, orderBy, limit, plain.fingerprint + mark);
    }

    static List<Column> viewKeys(List<Column> groupBy) {
        return groupBy.stream()
                .filter(column -> !(column instanceof Column.Location))
                .toList();
    }

    @Override
    public List<String> keyOutputs() {
        return select.stream()
                .filter(output -> output.value() instanceof Expression.KeyColumn)
                .map(OutputColumn::name)
                .toList();
    }

    @Override
    public Map<String, Column> keyColumns() {
        var columns = new LinkedHashMap<String, Column>();
        for (OutputColumn output : select) {
            if (output.value() instanceof Expression.KeyColumn(Column column)) {
                columns.put(output.name(), column);
            }
        }
        return columns;
    }

    @Override
    public boolean covers(SiteLocation place) {
        PartialRecord record = column -> column instanceof Column.Location location ? location.of(place) : null;
        return record.passes(where) != ThreeValuedTruth.NO;
    }

    @Override
    public boolean usesRegion() {
        Column region = Column.Location.region;
        return groupBy.contains(region) || where.tests(region) || view.tests(region);
    }

    @Override
    public boolean hasHaving() {
        return !having.equals(HavingCondition.Junction.TRUE);
    }

    @Override
    public boolean keepsItsRows() {
        return limit.isEmpty() && PlanGrowth.staysTrue(having);
    }

    @Override
    public boolean hasUpperLimit() {
        return PlanGrowth.hasUpperLimit(this);
    }

    @Override
    public boolean hasOrderBy() {
        return !orderBy.isEmpty();
    }

    @Override
    public List<String> outputs() {
        return select.stream().map(OutputColumn::name).toList();
    }

    @Override
    public List<OutputType> outputTypes() {
        return select.stream().map(output -> output.value().type()).toList();
    }

    @Override
    public boolean fitsLong(int output) {
        Expression value = select.get(output).value();
        return value.type() == OutputType.INTEGER
                && !(value instanceof TypedNumber quantity
                        && (quantity.term() instanceof AggregateTerm.Sum
                                || !(quantity.term() instanceof AggregateTerm)));
    }

    @Override
    public boolean isTotal(int output) {
        return select.get(output).value() instanceof TypedNumber quantity
                && (quantity.term() instanceof AggregateTerm.Count || quantity.term() instanceof AggregateTerm.Sum);
    }

    @Override
    public ValueTrend trendOf(int output) {
        return select.get(output).value() instanceof TypedNumber number
                ? PlanGrowth.trendOf(number.term())
                : ValueTrend.UNKNOWN;
    }

    @Override
    public Plan rolledUp(Schema schema, int limit) {
        List<Column> keys = groupBy.stream().map(schema::coarser).distinct().toList();
        var outputs = new LinkedHashMap<String, OutputColumn>();
        keys.forEach(key ->
                outputs.put(nameInRollups(key), new OutputColumn(nameInRollups(key), new Expression.KeyColumn(key))));
        for (OutputColumn output : select) {
            if (output.value() instanceof TypedNumber quantity
                    && quantity.term().needsOnly(keys)) {
                outputs.putIfAbsent(output.name(), output);
            }
        }
        var coarse = new View(view.filter(), viewKeys(keys), view.measures(), view.distributions());
        var mostRecords = new UncertainGroupOrder.Sort(TypedNumber.integer(new AggregateTerm.Count(0)), true);
        return new CompiledPlan(
                sql,
                coarse,
                where,
                keys,
                percentiles,
                List.copyOf(outputs.values()),
                HavingCondition.Junction.TRUE,
                List.of(mostRecords),
                OptionalInt.of(limit));
    }

    /** Steps of time have no name in the schema, so they go by the one that the query gave them. */
    private String nameInRollups(Column key) {
        return select.stream()
                .filter(output -> key instanceof Column.Time && output.value().equals(new Expression.KeyColumn(key)))
                .map(OutputColumn::name)
                .findFirst()
                .orElse(key.name());
    }

    @Override
    public Result evaluate(BoundedGroups groups) {
        return new PlanResult(this, groups);
    }
}
