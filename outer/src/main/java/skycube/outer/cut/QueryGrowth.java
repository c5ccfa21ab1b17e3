package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.outer.cut.ColumnLineage.Select;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;
import skycube.sql.EmptyVerdict;
import skycube.sql.Growth;
import skycube.sql.Growth.Condition;

/** Translates the expressions of a query with outer SQL into their {@link Growth}. What it does not know, it translates as unknown. */
final class QueryGrowth {
    /** Like a mean, each of these describes all its rows, so more of the same leaves it as it is. */
    private static final Pattern STEADY_AGGREGATE =
            Pattern.compile("mode|var_.*|variance|corr|covar_.*|skewness|kurtosis.*");

    /** Each of these grows like the values of its first argument. */
    private static final Pattern TYPICAL_VALUE =
            Pattern.compile("f?avg|median|quantile_.*|stddev.*|mad|lag|lead|(first|last|nth)_value");

    /** Each of these gives the value of one of its rows. */
    private static final Pattern PICKED_VALUE =
            Pattern.compile("min|max|bool_(and|or)|arg_?(min|max).*|(min|max)_by|first|last|any_value|arbitrary");

    private static final Set<String> LOCATIONS = Set.of("site", "region");
    private static final double MAX_EXPONENT = 16;

    private final DuckDbSyntaxService syntax;
    private final ColumnLineage lineage;
    private final Schema schema;
    private final JsonNode whole;
    private final Map<ColumnLineage.Input, Growth> ofInputs = new IdentityHashMap<>();

    private final WindowSpans spans;
    private final TotalFilters filters;
    /** Says, by a total's filter, whether it is taken to have no records. */
    private final Predicate<List<JsonNode>> isEmpty;

    QueryGrowth(DuckDbSyntaxService syntax, ColumnLineage lineage, Schema schema, JsonNode whole) {
        this(syntax, lineage, schema, whole, _ -> false);
    }

    private QueryGrowth(
            DuckDbSyntaxService syntax,
            ColumnLineage lineage,
            Schema schema,
            JsonNode whole,
            Predicate<List<JsonNode>> isEmpty) {
        this.schema = schema;
        this.whole = whole;
        this.syntax = syntax;
        this.lineage = lineage;
        this.isEmpty = isEmpty;
        spans = new WindowSpans(lineage, this::recordColumnsIn);
        filters = new TotalFilters(whole);
    }

    /** Whether the query can have a row only for want of records. */
    boolean hasUpperLimit() {
        if (hasQuery(whole, this::limitsFromAbove) || spans.areTooMany()) {
            return true;
        }
        ofInputs.clear();
        return (spans.reverse() && hasQuery(whole, this::limitsFromAbove))
                || filters.cases().stream()
                        .map(empty -> new QueryGrowth(syntax, lineage, schema, whole, empty))
                        .anyMatch(growth -> hasQuery(
                                whole,
                                query -> is(query, "SELECT_NODE")
                                        && growth.holdsWhileEmpty(lineage.selectOf(query), this)));
    }

    private boolean hasQuery(JsonNode query, Predicate<JsonNode> test) {
        return ColumnLineage.readsRecords(query)
                && (test.test(query) || queriesWithin(query).anyMatch(inner -> hasQuery(inner, test)));
    }

    private boolean holdsWhileEmpty(Select select, QueryGrowth usual) {
        return testsOf(select).stream()
                        .map(test -> verdictOn(test, false, select, usual))
                        .reduce(EmptyVerdict.OPEN, EmptyVerdict::and)
                == EmptyVerdict.TRUE;
    }

    private EmptyVerdict verdictOn(JsonNode test, boolean isNegated, Select select, QueryGrowth usual) {
        String type = test.path("type").asText();
        if (type.equals("OPERATOR_NOT")) {
            return verdictOn(childrenOf(test).getFirst(), !isNegated, select, usual);
        }
        if (type.matches("CONJUNCTION_(AND|OR)|COMPARE_BETWEEN")) {
            return (type.equals("COMPARE_BETWEEN") ? RecordPredicateTranslator.between(test) : childrenOf(test))
                    .stream()
                            .map(term -> verdictOn(term, isNegated, select, usual))
                            .reduce(type.equals("CONJUNCTION_OR") == isNegated ? EmptyVerdict::and : EmptyVerdict::or)
                            .orElseThrow();
        }
        if (RecordPredicateTranslator.COMPARISONS.get(type) instanceof String operator) {
            Function<QueryGrowth, EmptyVerdict> verdict = growth -> growth.of(test.get("left"), select)
                    .verdictOn(operator, isNegated, growth.of(test.get("right"), select));
            return verdict.apply(this).beside(verdict.apply(usual));
        }
        return lineage.inputOf(test).stream()
                .flatMap(input -> input.definitions().stream())
                .map(definition -> verdictOn(definition.value(), isNegated, definition.select(), usual))
                .reduce(EmptyVerdict::or)
                .orElse(EmptyVerdict.OPEN);
    }

