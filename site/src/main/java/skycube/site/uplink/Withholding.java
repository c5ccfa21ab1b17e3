package skycube.site.uplink;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Coarsener;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Name;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.wire.Report.Withheld;

/** The totals of one window that the hub has not been sent. Taking a group out leaves it with none. */
final class Withholding {
    private final Shape shape;
    private final Coarsener coarsener;
    private Partial unsent;
    /** Null once something has been added since. */
    private @Nullable Survey survey;

    private int groups;
    /** Once present, all that is withheld is only in here, and no group can be taken out. */
    private @Nullable WithheldSummary summary;

    Withholding(Shape shape, Coarsener coarsener) {
        this.shape = shape;
        this.coarsener = coarsener;
        this.unsent = Partial.empty(shape);
    }

    /** For reading. A row that counts no records withholds nothing. */
    Cells cells() {
        return unsent.groups();
    }

    /** How many of the groups that it keeps withhold something. */
    int groups() {
        return groups;
    }

    /** How many cells a group brings along, with its histograms and a long name. */
    double cellsPerGroup() {
        return Math.max(1, (double) Price.cellsOf(unsent) / Math.max(1, cells().size()));
    }

    /** About how many cells that group would bring along. */
    double cellsOf(Name group) {
        return Math.max(1, (double) unsent.size() / Math.max(1, cells().size()))
                + Price.cellsOfNames(1, group.bytes().length);
    }

    long memoryBytes() {
        return isSummarized() ? 0 : unsent.memoryBytes();
    }

    boolean isSummarized() {
        return summary != null;
    }

    /** Drops the groups, now and from now on, and keeps only bounds on them. */
    void summarize() {
        if (summary == null) {
            summary = new WithheldSummary(shape);
            summary.add(cells());
            unsent = Partial.empty(shape);
            survey = null;
            groups = 0;
        }
    }

    void add(Partial more) {
        if (summary != null) {
            summary.add(more.groups());
            return;
        }
        survey = null;
        Cells added = more.groups();
        for (int from = 0; from < added.size(); from++) {
            int row = cells().row(added.keys(), from);
            groups += cells().get(row, 0) == 0 && added.get(from, 0) > 0 ? 1 : 0;
            cells().merge(row, added, from);
        }
        for (int i = 0; i < shape.distributions(); i++) {
            unsent.histograms().get(i).addAll(more.histograms().get(i));
        }
    }

    /** As {@link #add}, but without copying what may be millions of groups: the partial becomes this object's own. */
    void adopt(Partial loaded) {
        if (isSummarized()) {
            add(loaded);
            return;
        }
        Partial earlier = unsent;
        unsent = loaded;
        groups = loaded.groups().size();
        add(earlier);
    }

    /** Takes out those rows, and names the other groups too, with whatever they withhold. */
    Partial take(int[] rows, Collection<Name> named) {
        Partial taken = Partial.empty(shape);
        Arrays.stream(rows).filter(row -> cells().get(row, 0) > 0).forEach(row -> move(row, taken.groups()));
        for (Name name : groups == 0 ? List.<Name>of() : named) {
            int row = cells().keys().find(name.bytes());
            if (row == Keys.ABSENT) {
                taken.groups().row(name.bytes(), 0, name.bytes().length);
            } else {
                move(row, taken.groups());
            }
        }
        for (int i = 0; i < shape.distributions(); i++) {
            moveBuckets(
                    unsent.histograms().get(i),
                    taken.groups().keys(),
                    taken.histograms().get(i));
        }
        if (groups == 0) {
            unsent = Partial.empty(shape);
            survey = null;
        }
        return taken;
    }

    /**
     * Null if nothing is withheld.
     *
     * @param mayBeLoose whether caps from before the last groups were taken out will do
     */
    @Nullable
    Withheld bounds(boolean pressed, boolean mayBeLoose) {
        if (summary != null) {
            return summary.bounds();
        }
        if (groups == 0) {
            return null;
        }
        // Caps that a hub's sieve waits for must be tight; those of a long backlog, or of a reply by name, need only be
        // true.
        if (survey == null || !mayBeLoose || !survey.serves(groups)) {
            survey = new Survey(shape, cells(), groups, coarsener);
        }
        return survey.bounds(pressed);
    }

    private void move(int row, Cells target) {
        target.add(cells(), row);
        if (cells().get(row, 0) > 0) {
            if (survey != null) {
                survey.subtract(row);
            }
            cells().clear(row);
            groups--;
        }
    }

    /** A histogram goes whole with its group: a cap on each of its buckets would ruin a p99. */
    private void moveBuckets(Cells histogram, Keys takenGroups, Cells target) {
        var key = new Key();
        for (int row = 0; row < histogram.size(); row++) {
            if (histogram.get(row, 0) > 0) {
                byte[] bytes = key.clear().encoded(histogram.keys(), row).bytes();
                if (takenGroups.find(bytes, 0, Key.skip(shape.keys(), bytes)) != Keys.ABSENT) {
                    target.add(histogram, row);
                    histogram.clear(row);
                }
            }
        }
    }
}
