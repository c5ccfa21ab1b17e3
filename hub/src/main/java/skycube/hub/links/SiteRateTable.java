package skycube.hub.links;

import static java.util.stream.Collectors.toMap;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.SiteShares;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FlowMessage.RecordRate;
import skycube.wire.OverdueProducers;
import skycube.wire.PeerMessage.SiteRates;
import skycube.wire.Session;

/**
 * Keeps each site's rate of records, from which the {@link SiteShares} follow. When a site stops reporting, the other sites' rates are kept with its
 * own, so its share does not drift with their days and nights. The rates are stored, and the hubs tell each other of them.
 *
 * <pre>
 * '%' site     {@link SiteRates} of that site alone
 * </pre>
 */
public final class SiteRateTable {
    /** A site that reaches both hubs tells each of them every 40 s. */
    private static final long STOPPED_MILLIS = 60_000;

    private static final long PUBLISH_MILLIS = 5_000;

    /** @param fleetThen see {@link SiteRates#fleetThen} */
    private record Known(RecordRate rate, Map<String, Long> fleetThen, long heardAt) {}

    private final Store store;
    private final Map<String, Known> bySite = new TreeMap<>();
    private final Set<String> unsaved = new TreeSet<>();
    private final Set<String> untold = new TreeSet<>();
    private @Nullable Session toldOn;
    private long publishedAt = Now.LONG_AGO;
    private volatile SiteShares shares = SiteShares.UNKNOWN;

    SiteRateTable(Store store, Now start) {
        this.store = store;
        store.scan(StoreTable.SITE_RATES.prefix(), (_, value) -> merge(SiteRates.read(new ByteReader(value)), start));
        unsaved.clear();
        publish();
    }

    /** Any thread may ask. */
    public SiteShares shares() {
        return shares;
    }

    /** By site, as each last said. */
    public Map<String, OverdueProducers> overdueProducers() {
        return bySite.entrySet().stream()
                .collect(toMap(Map.Entry::getKey, site -> site.getValue().rate.overdue()));
    }

    void onReport(String site, RecordRate report, Now now) {
        Known before = bySite.get(site);
        if (before == null || report.through() > before.rate.through()) {
            put(site, new Known(before == null ? report : continued(before.rate, report), Map.of(), now.elapsed()));
            untold.add(site);
        }
    }

    /** The newer rate counts. Of equal ones, that counts which has the other sites' rates. */
    void merge(SiteRates news, Now now) {
        news.rates().forEach((site, rate) -> {
            Known own = bySite.get(site);
            if (own == null
                    || rate.through() > own.rate.through()
                    || (rate.through() == own.rate.through()
                            && own.fleetThen.isEmpty()
                            && !news.fleetThen().isEmpty())) {
                put(site, new Known(rate, news.fleetThen(), now.elapsed()));
            }
        });
    }

    /** It does not sync, because the next frame's commit does. */
    void poll(Fleet fleet, @Nullable Session peer, Now now) {
        if (!Feature.SITE_RATES.isOnIn(fleet) || (peer == toldOn && now.since(publishedAt) < PUBLISH_MILLIS)) {
            return;
        }
        publishedAt = now.elapsed();
        noteStoppedSites(now);
        if (!unsaved.isEmpty()) {
            store.write(unsaved.stream().map(this::change).toList());
            unsaved.clear();
            publish();
        }
        if (peer != null) {
            messagesOf(peer == toldOn ? untold : bySite.keySet()).forEach(message -> peer.send(message, now));
        }
        untold.clear();
        toldOn = peer;
    }

    /** A node that has restarted has counted less than the hub knows of, so the earlier rate stands for the rest of the hour. */
    private static RecordRate continued(RecordRate earlier, RecordRate report) {
        if (report.millis() >= earlier.millis() || earlier.recordsPerHour() == 0) {
            return report;
        }
        long added = Math.min(report.through() - earlier.through(), report.millis());
        long kept = Math.min(earlier.millis(), RecordRate.HOUR_MILLIS - added);
        double records = (double) earlier.recordsPerHour() * kept + (double) report.recordsPerHour() * added;
        return new RecordRate(report.through(), kept + added, Math.round(records / (kept + added)), report.overdue());
    }

    private void put(String site, Known known) {
        bySite.put(site, known);
        unsaved.add(site);
    }

    private void noteStoppedSites(Now now) {
        Map<String, Long> present = presentRates();
        Map.copyOf(bySite).forEach((site, known) -> {
            if (known.fleetThen.isEmpty() && now.since(known.heardAt) >= STOPPED_MILLIS) {
                put(site, new Known(known.rate, present, known.heardAt));
            }
        });
    }

    private void publish() {
        Map<String, Long> present = presentRates();
        shares = new SiteShares(bySite.entrySet().stream()
                .collect(toMap(
                        Map.Entry::getKey,
                        site -> site.getValue().fleetThen.isEmpty() ? present : site.getValue().fleetThen)));
    }

    private Map<String, Long> presentRates() {
        return bySite.entrySet().stream()
                .collect(toMap(Map.Entry::getKey, site -> site.getValue().rate.recordsPerHour()));
    }

    /** Sites that stopped together share one message. */
    private Collection<SiteRates> messagesOf(Set<String> sites) {
        var byFleet = new LinkedHashMap<Map<String, Long>, SiteRates>();
        for (String site : sites) {
            if (bySite.get(site) instanceof Known known) {
                byFleet.computeIfAbsent(known.fleetThen, then -> new SiteRates(new HashMap<>(), then))
                        .rates()
                        .put(site, known.rate);
            }
        }
        return byFleet.values();
    }

    private Store.Change change(String site) {
        var out = new ByteWriter();
        messagesOf(Set.of(site)).forEach(message -> message.write(out));
        return new Store.Put(StoreTable.SITE_RATES.key().text(site).toArray(), out.toArray());
    }
}
