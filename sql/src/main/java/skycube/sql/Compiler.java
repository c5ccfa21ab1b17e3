package skycube.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.RecordListingSpec;
import skycube.cube.Schema;
import skycube.cube.View;

/** Checks a query against the schema, clause by clause, and makes its plan. */
final class Compiler {
    private static final int MAX_KEYS = 64;
    private static final int MAX_OUTPUTS = 64;
    private static final int MAX_SORTS = 64;

    /** Answers use these for themselves. */
    private static final Set<String> RESERVED = Set.of("_bounds", "_maybe");

    private final SyntaxNode.Select select;
    private final QueryNameResolver names;
    private final NormalizedFilterCache filters;
    private final TotalSlots slots = new TotalSlots();

    private Compiler(Schema schema, SyntaxNode.Select select, long maxNestedLiterals) {
        this.select = select;
        this.names = new QueryNameResolver(schema, select.items());
        this.filters = new NormalizedFilterCache(names, maxNestedLiterals);
    }

    /** For a text that was accepted earlier. */
    static CompiledPlan compile(Schema schema, String sql) {
        return compile(schema, sql, Long.MAX_VALUE);
    }

    static CompiledPlan compile(Schema schema, String sql, long maxNestedLiterals) {
        SyntaxNode.Select select = Parser.parse(sql);
        if (!select.table().is(schema.table())) {
            throw select.table()
                    .at()
                    .refuse("there is no table " + select.table().text() + "; the only one is " + schema.table());
        }
        var compiler = new Compiler(schema, select, maxNestedLiterals);
        if (maxNestedLiterals != Long.MAX_VALUE) {
            select.groupBy().forEach(compiler::requireUnambiguous);
        }
        if (LogLineQueryBinder.applies(select)) {
            return compiler.planOfLines(sql);
        }
        // The first pass only learns which totals are needed; the second finds them in their final order.
        compiler.plan(sql);
        compiler.slots.sort();
        return compiler.plan(sql);
    }

    /** A stored text would take the alias, as it did before the column was added, but SQL takes the column. */
    private void requireUnambiguous(SyntaxNode key) {
        if (names.hidesAddedColumn(key)) {
            throw key.at().refuse("this is both a column and an alias; give the value another name");
        }
    }

    private CompiledPlan plan(String sql) {
        Filter where = filters.inNormalForm(select.where());
        List<Column> groupBy = groupBy();
        var binder = new GroupBinder(names, groupBy, filters, slots);
        List<OutputColumn> outputs = outputs(_ -> binder.nextItem());
        HavingCondition having = select.having() instanceof SyntaxNode syntax
                ? binder.condition(syntax, false)
                : HavingCondition.Junction.TRUE;
        List<UncertainGroupOrder.Sort> orderBy =
                atMost(MAX_SORTS, "terms in ORDER BY", select.orderBy(), SyntaxNode.Sort::value).stream()
                        .map(sort -> sort(sort, outputs, binder))
                        .toList();
        if (groupBy.isEmpty() && !binder.sawAggregate()) {
            throw select.items()
                    .getFirst()
                    .value()
                    .at()
                    .refuse("a query needs an aggregate or GROUP BY, unless it lists plain columns");
        }
        View view = slots.view(withoutPlaces(where), CompiledPlan.viewKeys(groupBy));
        ConditionLimits.check(view, having);
        return new CompiledPlan(
                sql, view, coverage(select.where()), groupBy, slots.percentiles(), outputs, having, orderBy, limit());
    }

