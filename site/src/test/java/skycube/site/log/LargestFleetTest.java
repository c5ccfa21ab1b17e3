package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.site.log.raft.EntryId;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.store.Checkpoint;
import skycube.wire.CatalogMessage;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSettings;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;
import skycube.wire.MessageCodec;
import skycube.wire.SettingHistory;
import skycube.wire.SignedEntry;

/** A fleet is never cut into pieces, so the largest one must fit wherever a fleet goes. */
class LargestFleetTest {
    private static final long START = 1_800_000_000_000L;
    /** A link takes 32 MiB in one message, and a call to the site's leader 24 MiB. This leaves ample room in both. */
    private static final int MAX_BYTES = 4 << 20;

    private final Fleet fleet = new Fleet(
            Integer.MAX_VALUE,
            START,
            Schema.CDN,
            List.of(new Fleet.Hub(longName(0), 1), new Fleet.Hub(longName(1), 1)),
            IntStream.range(0, Fleet.MAX_SITES).mapToObj(LargestFleetTest::site).toList(),
            START,
            new SettingHistory(LongStream.rangeClosed(1, SettingHistory.MAX_ENTRIES)
                    .mapToObj(number ->
                            new SettingHistory.Entry(number, FleetSettings.regionOf(site(0)), longName(number)))
                    .toList()));

    @Test
    void itFitsInAMessage() {
        var message = new CatalogMessage.Definitions(SignedEntry.unsigned(List.of(fleet)), true);
        byte[] bytes = MessageCodec.encode(message);

        assertThat(fleet.regionChanges()).isEqualTo(Fleet.MAX_REGION_CHANGES);
        assertThat(Math.max(bytes.length, fleet.bytes())).isLessThan(MAX_BYTES);
        assertThat(MessageCodec.decode(bytes)).isEqualTo(message);
    }

    @Test
    void itFitsInASitesLog() throws IOException {
        var replica = new Replica(Schema.CDN, (_, _) -> {}, _ -> {});
        replica.reset(Checkpoint.origin(new MemoryRecords()));
        byte[] command = CommandCodec.encode(new Command.Remember(SignedEntry.unsigned(List.of(fleet))));
        List<byte[]> entries =
                RaftEntries.pack(1, List.of(CommandCodec.encode(new Command.BeginEpoch(1, 7, START)), command));

        for (int index = 0; index < entries.size(); index++) {
            replica.apply(new EntryId(1, index), entries.get(index));
        }

        assertThat(command.length).isLessThan(MAX_BYTES);
        assertThat(ForwardedCommands.decode(Schema.CDN, command)).isInstanceOf(Command.Remember.class);
        assertThat(entries).allMatch(entry -> entry.length <= RunningRatisServer.MAX_ENTRY_BYTES);
        assertThat(replica.summary().catalog().fleet()).contains(fleet);
    }

    private static FleetSite site(int number) {
        FleetSite site = FleetSite.of(
                        new ClusterLayout.Site(new SiteLocation(longName(number), longName(number)), longName(0)))
                .with(new FleetSite.WriteOff(START, START));
        for (int loss = 0; loss <= FleetSite.MAX_LOSSES; loss++) {
            var epoch = new LogHistory.Epoch(31L * number + loss + 1, 1L << 50, START, START, true);
            site = site.with(new FleetSite.DataLoss(START, START, LogHistory.EMPTY.with(epoch)));
        }
        return number < Fleet.MAX_REGION_CHANGES ? site.withRegion(longName(number + 1), START) : site;
    }

    private static String longName(long number) {
        return "%063d".formatted(number);
    }
}
