package skycube.hub.evidence;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import skycube.cube.Coarsener;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Schema;
import skycube.cube.Shape;
import skycube.hub.ledger.Sheet;
import skycube.hub.ledger.Tally;
import skycube.hub.ledger.Witness;
import skycube.sql.Groups;
import skycube.sql.Plan;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Withheld;

/**
 * Totals by coarser keys, for the coarse groups of which sites say that they withhold the most. In a flood those are
 * its victims. Each site adds what it has delivered of such a group to what it withholds of it.
 */
public final class Rollups {
    private final Shape shape;
    private final Keys parents = new Keys();
    private final int[] parentOfGroup;

    private Rollups(Shape shape, Coarsener coarsener, Keys boardKeys, List<Coarse> named) {
        this.shape = shape;
        named.forEach(coarse -> IntStream.range(0, coarse.cells().size())
                .forEach(row -> parents.add(coarse.cells().keys(), row)));
        parentOfGroup = new int[boardKeys.size()];
        for (int group = 0; group < parentOfGroup.length; group++) {
            Key parent = coarsener.of(boardKeys, group);
            parentOfGroup[group] = parents.find(parent.bytes(), 0, parent.length());
        }
    }

    /** The groups of {@code rolledUp}, or empty if no site has sent coarse totals. */
    public static Optional<Groups> of(
            Schema schema, Plan plan, Plan rolledUp, Keys boardKeys, List<Witness> witnesses) {
        List<Coarse> named = witnesses.stream()
                .filter(witness -> witness.caps() != null)
                .flatMap(witness -> coarseOf(witness).stream())
                .toList();
        if (named.isEmpty()) {
            return Optional.empty();
        }
        var coarsener = new Coarsener(schema, plan.view().keys());
        var rollups = new Rollups(plan.view().shape(), coarsener, boardKeys, named);
        List<Intervals> panels = Evidence.panels(plan, witnesses).stream()
                .map(panel -> rollups.merge(panel, plan.percentiles().size()))
                .toList();
        return Optional.of(Joined.of(rolledUp.groupBy(), coarsener.columns(), rollups.parents, panels, null)
                .groups());
    }

    public static Optional<Coarse> coarseOf(Witness witness) {
        return Optional.ofNullable(witness.sheet()).map(Sheet::withheld).map(Withheld::coarse);
    }

    private Intervals merge(List<Witness> panel, int percentiles) {
        List<Sheet> sheets =
                panel.stream().map(Witness::sheet).filter(Objects::nonNull).toList();
        long[][] known = Intervals.empty(shape, shape.width() + percentiles, parents.size());
        sheets.forEach(sheet -> add(sheet, known));
        long[][] furthest = Intervals.copy(known);
        for (Sheet sheet : sheets) {
            Withheld withheld = sheet.withheld();
            if (withheld != null) {
                Coarse coarse = withheld.coarse();
                var listed = new BitSet();
                for (int row = 0; coarse != null && row < coarse.cells().size(); row++) {
                    int parent = parents.find(coarse.cells().keys().get(row));
                    listed.set(parent == Keys.ABSENT ? parents.size() : parent);
                }
                Intervals.widen(furthest, shape, coarse == null ? withheld.totals() : coarse.caps(), listed);
            }
        }
        Arrays.stream(furthest, shape.width(), furthest.length).forEach(slot -> Arrays.fill(slot, Fold.UNBOUNDED));
        return Intervals.between(panel.getFirst().place(), shape, known, furthest);
    }

    private void add(Sheet sheet, long[][] known) {
        Tally delivered = sheet.groups();
        for (int row = 0; row < delivered.size(); row++) {
            int at = row;
            add(parentOfGroup[(int) delivered.number(row)], measure -> delivered.own(at, measure), known);
        }
        Coarse coarse = sheet.withheld() == null
                ? null
                : requireNonNull(sheet.withheld()).coarse();
        for (int row = 0; coarse != null && row < coarse.cells().size(); row++) {
            int at = row;
            add(
                    parents.find(coarse.cells().keys().get(row)),
                    measure -> coarse.cells().get(at, measure),
                    known);
        }
    }

    private void add(int parent, IntToLongFunction totals, long[][] known) {
        for (int measure = 0; parent != Keys.ABSENT && measure < shape.width(); measure++) {
            known[measure][parent] =
                    shape.folds().get(measure).merge(known[measure][parent], totals.applyAsLong(measure));
        }
    }
}
