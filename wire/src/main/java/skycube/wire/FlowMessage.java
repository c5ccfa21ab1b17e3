package skycube.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;

/** The messages that tell a site how much a hub can take, and needs. {@link FlowMessageFormats} has their bytes. */
public sealed interface FlowMessage extends Message {
    /** The lateness that is in force at the sending site. Its seals trail the time by as much. */
    record Lateness(long millis) implements FlowMessage {}
    /**
     * A site's records over the span that ends at {@code through}, and is at most an hour long.
     *
     * @param millis the span's length. It is shorter while the node that counts has not run for an hour
     * @param overdue the producers whose records its last slice lacks
     */
    record RecordRate(long through, long millis, long recordsPerHour, OverdueProducers overdue) implements FlowMessage {
        public static final long HOUR_MILLIS = 3_600_000;

        void write(ByteWriter out) {
            overdue.write(out.varint(through / 1_000).varint(millis / 1_000).varint(recordsPerHour));
        }

        public RecordRate with(OverdueProducers lacking) {
            return new RecordRate(through, millis, recordsPerHour, lacking);
        }

        static RecordRate read(ByteReader in) {
            var rate = new RecordRate(
                    1_000 * in.varint(), 1_000L * in.below(3_601), in.varint(), OverdueProducers.read(in));
            if (rate.through < 0 || rate.recordsPerHour < 0) {
                throw new CorruptException("a rate of records is negative");
            }
            return rate;
        }
    }

    /**
     * From a hub to its sites, whenever it changes.
     *
     * @param relays whether it reaches the other hub, with room to spare
     * @param neededFrom the hub has final answers for all of this site's windows that start before this
     * @param knowsAllQueries whether the site has been given every query that either hub has acknowledged, and every fleet
     * @param pace in bytes a second, this site's share of the backlog that the hub can take
     * @param openPace the most of that which may go to open windows. Those stay in memory until the hub says they are full.
     * @param full windows of which the hub can hold no more small groups, so that they must wait to be asked for
     */
    record FlowControl(
            boolean relays, long neededFrom, boolean knowsAllQueries, long pace, long openPace, List<Full> full)
            implements FlowMessage {}

    record Full(long view, Span window) {}

    /**
     * From a hub to its sites and the other hub: a change of the {@link WatchTag}s that are watched. A session begins with none. The
     * tags are in ascending order.
     */
    record Watched(IntList added, IntList removed) implements FlowMessage {
        public static Watched between(IntSet before, IntSet after) {
            return new Watched(lacking(before, after), lacking(after, before));
        }

        public void applyTo(IntSet tags) {
            removed.forEach(tags::remove);
            tags.addAll(added);
        }

        private static IntList lacking(IntSet some, IntSet wanted) {
            return IntArrayList.toList(
                    wanted.intStream().filter(tag -> !some.contains(tag)).sorted());
        }
    }
}
