package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.wire.vote.FinalWindowClaims;

/**
 * The bytes of a {@link Fleet}.
 *
 * <pre>
 * version foundedAt schema hubs(name joinedIn)* sites* [0 flags [format]] finalsMillis history [isVoter* claims]
 * </pre>
 *
 * The flags say which parts follow. A fleet of an earlier release has no part in brackets, and keeps its bytes, since those are signed.
 */
public final class FleetFormat {
    private static final int IS_VOTED = 1;
    private static final int HAS_FORMAT = 2;

    private FleetFormat() {}

    static void write(Fleet fleet, ByteWriter out) {
        SchemaFormat.write(fleet.schema(), out.varint(fleet.version()).signed(fleet.foundedAt()));
        out.list(fleet.hubs(), hub -> out.text(hub.name()).varint(hub.joinedIn()));
        out.list(fleet.sites(), site -> site.write(out));
        boolean hasFormat = fleet.format() > Fleet.FIRST_FORMAT;
        int flags = (fleet.voting().isPresent() ? IS_VOTED : 0) | (hasFormat ? HAS_FORMAT : 0);
        if (flags != 0 || fleet.finalsMillis() == 0) {
            out.varint(0).varint(flags);
        }
        if (hasFormat) {
            out.varint(fleet.format());
        }
        fleet.history().write(out.varint(fleet.finalsMillis()));
        fleet.voting().ifPresent(voting -> {
            Set<String> voters = Set.copyOf(voting.voters());
            fleet.sites().forEach(site -> out.flag(voters.contains(site.name())));
            voting.claims().write(out);
        });
    }

    public static Fleet read(ByteReader in) {
        long version = in.varint();
        long foundedAt = in.signed();
        Schema schema = SchemaFormat.read(in);
        List<Fleet.Hub> hubs = in.list(() -> new Fleet.Hub(in.text(), in.varint()));
        List<FleetSite> sites = in.list(() -> FleetSite.read(in));
        long first = in.varint();
        int flags = first == 0 ? in.below(2 * HAS_FORMAT) : 0;
        int format = (flags & HAS_FORMAT) == 0 ? Fleet.FIRST_FORMAT : in.below(Integer.MAX_VALUE);
        long finalsMillis = first == 0 ? in.varint() : first;
        var fleet = new Fleet(version, foundedAt, schema, hubs, sites, finalsMillis, SettingHistory.read(in))
                .withFormat(format);
        FleetSettings.requireReadable(fleet.history());
        return (flags & IS_VOTED) != 0 ? fleet.withVoting(readVoters(fleet, in), FinalWindowClaims.read(in)) : fleet;
    }

    private static List<String> readVoters(Fleet fleet, ByteReader in) {
        var voters = new ArrayList<String>();
        for (FleetSite site : fleet.sites()) {
            if (in.flag()) {
                voters.add(site.name());
            }
        }
        return voters;
    }
}
