package skycube.hub.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.Numbering;
import skycube.cube.Totals;

/**
 * One site's totals by number. The chain that is speaking adds to its <em>own</em> totals. When a chain starts a window
 * over, those become <em>inherited</em>: still true as lower bounds, but never added to, so nothing is counted twice.
 */
public final class Tally {
    private final List<Fold> folds;
    private final Numbering numbers = new Numbering();
    private Totals own;
    private @Nullable Totals inherited;

    Tally(List<Fold> folds) {
        this.folds = folds;
        this.own = new Totals(folds);
    }

    public int size() {
        return numbers.size();
    }

    public long number(int row) {
        return numbers.get(row);
    }

    /** The number's row, or {@link Keys#ABSENT}. */
    public int find(long number) {
        return numbers.find(number);
    }

    /** The most that any chain has delivered. */
    public long known(int row, int measure) {
        long total = own.get(row, measure);
        return inherited == null || row >= inherited.size()
                ? total
                : folds.get(measure).furthest(total, inherited.get(row, measure));
    }

    /** What the present chain has delivered, to which its withheld totals add. */
    public long own(int row, int measure) {
        return own.get(row, measure);
    }

    /** Whether an earlier chain delivered something that the present one has yet to match. */
    boolean owesToInheritance() {
        for (int row = 0; inherited != null && row < inherited.size(); row++) {
            for (int measure = 0; measure < folds.size(); measure++) {
                if (known(row, measure) != own(row, measure)) {
                    return true;
                }
            }
        }
        return false;
    }

    long memoryBytes() {
        return numbers.memoryBytes() + own.memoryBytes() + (inherited == null ? 0 : inherited.memoryBytes());
    }

    int row(long number) {
        return own.ensure(numbers.add(number));
    }

    void add(int row, int measure, long total) {
        own.merge(row, measure, total);
    }

    /** Takes what a row of another hub's tally knows as a lower bound. */
    void inherit(int row, Tally other, int otherRow) {
        inherited = inherited == null ? new Totals(folds) : inherited;
        while (inherited.size() <= row) {
            inherited.ensure(inherited.size());
        }
        for (int measure = 0; measure < folds.size(); measure++) {
            inherited.set(
                    row, measure, folds.get(measure).furthest(known(row, measure), other.known(otherRow, measure)));
        }
    }

    void startOver() {
        var kept = new Totals(folds);
        var empty = new Totals(folds);
        for (int row = 0; row < size(); row++) {
            kept.ensure(empty.ensure(row));
            for (int measure = 0; measure < folds.size(); measure++) {
                kept.set(row, measure, known(row, measure));
            }
        }
        inherited = size() == 0 ? null : kept;
        own = empty;
    }

    void write(ByteWriter out) {
        out.varint(size()).flag(inherited != null);
        for (int row = 0; row < size(); row++) {
            out.varint(number(row));
            for (int measure = 0; measure < folds.size(); measure++) {
                out.varint(own(row, measure));
                if (inherited != null) {
                    out.varint(known(row, measure));
                }
            }
        }
    }

    void read(ByteReader in) {
        int size = in.count();
        inherited = in.flag() ? new Totals(folds) : null;
        while (size() < size) {
            int row = row(in.varint());
            for (int measure = 0; measure < folds.size(); measure++) {
                own.set(row, measure, in.varint());
                if (inherited != null) {
                    inherited.set(inherited.ensure(row), measure, in.varint());
                }
            }
        }
    }
}