    /** A subquery is taken from the traced expressions, since it may name the columns of this query. */
    private Stream<JsonNode> queriesWithin(JsonNode query) {
        if (!is(query, "SELECT_NODE")) {
            return query.valueStream().flatMap(QueryGrowth::outermostQueries);
        }
        Select select = lineage.selectOf(query);
        return Stream.of(
                        List.of(query.get("from_table"), query.get("cte_map")),
                        Field.values(select.items()),
                        select.where(),
                        select.having(),
                        select.sorts())
                .flatMap(List::stream)
                .flatMap(QueryGrowth::outermostQueries);
    }

    private static Stream<JsonNode> outermostQueries(JsonNode tree) {
        return isQuery(tree) ? Stream.of(tree) : tree.valueStream().flatMap(QueryGrowth::outermostQueries);
    }

    private boolean limitsFromAbove(JsonNode query) {
        if (!is(query, "SELECT_NODE")) {
            return !query.path("setop_type").asText().startsWith("UNION");
        }
        Select select = lineage.selectOf(query);
        return conditionsOf(select).mayEnd()
                || joinsOnAbsence(query.get("from_table"))
                || (keepsFirstRows(query) && putsLeastFirst(select.sorts(), select));
    }

    private static boolean keepsFirstRows(JsonNode query) {
        return limitOf(query).isPresent()
                || Trees.modifier(query, "DISTINCT_MODIFIER")
                        .filter(distinct -> !distinct.get("distinct_on_targets").isEmpty())
                        .isPresent();
    }

    private Condition conditionsOf(Select select) {
        return all(testsOf(select), select);
    }

    private static List<JsonNode> testsOf(Select select) {
        return Stream.of(select.joinConditions(), select.where(), select.having())
                .flatMap(List::stream)
                .toList();
    }

    private static boolean joinsOnAbsence(JsonNode from) {
        return containsOwn(from, join -> {
            String type = join.path("join_type").asText();
            return (type.matches("LEFT|FULL|ANTI") && ColumnLineage.readsRecords(join.get("right")))
                    || (type.matches("RIGHT|FULL") && ColumnLineage.readsRecords(join.get("left")));
        });
    }

    /** Many rows can share a key, so the first sort that is by no key decides among them. */
    private boolean putsLeastFirst(List<JsonNode> sorts, Select select) {
        return sorts.stream()
                .filter(sort -> !isKey(sort.get("expression"))
                        || !of(sort.get("expression"), select).isSteady()
                        || isNumericKey(sort.get("expression")))
                .limit(1)
                .anyMatch(sort -> isNumericKey(sort.get("expression"))
                        || of(sort.get("expression"), select).putsLeastFirst(is(sort, "DESCENDING")));
    }

    /** A sort by it puts the records' maximum or minimum first, which a further record can displace. */
    private boolean isNumericKey(JsonNode value) {
        return isKey(value)
                && recordColumnsIn(value).stream()
                        .anyMatch(name ->
                                schema.column(name).filter(Column::isNumber).isPresent());
    }

    private Condition all(List<JsonNode> tests, Select select) {
        return tests.stream()
                .map(test -> of(test, select).compared("<>", Growth.of(0)))
                .reduce(Condition.STEADY, Condition::joined);
    }

    private static Growth valueOf(Condition condition) {
        return Growth.choice(condition, Growth.of(1), Growth.of(0));
    }

