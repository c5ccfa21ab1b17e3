package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Cells;
import skycube.cube.Keys;
import skycube.cube.Shape;
import skycube.cube.Totals;
import skycube.hub.Store;
import skycube.wire.Plain;

/**
 * The exact groups of a board and its {@link Tail}s, in the order of their keys. It holds a piece of each run: 120 MB
 * for 120 million groups. Any one thread at a time may read it.
 */
public final class SortedGroups {
    private final Store store;
    private final Shape shape;
    private final Keys keys;
    private final Totals onBoard;
    private final List<Run> tails = new ArrayList<>();
    private final ObjectHeapPriorityQueue<Run> runs =
            new ObjectHeapPriorityQueue<>((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    private boolean hasBegun;

    /** Each witness must be complete, and either exact or have a whole tail. */
    SortedGroups(Store store, Board board, List<Witness> witnesses) {
        this.store = store;
        shape = board.shape();
        keys = board.keys().snapshot();
        onBoard = new Totals(shape.folds());
        while (onBoard.size() < keys.size()) {
            onBoard.ensure(onBoard.size());
        }
        for (Witness witness : witnesses) {
            // A sheet that a copy has made exact may be left with part of a tail.
            Tail tail = witness.caps() == null ? Tail.NONE : witness.tail();
            add(requireNonNull(witness.sheet()).groups(), tail.exists());
            for (int run = tail.firstRun(); run < tail.endRun(); run++) {
                tails.add(stored(Run.key(board.id(), witness.site(), run)));
            }
        }
    }

    /**
     * The next groups: fewer than that many only at the end.
     *
     * @throws NoSuchElementException if the board has been thrown away meanwhile
     */
    public Cells next(int count) {
        if (!hasBegun) {
            begin();
        }
        var cells = new Cells(shape.folds());
        byte[] last = null;
        while (!runs.isEmpty()) {
            Run run = runs.first();
            if (!Arrays.equals(run.key(), last)) {
                if (cells.size() == count) {
                    break;
                }
                last = run.key();
                cells.row(last, 0, last.length);
            }
            run.mergeInto(cells, cells.size() - 1);
            if (run.advance()) {
                runs.changed();
            } else {
                runs.dequeue();
            }
        }
        return cells;
    }

    /** A tail adds to what its own chain has delivered, and may repeat what an earlier one did. */
    private void add(Tally groups, boolean hasTail) {
        Totals totals = hasTail ? groups.own() : groups.known();
        for (int row = 0; row < groups.size(); row++) {
            onBoard.merge((int) groups.number(row), totals, row);
        }
    }

    private Run stored(byte[] run) {
        return new Run(
                piece -> Plain.decompress(
                        Optional.ofNullable(store.get(Run.key(run, piece))).orElseThrow()),
                shape);
    }

    private void begin() {
        hasBegun = true;
        Stream.concat(tails.stream(), Stream.of(Run.of(shape, keys, onBoard)))
                .filter(Run::advance)
                .forEach(runs::enqueue);
    }
}
