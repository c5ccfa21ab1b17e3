package skycube.outer.cut;

import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isWindow;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.outer.cut.ColumnLineage.Select;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/**
 * Tells apart the <em>spans</em> of a query over answers: the sets of a source's windows that its sums are over. Sums over different spans do
 * not keep their ratio while an open window fills, or while a site is away. Nothing says which of them grows faster, so each order is tried.
 */
final class WindowSpans {
    /** A sum's span outweighs this many keys. All spans together must stay well below a total's degree. */
    private static final int LEAD_OF_SPAN = 8;

    private static final int MAX_SPANS = 24;

    private final ColumnLineage lineage;
    private final Function<JsonNode, Set<String>> recordColumnsIn;
    /** Each has the reads that its sums come from, and the expressions that pick or weigh windows on the way. */
    private final List<List<JsonNode>> spans = new ArrayList<>();

    private boolean isReversed;

    /** @param recordColumnsIn gives the names of the records' columns that an expression is computed from */
    WindowSpans(ColumnLineage lineage, Function<JsonNode, Set<String>> recordColumnsIn) {
        this.lineage = lineage;
        this.recordColumnsIn = recordColumnsIn;
    }

    static boolean readsAnswers(JsonNode tree) {
        return Trees.contains(tree, node -> node.path("table_name").asText().startsWith(SourceStandIns.RECORDS));
    }

    boolean areTooMany() {
        return spans.size() > MAX_SPANS;
    }

    /** Gives the spans the opposite order. Returns whether that changes anything. */
    boolean reverse() {
        isReversed = !isReversed;
        return spans.size() > 1;
    }

    /** Whether that aggregate or window function may take rows of several windows of a source. */
    boolean isAcrossWindows(JsonNode call, Select select) {
        List<JsonNode> keys = isWindow(call)
                ? Trees.elements(call.path("partitions"))
                : select.groups().orElse(List.of());
        return readsAnswers(select.node()) && keys.stream().noneMatch(this::isTimeOfWindow);
    }

    /** Whether a window's time does more to that value than to leave it out. */
    boolean weighsWindows(JsonNode value) {
        if (!passesOn(value)) {
            return readsTimeOfWindow(value);
        }
        if (lineage.inputOf(value).orElse(null) instanceof ColumnLineage.Input input) {
            return isTimeOfWindow(value)
                    || input.definitions().stream().anyMatch(definition -> weighsWindows(definition.value()));
        }
        return Stream.concat(
                        Trees.childrenOf(value).stream(),
                        Stream.of(value.path("child"), value.at("/case_checks/0/then_expr")))
                .anyMatch(this::weighsWindows);
    }

    /** By how much that sum outgrows those of the first span. */
    int leadOf(JsonNode sum, Select select) {
        if (!readsAnswers(select.node())) {
            return 0;
        }
        var span = new ArrayList<JsonNode>();
        addSpanOf(sum, span, Collections.newSetFromMap(new IdentityHashMap<>()));
        if (isAcrossWindows(sum, select)) {
            span.addAll(
                    isWindow(sum)
                            ? List.of(NodeFactory.with(sum, "children", List.of()))
                            : List.of(select.node().path("from_table")));
        }
        Predicate<List<JsonNode>> isSame = other -> Trees.hasAll(span, other) && Trees.hasAll(other, span);
        if (spans.stream().noneMatch(isSame)) {
            spans.add(span);
        }
        int place = Math.min(MAX_SPANS, Lists.placeWhere(spans, isSame));
        return LEAD_OF_SPAN * (isReversed ? MAX_SPANS - place : place);
    }

    /** What lies within an expression that picks windows is not added, since it may count the other way there. */
    private void addSpanOf(JsonNode value, List<JsonNode> span, Set<ColumnLineage.Input> seen) {
        if (Trees.isExpression(value) && !passesOn(value) && readsTimeOfWindow(value)) {
            span.add(value);
            return;
        }
        lineage.inputOf(value).filter(seen::add).ifPresent(input -> {
            if (Normalizer.isRecords(input.table())) {
                span.add(input.table());
            }
            input.definitions().forEach(definition -> addSpanOf(definition.value(), span, seen));
        });
        value.forEach(child -> addSpanOf(child, span, seen));
    }

    /** Whether a window counts in it just as it does in its operands. That is not so under a NOT, an OR or an ELSE. */
    private static boolean passesOn(JsonNode node) {
        return is(node, "COLUMN_REF")
                || is(node, "CONJUNCTION_AND")
                || is(node, "OPERATOR_CAST")
                || is(node, "OPERATOR_COALESCE")
                || functionOf(node).equals("*")
                || isWindow(node)
                || Builtins.isAggregate(node)
                || TotalFilters.soleTestOf(node).isPresent();
    }

    private boolean readsTimeOfWindow(JsonNode value) {
        return recordColumnsIn.apply(value).stream().anyMatch(name -> name.startsWith("window_"));
    }

    /** An hour or a day that is worked out from it is none. */
    private boolean isTimeOfWindow(JsonNode key) {
        return lineage.inputOf(key)
                .filter(input -> input.definitions().isEmpty()
                        ? Normalizer.isRecords(input.table()) && input.name().startsWith("window_")
                        : input.definitions().stream().allMatch(definition -> isTimeOfWindow(definition.value())))
                .isPresent();
    }
}
