package skycube.wire;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * One hub's word that it answers some queries, which differ only in their constants, from a single view. It binds no other hub, so
 * the hubs need not agree: a site reports what any of them uses. The journal's bundles.md has the reasons.
 *
 * <pre>
 * hub family:8 from refreshMillis lengths* constants* (place among the constants*)*
 * </pre>
 *
 * @param family names what the queries have in common
 * @param from it is about the windows that start at this time or later, until a newer bundle of that hub has the member
 * @param refreshMillis how often its members had to be reported when it was made
 * @param lengths it is only about windows of these lengths
 * @param members the sorted constants of each
 */
public record Bundle(
        String hub, long family, long from, long refreshMillis, List<Long> lengths, List<List<String>> members) {
    /** Their totals take about a kilobyte of a report. */
    public static final int MAX_CONSTANTS = 256;

    /** Those of all members, sorted. */
    public List<String> constants() {
        return members.stream().flatMap(List::stream).distinct().sorted().toList();
    }

    /** The same view and members, for another hub. */
    public Bundle copyFor(String otherHub, long otherFrom) {
        return new Bundle(otherHub, family, otherFrom, refreshMillis, lengths, members);
    }

    /** Whether both put the same windows of the same members into one view, but for when they begin. */
    public boolean isLike(Bundle other) {
        return family == other.family && lengths.equals(other.lengths) && members.equals(other.members);
    }

    public boolean overlaps(Bundle other) {
        return family == other.family
                && !Collections.disjoint(lengths, other.lengths)
                && !Collections.disjoint(new HashSet<>(members), other.members);
    }

    void write(ByteWriter out) {
        List<String> constants = constants();
        out.text(hub).fixed(family).varint(from).varint(refreshMillis);
        out.list(lengths, out::varint).list(constants, out::text);
        out.list(members, member -> out.list(member, constant -> out.varint(constants.indexOf(constant))));
    }

    static Bundle read(ByteReader in) {
        String hub = in.text();
        long family = in.fixed();
        long from = in.varint();
        long refreshMillis = in.varint();
        List<Long> lengths = in.list(in::varint);
        List<String> constants = in.list(in::text);
        List<List<String>> members = in.list(() -> in.list(() -> constants.get(in.below(constants.size()))));
        return new Bundle(hub, family, from, refreshMillis, lengths, members);
    }
}