    private CompiledPlan planOfLines(String sql) {
        var lines = new LogLineQueryBinder(names, select);
        atMost(MAX_SORTS, "terms in ORDER BY", select.orderBy(), SyntaxNode.Sort::value);
        RecordListingSpec listing = lines.first(limit());
        List<Column> groupBy = lines.keys(listing);
        List<OutputColumn> outputs = outputs(item -> new Expression.KeyColumn(lines.key(item.value())));
        SyntaxNode where = lines.whereWithoutScalars();
        var view = new View(
                withoutPlaces(filters.inNormalForm(where)),
                CompiledPlan.viewKeys(groupBy),
                List.of(View.Measure.RECORDS),
                List.of(),
                listing);
        ConditionLimits.check(view, HavingCondition.Junction.TRUE);
        return new CompiledPlan(
                sql,
                view,
                coverage(where),
                groupBy,
                List.of(),
                outputs,
                HavingCondition.Junction.TRUE,
                LogLineQueryBinder.orderByKeys(listing),
                limit());
    }

    /** A WHERE that no record can pass rules out no site by its name, so answers still say how far each has come. */
    private Filter coverage(@Nullable SyntaxNode where) {
        Filter normal = filters.inNormalForm(where);
        return normal.equals(Filter.none()) ? filters.asWritten(where) : normal;
    }

    /** Leaves out each term that is decided by where a record was saved. */
    private static Filter withoutPlaces(Filter where) {
        return FilterNormalizer.join(
                true, FilterNormalizer.conjuncts(where).stream().filter(term -> !picksSites(term)));
    }

    private static boolean picksSites(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().allMatch(Compiler::picksSites);
            case Filter.Or(var terms) -> !terms.isEmpty() && terms.stream().allMatch(Compiler::picksSites);
            case Filter.Not(var term) -> picksSites(term);
            case Filter.Between _ -> false;
            case Filter.In(var column, var _) -> column instanceof Column.Location;
            case Filter.Like(var column, var _) -> column instanceof Column.Location;
            case Filter.Before(var column, var _, var _) -> column instanceof Column.Location;
        };
    }

    private List<Column> groupBy() {
        return atMost(MAX_KEYS, "columns in GROUP BY", select.groupBy(), term -> term).stream()
                .map(names::key)
                .distinct()
                .toList();
    }

    private List<OutputColumn> outputs(Function<SyntaxNode.Item, Expression> values) {
        var outputs = new ArrayList<OutputColumn>();
        var taken = new HashSet<>(RESERVED);
        for (SyntaxNode.Item item : atMost(MAX_OUTPUTS, "values in SELECT", select.items(), SyntaxNode.Item::value)) {
            Expression value = values.apply(item);
            String name = item.alias() instanceof SyntaxNode.Word alias
                    ? alias.text()
                    : value instanceof Expression.KeyColumn(var column) && item.value() instanceof SyntaxNode.Word
                            ? (column == Column.Arrival.SITE ? Column.Location.site : column).name()
                            : item.text();
            if (!taken.add(name.toLowerCase(Locale.ROOT))) {
                throw item.value().at().refuse("the name " + name + " is taken; give this value another with AS");
            }
            outputs.add(new OutputColumn(name, value));
        }
        return List.copyOf(outputs);
    }

    private UncertainGroupOrder.Sort sort(SyntaxNode.Sort sort, List<OutputColumn> outputs, GroupBinder binder) {
        OptionalInt item = names.item(sort.value());
        return new UncertainGroupOrder.Sort(
                item.isPresent() ? outputs.get(item.getAsInt()).value() : binder.value(sort.value()),
                sort.descending());
    }

    private OptionalInt limit() {
        if (!(select.limit() instanceof SyntaxNode.Numeral(var at, var number, var _))) {
            return OptionalInt.empty();
        }
        if (number.stripTrailingZeros().scale() > 0) {
            throw at.refuse("LIMIT must be a whole number");
        }
        // No window holds this many groups, and twice as many still fit an int.
        return OptionalInt.of((int) Math.min(number.doubleValue(), 1_000_000_000));
    }

    private static <T> List<T> atMost(int count, String what, List<T> list, Function<T, SyntaxNode> syntax) {
        if (list.size() > count) {
            throw syntax.apply(list.get(count)).at().refuse("a query may have " + count + " " + what + " at most");
        }
        return list;
    }
}
