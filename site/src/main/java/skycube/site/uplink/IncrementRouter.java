package skycube.site.uplink;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import skycube.cube.GroupKey;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.Report.Block;

/**
 * Hands out the increments of one refresh. What several windows want crosses once, in blocks that they share. The rest goes into a
 * tumbling window's outbox, or into the {@link SharedSlides} of sliding ones.
 *
 * <p>A hub takes a group in a block for exact. So a window passes on a group only if it withholds none of it, and then in all
 * slices of the refresh.
 */
final class IncrementRouter {
    private static final int LONG_KEY_BYTES = 256;
    private static final long MAX_SHARED_EXCESS_BYTES = 16 << 20;

    private record Slice(long start, List<SharedTotalsDelta> increments, List<WindowOutbox> windows) {
        long groups() {
            return increments.stream().mapToLong(one -> one.groups().size()).sum();
        }
    }

    private final ViewShape shape;
    private final WindowSeriesTracker follower;
    private final List<Slice> slices = new ArrayList<>();
    private final List<PartialTotals> all;
    private final int mostGroups;
    private final boolean mayShare;
    private final boolean fits;
    private long cellsLeft;

    /** What crosses, by the windows that it is for. */
    private final Map<List<WindowOutbox>, List<PartialTotals>> leaving = new LinkedHashMap<>();

    /** @param pending by slice */
    IncrementRouter(
            SortedMap<Long, List<PartialTotals>> pending, ViewShape shape, WindowSeriesTracker follower, int maxCells) {
        this.shape = shape;
        this.follower = follower;
        pending.forEach((slice, increments) -> slices.add(new Slice(
                slice,
                increments.stream()
                        .map(one -> new SharedTotalsDelta(one, shape))
                        .toList(),
                follower.containing(slice))));
        all = pending.values().stream().flatMap(List::stream).toList();
        mostGroups = all.stream().mapToInt(one -> one.groups().size()).max().orElse(0);
        mayShare = !hasTooLongKeysToShare();
        fits = mayShare && all.stream().mapToLong(SizeEstimator::cellsOf).sum() <= maxCells;
        cellsLeft = maxCells;
    }

    /** Returns the blocks that cross. Call it once. */
    List<Block> handOut(BooleanSupplier hasTime) {
        var sliding = new LinkedHashMap<SharedSlides, Set<WindowOutbox>>();
        for (Slice slice : slices) {
            for (WindowOutbox outbox : slice.windows) {
                slice.increments.forEach(outbox::watchForFlood);
                outbox.slides()
                        .ifPresent(slides -> sliding.computeIfAbsent(slides, _ -> new LinkedHashSet<>())
                                .add(outbox));
            }
        }
        sliding.values().removeIf(windows -> windows.stream().allMatch(this::passesOn));
        slices.forEach(slice -> handOutWhole(slice, sliding.keySet(), hasTime));
        sliding.forEach(this::handOutByGroup);
        var blocks = new ArrayList<Block>();
        leaving.forEach((outboxes, parts) -> blocks.addAll(blocksOf(parts, outboxes)));
        return blocks;
    }

    private boolean passesOn(WindowOutbox outbox) {
        return fits && follower.isReportable(outbox) && outbox.passesOn(mostGroups);
    }

    /** @param withholding the slides whose windows it leaves out */
    private void handOutWhole(Slice slice, Set<SharedSlides> withholding, BooleanSupplier hasTime) {
        var passing = new ArrayList<WindowOutbox>();
        for (WindowOutbox outbox : slice.windows) {
            if (outbox.slides().map(slides -> !withholding.contains(slides)).orElseGet(() -> passesOn(outbox))) {
                passing.add(outbox);
            } else if (outbox.slides().isEmpty()) {
                for (SharedTotalsDelta increment : slice.increments) {
                    outbox.dropSmallHistogramsOf(increment);
                    outbox.add(increment, hasTime);
                }
            }
        }
        for (SharedTotalsDelta increment : passing.isEmpty() ? List.<SharedTotalsDelta>of() : slice.increments) {
            passing.forEach(outbox -> outbox.passOn(increment));
            send(slice, increment.table().partial(), passing);
        }
    }

