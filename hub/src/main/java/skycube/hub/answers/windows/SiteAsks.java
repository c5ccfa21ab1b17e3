package skycube.hub.answers.windows;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.hub.model.SiteNumbers;
import skycube.wire.OrderMessage.Ask;

/**
 * What the last evaluation of a window wants from the sites. Nobody changes the map or the sets.
 *
 * @param sites those that owe the window anything, asked or not, by their {@link SiteNumbers}
 * @param sitesToRestart those of them that have yet to report the whole window
 * @param nameBytes what the names in the asks cost
 */
public record SiteAsks(Map<String, TimedAsk> bySite, BitSet sites, BitSet sitesToRestart, long nameBytes) {
    static final SiteAsks NONE = new SiteAsks(Map.of(), new BitSet(), new BitSet(), 0);

    /** An ask, and when it was first wanted and last sent. */
    public static final class TimedAsk {
        public final Ask ask;
        public final long since;
        public long sentAt = Now.LONG_AGO;

        TimedAsk(Ask ask, Now now) {
            this.ask = ask;
            this.since = now.elapsed();
        }
    }

    /** An ask that has not changed keeps its times. */
    SiteAsks replacedBy(Map<String, Ask> asks, SiteNumbers numbers, Now now) {
        var next = new TreeMap<String, TimedAsk>();
        var asked = new BitSet();
        var toRestart = new BitSet();
        asks.forEach((site, ask) -> {
            next.put(
                    site,
                    bySite.get(site) instanceof TimedAsk old && old.ask.equals(ask) ? old : new TimedAsk(ask, now));
            asked.set(numbers.of(site));
            toRestart.set(numbers.of(site), ask.restart());
        });
        return new SiteAsks(
                next,
                asked,
                toRestart,
                asks.values().stream().mapToLong(Ask::nameBytes).sum());
    }

    /** Drops the asks, but keeps the sites that owe the window something. */
    SiteAsks withoutAsks() {
        return new SiteAsks(Map.of(), sites, sitesToRestart, 0);
    }

    /** Those sites have yet to complete the window, whether they are asked or not. */
    SiteAsks alsoOwedBy(BitSet open) {
        return new SiteAsks(bySite, either(sites, open), either(sitesToRestart, open), nameBytes);
    }

    private static BitSet either(BitSet one, BitSet other) {
        var either = (BitSet) one.clone();
        either.or(other);
        return either;
    }
}
