package skycube.site.uplink;

import java.util.List;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.FlowMessage.RecordRate;
import skycube.wire.OverdueProducers;

/** Tells the hubs how many records the site saves. One hub is told, which tells the other. They take turns, since they may not reach each other. */
final class RecordRateReporter {
    /** The hubs must know a site's share of the records within a minute. */
    private static final long REPORT_MILLIS = 20_000;

    private static final long LOOK_MILLIS = 250;

    private long lookedAt = Now.LONG_AGO;
    private long sentAt = Now.LONG_AGO;
    private int reports;
    private RecordRate told = new RecordRate(0, 0, 0, OverdueProducers.NONE);

    /** Both hubs are told of each seal that passes over producers, since alerts wait for that, and at once if the rate rises by a quarter, as at a site that was idle. */
    void poll(Uplink.Parts parts, List<HubConnection> hubs, Catalog catalog, Now now) {
        if (now.since(lookedAt) < LOOK_MILLIS
                || catalog.fleet().filter(Feature.SITE_RATES::isOnIn).isEmpty()) {
            return;
        }
        lookedAt = now.elapsed();
        List<HubConnection> open = hubs.stream().filter(HubConnection::isUp).toList();
        if (open.isEmpty() || !(parts.cube().recordRate(now.wall()).orElse(null) instanceof RecordRate rate)) {
            return;
        }
        OverdueProducers overdue = parts.cube().silence().overdue().asOf(rate.through());
        boolean hasChanged = !overdue.equals(told.overdue()) || rate.recordsPerHour() > 1.25 * told.recordsPerHour();
        if (hasChanged || now.since(sentAt) >= REPORT_MILLIS) {
            (hasChanged ? open : List.of(open.get(Math.floorMod(reports++, open.size()))))
                    .forEach(hub -> hub.send(rate.with(overdue), now));
            told = rate.with(overdue);
            sentAt = now.elapsed();
        }
    }
}