    private Growth of(JsonNode node, Select select) {
        if (Constant.isConstant(node)) {
            return syntax.evaluate(node).map(QueryGrowth::ofConstant).orElse(Growth.STEADY);
        }
        if (isWindow(node) || Builtins.isAggregate(node)) {
            return ofAggregate(node, select);
        }
        List<JsonNode> operands = childrenOf(node);
        String type = node.path("type").asText();
        if (RecordPredicateTranslator.COMPARISONS.get(type) instanceof String operator) {
            return valueOf(of(node.get("left"), select).compared(operator, of(node.get("right"), select)));
        }
        return switch (type) {
            case "COLUMN_REF" -> lineage.inputOf(node).map(this::ofInput).orElse(Growth.UNKNOWN);
            case "SUBQUERY" -> ofSubquery(node, select);
            case "FUNCTION" -> ofCall(node, select);
            case "CASE_EXPR" -> ofChoice(node, select);
            case "OPERATOR_COALESCE" ->
                each(operands, select).stream().reduce(Growth::orElse).orElseThrow();
            case "OPERATOR_TRY" -> of(operands.getFirst(), select);
            // Texts are in another order than the numbers that they spell.
            case "OPERATOR_CAST" ->
                node.at("/cast_type/id").asText().equals("VARCHAR")
                        ? Growth.functionOf(List.of(of(node.get("child"), select)))
                        : of(node.get("child"), select);
            case "CONJUNCTION_AND", "CONJUNCTION_OR" -> valueOf(all(operands, select));
            case "OPERATOR_NOT" -> valueOf(all(operands, select).not());
            case "COMPARE_BETWEEN" -> valueOf(all(RecordPredicateTranslator.between(node), select));
            case "OPERATOR_IS_NOT_NULL" -> valueOf(hasValue(operands.getFirst(), select));
            case "OPERATOR_IS_NULL" ->
                valueOf(hasValue(operands.getFirst(), select).not());
            // The names that are not traced are its parameters.
            case "LAMBDA" ->
                Growth.functionOf(inputsIn(node).stream().map(this::ofInput).toList());
            default ->
                Growth.functionOf(each(
                        Lists.concat(
                                operands,
                                node.valueStream().filter(Trees::isExpression).toList()),
                        select));
        };
    }

    private List<Growth> each(List<JsonNode> nodes, Select select) {
        return nodes.stream().map(node -> of(node, select)).toList();
    }

    private static Growth ofConstant(Constant constant) {
        if (constant.text() == null) {
            return Growth.NULL;
        }
        return constant.type().equals("BOOLEAN")
                ? Growth.of("true".equals(constant.text()) ? 1 : 0)
                : constant.number()
                        .map(number -> Growth.of(number.doubleValue()))
                        .orElse(Growth.STEADY);
    }

    private Growth ofInput(ColumnLineage.Input input) {
        Growth growth = ofInputs.get(input);
        if (growth == null) {
            growth = anyOf(input.definitions().stream().map(definition -> of(definition.value(), definition.select())));
            ofInputs.put(input, growth);
        }
        return growth;
    }

    private static Growth anyOf(Stream<Growth> values) {
        return values.reduce((one, other) -> Growth.choice(Condition.STEADY, one, other))
                .orElse(Growth.STEADY);
    }

    private List<ColumnLineage.Input> inputsIn(JsonNode tree) {
        var found = new ArrayList<ColumnLineage.Input>();
        visit(tree, node -> lineage.inputOf(node).ifPresent(found::add));
        return found;
    }

    /** What is computed from records is null for want of them. */
    private Condition hasValue(JsonNode value, Select select) {
        return isFixedByGroup(value, select) || isKey(value)
                ? Condition.STEADY
                : of(value, select).isNotNull();
    }

    private boolean isKey(JsonNode value) {
        return new KeyColumnClassifier(lineage).isKey(value);
    }

    /** Whether it picks from what a group's first record brings in full: its keys, or the rows of a lookup that is joined by them. */
    private boolean isFixedByGroup(JsonNode call, Select select) {
        List<JsonNode> groups = select.groups().orElse(List.of());
        if (groups.isEmpty()
                || select.node().path("group_sets").size() > 1
                || !PICKED_VALUE.matcher(functionOf(call)).matches()
                || call.hasNonNull("filter")) {
            return false;
        }
        List<ColumnLineage.Input> others = inputsIn(KeyColumnClassifier.withoutGroups(call, groups));
        List<JsonNode> joins = Stream.concat(
                        select.joinConditions().stream(),
                        select.where().stream()
                                .filter(test -> inputsIn(test).stream().anyMatch(ColumnLineage.Input::isOfLookup)))
                .toList();
        return others.isEmpty()
                || (others.stream().allMatch(ColumnLineage.Input::isOfLookup)
                        && recordColumnsIn(array(groups)).containsAll(recordColumnsIn(array(joins))));
    }