    /** The groups that those windows keep current cross once for them all. The others wait in their slides. */
    private void handOutByGroup(SharedSlides slides, Set<WindowOutbox> windows) {
        Set<GroupKey> names = currentGroups(windows);
        // Groups without new records are named only with the largest slice, or a hub would go through them for each.
        Slice largest = Collections.max(slices, Comparator.comparingLong(Slice::groups));
        for (Slice slice : slices) {
            List<WindowOutbox> own =
                    slice.windows.stream().filter(windows::contains).toList();
            for (SharedTotalsDelta increment : own.isEmpty() ? List.<SharedTotalsDelta>of() : slice.increments) {
                own.forEach(outbox -> outbox.countInSlides(increment));
                BitSet withheld = increment.groups().allRows();
                PartialTotals taken = takeOut(names, slice.start == largest.start, increment.table(), withheld);
                if (taken.size() > 0) {
                    send(slice, taken, own);
                }
                slides.add(slice.start, increment.table(), withheld);
            }
        }
        List<GroupKey> unnamed = windows.iterator().next().watched().stream()
                .filter(name -> !names.contains(name))
                .toList();
        largest.windows.stream()
                .filter(windows::contains)
                .forEach(outbox -> outbox.wanted().nameOnly(unnamed));
    }

    /** Returns the groups that all those windows want and none of them withholds, as many as there is room for. */
    private Set<GroupKey> currentGroups(Set<WindowOutbox> windows) {
        var names = new LinkedHashSet<GroupKey>();
        if (!mayShare
                || cellsLeft <= 0
                || !windows.stream().allMatch(one -> follower.isReportable(one) && one.canNameGroups())) {
            return names;
        }
        names.addAll(windows.iterator().next().watched());
        if (windows.stream().allMatch(outbox -> outbox.wantsAllOf(mostGroups))) {
            all.forEach(increment -> names.addAll(largestFirst(increment.groups())));
        }
        windows.forEach(outbox -> outbox.withheld().removeWithheld(names));
        names.removeIf(name -> (cellsLeft -= cellsOf(name)) < 0);
        return names;
    }

    private List<GroupKey> largestFirst(KeyedTotals groups) {
        int[] rows = new RowsByWeight(groups.allRows(), row -> groups.get(row, 0)).take((int) cellsLeft);
        return IntStream.of(rows)
                .mapToObj(row -> new GroupKey(groups.keys().get(row)))
                .toList();
    }

    private long cellsOf(GroupKey name) {
        long cells = SizeEstimator.cellsOfNames(1, name.bytes().length);
        for (Slice slice : slices) {
            for (SharedTotalsDelta increment : slice.increments) {
                cells += increment.table().bucketsOf(increment.groups().keys().find(name.bytes()));
            }
        }
        return 1 + cells;
    }

    /** Returns what the increment has of those groups, and clears their rows in the set. */
    private PartialTotals takeOut(Collection<GroupKey> names, boolean namesAll, IndexedPartial increment, BitSet rows) {
        PartialTotals taken = PartialTotals.empty(shape);
        for (GroupKey name : names) {
            int row = increment.groups().keys().find(name.bytes());
            if (row != NumberedKeySet.ABSENT) {
                increment.copy(row, taken);
                rows.clear(row);
            } else if (namesAll) {
                taken.groups().row(name.bytes(), 0, name.bytes().length);
            }
        }
        return taken;
    }

    private void send(Slice slice, PartialTotals totals, List<WindowOutbox> windows) {
        leaving.computeIfAbsent(windows, _ -> new ArrayList<>()).add(totals);
        windows.stream()
                .filter(WindowOutbox::keepsWhatItPassesOn)
                .flatMap(outbox -> outbox.slides().stream())
                .distinct()
                .forEach(slides -> slides.noteSent(slice.start, totals));
    }

    /** A shared block crosses once, but a hub stores its keys for each window, and holds all that until it has synced it. */
    private boolean hasTooLongKeysToShare() {
        long excessBytes = all.stream()
                .map(increment -> increment.groups().keys())
                .mapToLong(keys -> keys.keyBytes() - (long) LONG_KEY_BYTES * keys.size())
                .sum();
        return excessBytes > 0 && excessBytes * slices.getLast().windows.size() > MAX_SHARED_EXCESS_BYTES;
    }

    /** It is one block, unless the windows have different runs of buckets to catch up on. */
    private List<Block> blocksOf(List<PartialTotals> parts, List<WindowOutbox> outboxes) {
        PartialTotals sum = parts.size() == 1 ? parts.getFirst() : PartialTotals.empty(shape);
        if (parts.size() > 1) {
            parts.forEach(sum::addAll);
        }
        var alike = new LinkedHashMap<BandedHistograms.Form, List<Span>>();
        outboxes.forEach(outbox -> alike.computeIfAbsent(outbox.formOf(sum), _ -> new ArrayList<>())
                .add(outbox.window()));
        return alike.entrySet().stream()
                .map(some -> new Block(some.getValue(), some.getKey().applyTo(sum, shape)))
                .toList();
    }
}
