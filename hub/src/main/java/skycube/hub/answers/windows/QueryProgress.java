package skycube.hub.answers.windows;

import java.util.BitSet;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.answers.windows.ParkedRanges.Range;

/**
 * How far one query has come, as the disk has it.
 *
 * <pre>
 * finalBefore
 * a set flag        releases without nulls end before it
 * isInheritor       it is left out if it is false and nothing follows, since release 0.3.0 reads any byte here as true
 * parkedUnder, the ranges      only from format 10 on; each is its two times and its sites
 * </pre>
 *
 * @param finalBefore all windows that start before this are final
 * @param countsNulls false if a release without nulls has stored it
 * @param isInheritor see {@link SharedPlan#unconfirmedInheritors}
 * @param parkedUnder the digest of the fleet in which the windows were parked
 * @param parked their sites are given by their places in that fleet's list
 */
record QueryProgress(long finalBefore, boolean countsNulls, boolean isInheritor, long parkedUnder, List<Range> parked) {
    byte[] toBytes() {
        var out = new ByteWriter().signed(finalBefore).flag(true);
        if (isInheritor || !parked.isEmpty()) {
            out.flag(isInheritor);
        }
        if (!parked.isEmpty()) {
            out.fixed(parkedUnder)
                    .list(
                            parked,
                            range -> out.signed(range.from())
                                    .signed(range.to())
                                    .bytes(range.sites().toByteArray()));
        }
        return out.toArray();
    }

    static QueryProgress of(byte[] stored) {
        var in = new ByteReader(stored);
        long finalBefore = in.signed();
        boolean countsNulls = in.remaining() > 0 && in.flag();
        boolean isInheritor = in.remaining() > 0 && in.flag();
        return in.remaining() == 0
                ? new QueryProgress(finalBefore, countsNulls, isInheritor, 0, List.of())
                : new QueryProgress(
                        finalBefore,
                        countsNulls,
                        isInheritor,
                        in.fixed(),
                        in.list(() -> new Range(in.signed(), in.signed(), BitSet.valueOf(in.bytes()), false)));
    }
}