    private Growth ofChoice(JsonNode choice, Select select) {
        Growth value = of(choice.get("else_expr"), select);
        for (JsonNode check : elements(choice.get("case_checks")).reversed()) {
            value = Growth.choice(
                    all(List.of(check.get("when_expr")), select), of(check.get("then_expr"), select), value);
        }
        return value;
    }

    private Growth ofCall(JsonNode call, Select select) {
        if (Trees.isUnnest(call) && functionOf(childrenOf(call).getFirst()).equals("list_value")) {
            return anyOf(each(childrenOf(childrenOf(call).getFirst()), select).stream());
        }
        List<Growth> operands = each(childrenOf(call), select);
        if (functionOf(call).matches("greatest|least")) {
            return operands.stream()
                    .reduce(functionOf(call).equals("least") ? Growth::least : Growth::greatest)
                    .orElseThrow();
        }
        return switch (functionOf(call) + " " + operands.size()) {
            case "+ 1",
                    "round 1",
                    "round 2",
                    "trunc 1",
                    "trunc 2",
                    "floor 1",
                    "ceil 1",
                    "ceiling 1",
                    "epoch 1",
                    "epoch_ms 1" -> operands.getFirst();
            case "- 1" -> operands.getFirst().negated();
            case "abs 1" -> operands.getFirst().absolute();
            case "sqrt 1" -> operands.getFirst().toThePowerOf(0.5);
            case "ln 1", "log 1", "log2 1", "log10 1" ->
                operands.getFirst().toThePowerOf(0.1).minus(Growth.STEADY);
            case "atan 1", "tanh 1", "asinh 1", "cbrt 1" -> operands.getFirst().ofSlowlyRisingFunction();
            case "exp 1" -> operands.getFirst().toThePowerOf(MAX_EXPONENT);
            case "pow 2", "power 2", "** 2", "^ 2" ->
                syntax.evaluate(childrenOf(call).getLast())
                        .flatMap(Constant::number)
                        .map(Number::doubleValue)
                        .filter(exponent -> 0 < exponent && exponent <= MAX_EXPONENT)
                        .map(operands.getFirst()::toThePowerOf)
                        .orElseGet(() -> Growth.functionOf(operands));
            case "+ 2" -> operands.getFirst().plus(operands.getLast());
            case "- 2" -> operands.getFirst().minus(operands.getLast());
            case "date_diff 3", "datediff 3" -> operands.getLast().minus(operands.get(1));
            case "* 2" -> operands.getFirst().times(operands.getLast());
            case "/ 2", "// 2", "divide 2" -> operands.getFirst().over(operands.getLast());
            default -> Growth.functionOf(operands);
        };
    }

