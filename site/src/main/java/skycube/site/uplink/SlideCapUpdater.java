package skycube.site.uplink;

import java.util.List;
import java.util.stream.Stream;
import skycube.cube.ViewShape;

/**
 * Shows a group to those of some overlapping windows whose caps it may exceed. An older window has higher caps, and no window has
 * more of a group than the tables have in all. So most groups are shown to no window or only to the youngest, and the work does not
 * grow with the number of windows.
 */
final class SlideCapUpdater {
    /** The youngest first. */
    private final WindowSlides[] windows;

    private final CappedQuantity[] quantities;
    /** By quantity and window, the lowest cap of that window and the older ones. Caps only rise, so these may be out of date. */
    private final long[][] lowestCaps;

    private final GroupSums added;
    private final GroupSums all;
    private final GroupSums recent;
    private final GroupSums inWindow;

    /** @param windows the youngest first */
    SlideCapUpdater(List<WindowSlides> windows, ViewShape shape) {
        this.windows = windows.toArray(WindowSlides[]::new);
        quantities = windows.stream()
                .flatMap(window -> window.caps().quantities())
                .distinct()
                .toArray(CappedQuantity[]::new);
        lowestCaps = new long[quantities.length][windows.size()];
        for (int quantity = 0; quantity < quantities.length; quantity++) {
            long lowest = Long.MAX_VALUE;
            for (int window = windows.size() - 1; window >= 0; window--) {
                lowest = Math.min(lowest, windows.get(window).caps().greatestSeen(quantities[quantity]));
                lowestCaps[quantity][window] = lowest;
            }
        }
        added = newSums(shape);
        all = newSums(shape);
        recent = newSums(shape);
        inWindow = newSums(shape);
    }

    /** That row has just been added to the group, in a slide that all the windows have. */
    void onAdded(GroupHistory group, IndexedPartial table, int row) {
        added.set(table, row);
        group.readAll(all);
        int reach = 0;
        for (int at = 0; at < quantities.length; at++) {
            long gain = quantities[at].valueOf(added);
            if (!quantities[at].fold().isAdditive()) {
                reach = extend(reach, at, gain);
            } else if (gain > 0) {
                reach = extend(reach, at, quantities[at].mostWithin(all));
            }
        }
        show(group, reach);
    }

    /** Looks at a row of the middle table anew. A group that exceeds a cap has half of that in one of the window's two tables. */
    void review(GroupHistory group, int row) {
        all.clear();
        all.addAtMost(group.middle().groups(), row);
        all.addAtMost(group.middle().groups(), row);
        if (reachOfAll() > 0) {
            group.moveTo(row);
            review(group);
        }
    }

    /** Looks anew at the group that it points at. */
    void review(GroupHistory group) {
        group.readAll(all);
        show(group, reachOfAll());
    }

    private int reachOfAll() {
        int reach = 0;
        for (int at = 0; at < quantities.length; at++) {
            reach = extend(reach, at, quantities[at].mostWithin(all));
        }
        return reach;
    }

    /** Returns how many windows must see a group that may have that value, given that so many must anyway. */
    private int extend(int reach, int quantity, long value) {
        int extended = reach;
        while (extended < windows.length && value > lowestCaps[quantity][extended]) {
            extended++;
        }
        return extended;
    }

    private void show(GroupHistory group, int reach) {
        if (reach == 0) {
            return;
        }
        long newestSlide = group.rewind();
        recent.clear();
        for (int at = 0; at < reach; at++) {
            WindowSlides window = windows[at];
            if (newestSlide < window.endSlide()) {
                group.addBackTo(window.firstSlide(), recent);
                window.consider(group, recent);
            } else {
                inWindow.clear();
                group.forEachEntry(window.firstSlide(), window.endSlide(), inWindow::add);
                window.consider(group, inWindow);
            }
        }
    }

    private GroupSums newSums(ViewShape shape) {
        return new GroupSums(shape, Stream.of(quantities).mapToInt(CappedQuantity::measure));
    }
}
