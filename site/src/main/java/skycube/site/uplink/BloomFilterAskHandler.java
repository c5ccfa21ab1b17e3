package skycube.site.uplink;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKey;
import skycube.wire.KeyBloomFilter;
import skycube.wire.OrderMessage.Ask;

/** Serves the {@link Ask#filters} for one sealed window. */
final class BloomFilterAskHandler {
    /** About how many slots of a filter cost as much as a cell. */
    private static final int SLOTS_PER_CELL = 64;

    private final Set<KeyBloomFilter> unread = new LinkedHashSet<>();

    /** The sizes of the filters that it has sent. A hub that lacks one has the window start over. */
    private final BitSet sentBits = new BitSet();

    private @Nullable KeyBloomFilter reply;

    void add(List<KeyBloomFilter> asked) {
        asked.stream()
                .filter(one -> !one.slots().isEmpty() || !sentBits.get(one.bits()))
                .forEach(unread::add);
    }

    /** About how many cells the replies are worth. */
    long backlog() {
        return unread.isEmpty()
                ? 0
                : unread.stream()
                        .mapToLong(one -> one.slots().isEmpty() ? (1 << one.bits()) / SLOTS_PER_CELL : 1)
                        .sum();
    }

    /** Makes the reply, and names the groups that must cross before it. */
    void read(WithheldTotals withholding, Consumer<GroupKey> wanted) {
        for (KeyBloomFilter asked : unread) {
            var used = new BitSet();
            withholding.forEachKey(key -> {
                int slot = KeyBloomFilter.slotOf(key, asked.bits());
                used.set(slot);
                if (asked.slots().get(slot)) {
                    wanted.accept(new GroupKey(key.toArray()));
                }
            });
            boolean wantsFilter = asked.slots().isEmpty();
            sentBits.set(asked.bits(), wantsFilter || sentBits.get(asked.bits()));
            KeyBloomFilter rest = wantsFilter ? new KeyBloomFilter(asked.bits(), used) : asked.complement();
            reply = reply == null ? rest : reply.and(rest);
        }
        unread.clear();
    }

    /** Call it only once the groups that were named have been taken out. */
    @Nullable
    KeyBloomFilter takeReply() {
        KeyBloomFilter taken = reply;
        reply = null;
        return taken;
    }
}