    private Growth ofAggregate(JsonNode call, Select select) {
        String name = lower(call.get("function_name").asText());
        if (!ColumnLineage.readsRecords(select.node())) {
            return Growth.functionOf(Lists.concat(each(childrenOf(call), select), each(select.where(), select)));
        }
        if (isFixedByGroup(call, select)) {
            return inputOf(name, call, of(childrenOf(call).getFirst(), select));
        }
        if (isWindow(call) && isArrangedByExtreme(call, select)) {
            return Growth.UNKNOWN;
        }
        if (name.matches("(dense_|percent_)?rank|rank_dense|row_number|ntile|cume_dist")) {
            return putsLeastFirst(elements(call.get("orders")), select) ? Growth.UNKNOWN : Growth.STEADY;
        }
        List<JsonNode> groups = select.groups().filter(_ -> !isWindow(call)).orElse(List.of());
        int keys = groups.isEmpty()
                ? 0
                : Math.max(1, recordColumnsIn(array(groups)).size());
        Condition filter = all(
                member(call, isWindow(call) ? "filter_expr" : "filter").stream().toList(), select);
        List<JsonNode> arguments =
                name.startsWith("quantile_") && !call.at("/order_bys/orders").isEmpty()
                        ? List.of(call.at("/order_bys/orders/0/expression"))
                        : childrenOf(call);
        List<Growth> values = each(arguments, select);
        Growth first = Growth.choice(
                filter, values.isEmpty() ? Growth.of(1) : inputOf(name, call, values.getFirst()), Growth.NULL);
        boolean isTotal = name.matches("count(_star|_?if)?|f?sum");
        if (isTotal && isEmpty.test(filters.note(call, select))) {
            return name.startsWith("count") ? Growth.of(0) : Growth.NULL;
        }
        if (isTotal && first.isZeroOrNull()) {
            return name.startsWith("count") ? Growth.of(0) : first;
        }
        if (!first.isSteady()
                && !first.isOfConstants()
                && spans.isAcrossWindows(call, select)
                && !(isTotal && first.isLinear() && arguments.stream().noneMatch(spans::weighsWindows))) {
            // An open window's totals begin at zero beside those of the full ones, so only their sum and their maximum
            // are sure to rise.
            return name.equals("max") && first.isLinear() ? first.maximum().atAnyPace() : Growth.UNKNOWN;
        }
        if (isTotal) {
            boolean areRowsFew = areRowsFew(call, select);
            Growth total = first.summed(keys + spans.leadOf(call, select), areRowsFew);
            return areRowsFew && name.startsWith("count") && countsValues(call, select)
                    ? total.asCountOfValues()
                    : total;
        }
        if (name.matches("min|max|bool_(and|or)")) {
            return ofExtreme(
                    name.matches("max|bool_or"), withSigns(arguments.getFirst(), first), arguments.getFirst(), keys);
        }
        if (name.matches("stddev.*|mad") && first.readsExtreme()) {
            return Growth.UNKNOWN;
        }
        if (TYPICAL_VALUE.matcher(name).matches()) {
            Growth typical = first.isSteady() ? Growth.STEADY : keys == 0 ? first.ofAllRows() : first;
            return name.startsWith("quantile_") ? ofPercentile(call, typical, arguments.getFirst()) : typical;
        }
        return STEADY_AGGREGATE.matcher(name).matches()
                ? Growth.functionOf(Lists.concat(values, List.of(first)))
                : Growth.UNKNOWN;
    }

    /** What one row gives to the aggregate. Values that change can become equal, and then count once. */
    private static Growth inputOf(String aggregate, JsonNode call, Growth argument) {
        if (aggregate.equals("count")) {
            boolean mayMerge = call.path("distinct").asBoolean() && !argument.isSteady();
            return Growth.choice(mayMerge ? Condition.UNKNOWN : argument.isNotNull(), Growth.of(1), Growth.NULL);
        }
        return aggregate.startsWith("bool_") ? valueOf(argument.compared("<>", Growth.of(0))) : argument;
    }

    private Growth ofExtreme(boolean isMaximum, Growth value, JsonNode argument, int keys) {
        if (!isMaximum) {
            return value.minimum();
        }
        if (isTime(argument) && !value.isOfConstants() && value.isSteady()) {
            return Growth.LATEST_TIME;
        }
        return (keys == 0 && !value.isOfConstants() ? value.ofAllRows() : value).maximum();
    }

    /** An extreme can cross zero unless it is known not to be negative, as the records' own numbers are. */
    private Growth withSigns(JsonNode argument, Growth value) {
        boolean isArithmeticOnRecords = !contains(
                        argument,
                        node -> is(node, "FUNCTION") && !functionOf(node).matches("[-+*/]+"))
                && inputsIn(argument).stream().allMatch(input -> Normalizer.isRecords(input.table()));
        return isArithmeticOnRecords || value.isOfConstants() || !value.isSteady() ? value : value.minus(Growth.STEADY);
    }

    /** A list of percentiles may have an extreme at any place. */
    private Growth ofPercentile(JsonNode call, Growth typical, JsonNode argument) {
        JsonNode fractions = childrenOf(call).getLast();
        boolean isDescending = is(call.at("/order_bys/orders/0"), "DESCENDING");
        List<Growth> each = (functionOf(fractions).equals("list_value") ? childrenOf(fractions) : List.of(fractions))
                .stream()
                        .map(fraction -> syntax.evaluate(fraction)
                                .flatMap(Constant::number)
                                .filter(number -> number.doubleValue() % 1 == 0)
                                .map(number -> withSigns(argument, typical)
                                        .percentile((isDescending ? -1 : 1) * number.doubleValue()))
                                .orElse(typical))
                        .toList();
        return anyOf(each.stream());
    }

