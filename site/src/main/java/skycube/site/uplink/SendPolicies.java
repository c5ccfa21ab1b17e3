package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.wire.OrderMessage.Steer;

/** Holds one view's {@link SendPolicy} for each length of window. */
final class SendPolicies {
    private final Map<Long, SendPolicy> byLength = new TreeMap<>();
    private final WantedPercentileBands bands = new WantedPercentileBands();

    SendPolicy of(long length) {
        return byLength.computeIfAbsent(length, _ -> new SendPolicy(bands));
    }

    WantedPercentileBands bands() {
        return bands;
    }

    void demand(List<ViewDemand> demands) {
        bands.demand(demands);
        demands.forEach(demand -> of(demand.windows().length()));
        byLength.forEach((length, policy) -> policy.demand(demands.stream()
                .filter(demand -> demand.windows().length() == length)
                .toList()));
    }

    void beforeRefresh(ViewOutboxes outboxes, Now now) {
        byLength.forEach((length, policy) -> policy.beforeRefresh(
                outboxes.open().filter(outbox -> outbox.window().length() == length), now));
    }

    /** Drops the policies that neither a demand nor an outbox needs. */
    void retain(List<ViewDemand> demands, Collection<WindowOutbox> outboxes) {
        byLength.keySet()
                .retainAll(Stream.concat(
                                demands.stream().map(demand -> demand.windows().length()),
                                outboxes.stream().map(outbox -> outbox.window().length()))
                        .collect(Collectors.toSet()));
    }

    /** Tags are looked for in the two oldest open windows, which have the most groups. */
    void onSteer(Steer steer, Collection<WindowOutbox> outboxes) {
        SendPolicy policy = byLength.get(steer.length());
        if (policy != null) {
            boolean finer = !policy.sieves(false).equals(steer.sieves());
            List<WindowOutbox> steered = outboxes.stream()
                    .filter(outbox -> outbox.window().length() == steer.length())
                    .toList();
            var watch = new ArrayList<>(steer.watch());
            steered.stream()
                    .filter(outbox -> !outbox.isSealed() && !steer.watchByTag().isEmpty())
                    .limit(2)
                    .forEach(outbox ->
                            watch.addAll(groupsWith(outbox.withheld(), new IntOpenHashSet(steer.watchByTag()))));
            policy.steer(steer);
            policy.watched().addAll(watch);
            steered.forEach(outbox -> outbox.onSteer(watch, finer));
        }
    }

    /** Returns the groups that have one of those tags, but not many more than there are tags. */
    private static List<GroupKey> groupsWith(WithheldTotals withheld, IntSet tags) {
        return withheld.slides()
                .map(WindowSlides::keys)
                .orElseGet(
                        () -> withheld.hasTables() ? Stream.of(withheld.cells().keys()) : Stream.empty())
                .flatMap(keys -> IntStream.range(0, Math.min(keys.size(), WindowOutbox.MANY_GROUPS))
                        .mapToObj(row -> new GroupKey(keys.get(row))))
                .filter(group -> tags.contains(Steer.tagOf(group)))
                .distinct()
                .limit(2L * tags.size())
                .toList();
    }
}
