package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.tree.Constant;

/** The keys that a part needs, so that the hub can compute from its groups all that the sites cannot. */
final class PartKeys {
    /** A column, and for a time the milliseconds of its steps. */
    record Key(Column column, long step) {
        String sql() {
            String name = RecordColumns.spelled(column);
            return step == 1 ? name : "time_bucket(INTERVAL '" + step + " milliseconds', " + name + ")";
        }
    }

    private static final Set<String> KEEP_VALUES_APART =
            Set.of("VARCHAR", "BIGINT", "HUGEINT", "DOUBLE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE");

    private final RecordsRead read;
    private final TimeGranularityFinder timeSteps;
    private final SequencedMap<Column, Long> steps = new LinkedHashMap<>();
    private final List<SiteExpression> computed = new ArrayList<>();

    PartKeys(RecordsRead read) {
        this.read = read;
        timeSteps = new TimeGranularityFinder(read);
    }

    /** An expression is left to the hub if all that it reads crosses anyway. */
    List<Key> all() {
        return steps.entrySet().stream()
                .filter(key -> !(key.getKey() instanceof Column.Computed(var scalar)
                        && steps.keySet().containsAll(scalar.columns())))
                .map(key -> new Key(key.getKey(), key.getValue()))
                .toList();
    }

    int placeOf(Column column) {
        return all().stream().map(Key::column).toList().indexOf(column);
    }

    /** The columns with many values that those keys are made of. */
    static Set<Column> wideColumnsOf(Stream<Key> keys) {
        return keys.filter(key -> key.step() < 1_000)
                .flatMap(key -> key.column() instanceof Column.Computed(var scalar)
                        ? scalar.columns().stream()
                        : Stream.of(key.column()))
                .filter(RecordColumns::canHaveManyValues)
                .collect(Collectors.toSet());
    }

    /** Adds what it takes to compute that expression over a record. Arithmetic on a measure has as many values as the measure. */
    void require(JsonNode tree) {
        require(tree, RecordColumns::isText);
    }

    /**
     * The same for the terms of GROUP BY, which are likely to have few values whatever they read. If the groups are many, the sites
     * work out even a term such as {@code status % 100}, so that the part has the query's own groups, and can prune.
     */
    void requireGroups(List<JsonNode> groups, boolean hasLimit) {
        boolean areMany = hasLimit && read.columnsIn(array(groups)).stream().anyMatch(RecordColumns::isText);
        groups.forEach(group -> require(
                group,
                column ->
                        RecordColumns.canHaveManyValues(column) || (areMany && column.type() == Column.Type.INTEGER)));
    }

    /** The same if the part must have the query's own groups, as for a percentile. The sites then work out every term that they can. */
    void requireOwnGroups(List<JsonNode> groups) {
        groups.forEach(group -> require(group, _ -> true));
    }

    /** It is present if that expression's value is a key. */
    Optional<SiteExpression> computed(JsonNode expression) {
        return computed.stream()
                .filter(known -> isExpression(expression)
                        && same(known.expression(), expression)
                        && placeOf(known.column()) >= 0)
                .findFirst();
    }

    /** The key that codes the expression's values. It has their ascending order, with null last. */
    Optional<Key> computedKey(JsonNode expression) {
        return computed(expression).map(value -> new Key(value.column(), 1));
    }

    /** @param isWorthComputing sites work out the largest expressions that read such a column */
    private void require(JsonNode tree, Predicate<Column> isWorthComputing) {
        Optional<Key> key = isExpression(tree)
                ? keyOf(tree, false).or(() -> computeAtSites(tree, isWorthComputing))
                : Optional.empty();
        boolean bindsNames = is(tree, "LAMBDA") || isQuery(tree);
        key.ifPresentOrElse(
                found -> steps.merge(found.column(), found.step(), TimeGranularityFinder::gcd),
                () -> tree.forEach(child -> require(child, bindsNames ? _ -> false : isWorthComputing)));
    }