    /** Whether a new extreme can change the order of a window function's rows, or which of them belong together. */
    private boolean isArrangedByExtreme(JsonNode call, Select select) {
        return Stream.concat(
                        call.path("orders").valueStream().map(sort -> sort.get("expression")),
                        call.path("partitions").valueStream())
                .anyMatch(value -> of(value, select).readsExtreme());
    }

    /** Whether it aggregates groups or sites. Of any other column, each record may have a new value. */
    private boolean areRowsFew(JsonNode call, Select select) {
        return isWindow(call)
                || ColumnLineage.tablesOf(select.node().path(isQuery(select.node()) ? "from_table" : "source"))
                        .noneMatch(this::hasRowForEachRecord)
                || (call.get("distinct").asBoolean() && areKeys(recordColumnsIn(call.get("children"))));
    }

    /** Whether the groups or values that it counts differ in a column of which each record may have a new value. */
    private boolean countsValues(JsonNode count, Select select) {
        var columns = new HashSet<String>();
        if (count.get("distinct").asBoolean()) {
            columns.addAll(recordColumnsIn(count.get("children")));
        } else {
            visit(select.node().path("from_table"), node -> {
                if (is(node, "SELECT_NODE")) {
                    lineage.selectOf(node).groups().ifPresent(groups -> columns.addAll(recordColumnsIn(array(groups))));
                }
            });
        }
        columns.removeAll(recordColumnsIn(array(select.groups().orElse(List.of()))));
        return !LOCATIONS.containsAll(columns);
    }

    private boolean areKeys(Set<String> columns) {
        return LOCATIONS.containsAll(columns)
                || contains(
                        whole,
                        node -> is(node, "SELECT_NODE")
                                && lineage.selectOf(node)
                                        .groups()
                                        .filter(groups ->
                                                recordColumnsIn(array(groups)).equals(columns))
                                        .isPresent());
    }

    private boolean hasRowForEachRecord(JsonNode tree) {
        boolean aggregates = (is(tree, "SELECT_NODE") || is(tree, "PIVOT"))
                && lineage.selectOf(tree).groups().isPresent();
        return Normalizer.isRecords(tree) || (!aggregates && tree.valueStream().anyMatch(this::hasRowForEachRecord));
    }

    /** The names of the records' columns that it is computed from. */
    private Set<String> recordColumnsIn(JsonNode tree) {
        var names = new HashSet<String>();
        Set<ColumnLineage.Input> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        for (var left = new ArrayDeque<>(inputsIn(tree)); left.poll() instanceof ColumnLineage.Input input; ) {
            if (Normalizer.isRecords(input.table())) {
                names.add(lower(input.name()));
            } else if (seen.add(input)) {
                input.definitions().forEach(definition -> left.addAll(inputsIn(definition.value())));
            }
        }
        if (names.contains("site")) {
            names.remove("region"); // It follows from the site.
        }
        return names;
    }

    /** Whether it moves with one of a record's times, as the difference of two does not. */
    private boolean isTime(JsonNode value) {
        return inputsIn(value).stream()
                        .filter(input -> lower(input.name()).matches("(event_)?ts"))
                        .count()
                == 1;
    }

    private Growth ofSubquery(JsonNode node, Select outer) {
        JsonNode query = node.at("/subquery/node");
        if (!(lineage.outputsOf(query).orElse(null) instanceof List<ColumnLineage.Output> outputs)) {
            return Growth.UNKNOWN;
        }
        List<ColumnLineage.Definition> definitions = outputs.getFirst().definitions();
        Growth value = ofInput(new ColumnLineage.Input(query, 0, "", definitions));
        Condition passes =
                definitions.stream().map(one -> conditionsOf(one.select())).reduce(Condition.STEADY, Condition::joined);
        Condition hasRow = ColumnLineage.readsRecords(query) ? passes.joined(Condition.PRESENCE) : passes;
        return switch (node.get("subquery_type").asText()) {
            case "SCALAR" -> Growth.choice(passes, value, Growth.NULL);
            case "EXISTS" -> valueOf(hasRow);
            case "ANY" ->
                valueOf(hasRow.joined(
                        RecordPredicateTranslator.COMPARISONS.get(
                                                node.get("comparison_type").asText())
                                        instanceof String operator
                                ? of(node.get("child"), outer).compared(operator, value)
                                : Condition.UNKNOWN));
            default -> Growth.UNKNOWN;
        };
    }
}