    private Optional<Key> computeAtSites(JsonNode expression, Predicate<Column> isWorthIt) {
        Optional<SiteExpression> atSites = oneToOneKeyOf(expression).isPresent()
                ? Optional.empty()
                : SiteExpression.of(expression, read, isWorthIt);
        atSites.ifPresent(computed::add);
        return atSites.map(value -> new Key(value.column(), 1));
    }

    /** Whether no two of the part's groups have the same values of all those expressions. */
    boolean areToldApartBy(List<JsonNode> groups) {
        return groups.stream()
                .flatMap(group -> computedKey(group).or(() -> oneToOneKeyOf(group)).stream())
                .collect(Collectors.toSet())
                .containsAll(all());
    }

    /** The key that has just the expression's values. */
    Optional<Key> equalTo(JsonNode expression) {
        boolean isPlain = read.columnOf(expression).isPresent()
                || (functionOf(expression).matches("date_?trunc|time_bucket")
                        && read.columnOf(childrenOf(expression).getLast()).isPresent());
        if (is(expression, "OPERATOR_CAST")) {
            return equalTo(expression.get("child"))
                    .filter(key -> RecordColumns.typeOf(key.column()).equals(castTypeOf(expression)));
        }
        return isPlain ? keyOf(expression, true).filter(all()::contains) : Optional.empty();
    }

    /** The key whose values are in the order of the expression's. */
    Optional<Key> inOrderOf(JsonNode expression) {
        var monotone = new MonotoneExpressions(read);
        return equalTo(expression)
                .or(() -> oneToOneKeyOf(expression)
                        .filter(all()::contains)
                        .filter(_ -> monotone.columnOf(expression).isPresent() && monotone.rises(expression)));
    }

    private Optional<Key> keyOf(JsonNode node, boolean mustBeOneToOne) {
        return read.columnOf(node)
                .map(column -> new Key(column, 1))
                .or(() -> timeSteps
                        .of(node)
                        .filter(found -> found.isOneToOne() || !mustBeOneToOne)
                        .map(found -> new Key(found.time(), found.millis())));
    }

    private Optional<Key> oneToOneKeyOf(JsonNode expression) {
        return keyOf(expression, true).or(() -> oneToOneOperand(expression).flatMap(this::oneToOneKeyOf));
    }

    /** The operand, if the node gives each of its values another. That holds for keys, which are small whole numbers or times. */
    private Optional<JsonNode> oneToOneOperand(JsonNode node) {
        if (KEEP_VALUES_APART.contains(castTypeOf(node))) {
            JsonNode child = node.get("child");
            boolean parsesText =
                    !castTypeOf(node).equals("VARCHAR") && read.typeOf(child).equals(Optional.of("VARCHAR"));
            return parsesText ? Optional.empty() : Optional.of(child);
        }
        List<JsonNode> varying = childrenOf(node).stream()
                .filter(operand -> !Constant.isConstant(operand))
                .toList();
        List<Constant> constants = childrenOf(node).stream()
                .flatMap(operand -> read.syntax().evaluate(operand).stream())
                .toList();
        boolean isOneToOne = switch (functionOf(node)) {
            case "||" ->
                constants.stream().allMatch(constant -> constant.varchar().isPresent());
            case "+", "-", "*" ->
                constants.stream().allMatch(PartKeys::isSmallInteger)
                        && read.valueAtEnd(node, true).map(Constant::text).isPresent();
            // The seconds of a finer key have fractions, which a cast around them would drop.
            case "epoch" ->
                varying.stream().flatMap(time -> oneToOneKeyOf(time).stream()).anyMatch(key -> key.step() % 1_000 == 0);
            case "to_timestamp", "epoch_ms" ->
                read.valueAtEnd(node, true).map(Constant::text).isPresent();
            default -> false;
        };
        return isOneToOne && varying.size() == 1 ? Optional.of(varying.getFirst()) : Optional.empty();
    }

    private static boolean isSmallInteger(Constant constant) {
        return constant.type().equals("INTEGER")
                && constant.number().filter(number -> number.signum() != 0).isPresent();
    }
}
