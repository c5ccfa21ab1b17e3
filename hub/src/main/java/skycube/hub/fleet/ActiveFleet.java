package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.cube.SchemaGrowth;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.claims.ClaimSender;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Fleet;
import skycube.wire.FleetFormat;
import skycube.wire.FleetSite;
import skycube.wire.FormatVersions;
import skycube.wire.SchemaFormat;
import skycube.wire.TopologyRefusedException;
import skycube.wire.vote.FinalWindowClaims;

/** The version of the fleet that this hub goes by. It stores each new one, and brings the hub's parts in line with it. */
public final class ActiveFleet {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveFleet.class);
    private static final byte[] KEY = StoreTable.FLEET.prefix();

    private static final String NO_MEMBER =
            "a place in the fleet, which does not list this hub; if it is to serve, restart the fleet's hub with a topology that adds it";

    private final String self;
    private final Fleet file;
    private final Store store;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final ClaimSender claims;
    /** Any thread may read it. */
    private volatile Fleet fleet;

    private long digest;
    private Optional<String> whyNotMember = Optional.empty();

    /**
     * @param file the topology file, as a draft
     * @throws TopologyRefusedException if the file lacks or changes a column that the cluster was founded with
     */
    public ActiveFleet(
            String self,
            Fleet file,
            Store store,
            LinkComponents links,
            AnswerComponents answers,
            ClaimSender claims,
            Now now) {
        this.claims = claims;
        this.self = self;
        this.file = file;
        this.store = store;

        this.links = links;
        this.answers = answers;
        fleet = read(store, KEY).orElse(file);
        activate(now);
    }

    public Fleet get() {
        return fleet;
    }

    long digest() {
        return digest;
    }

    /** Whether this hub is one of the fleet's. One that is not gives no answers. */
    public boolean hasSelf() {
        return fleet.hub(self).isPresent();
    }

    /** What this hub waits for, if it is not one of the fleet's. */
    public Optional<String> whyNotMember() {
        return whyNotMember;
    }

    /**
     * Goes by that version from now on, unless the present one is as new.
     *
     * @throws TopologyRefusedException if the file lacks or changes a column that the cluster was founded with
     */
    public void adopt(Fleet next, Now now) {
        if (!next.supersedes(fleet)) {
            return;
        }
        FormatVersions.requireKnown(next.format());
        if (next.hub(self).isEmpty()) {
            answers.disconnectFollowers();
        }
        boolean isSameCluster = !fleet.isDraft() && next.foundedAt() == fleet.foundedAt();
        if (!wasAskedAbout(next) && isSameCluster) {
            noteDoubtfulFinals(next, now);
        }
        if (!wasAskedAbout(next)
                && !(next.sites().equals(fleet.sites())
                        && next.schema().founding().equals(fleet.schema().founding()))) {
            // A hidden hub may have made an override of its own, so either version can have a change that the other
            // lacks.
            long claimed = claimedThrough(next);
            long soundUntil =
                    Math.min(Math.max(next.firstDifferenceFrom(fleet), claimed), fleet.firstDifferenceFrom(next));
            answers.discardFinalsAfter(isSameCluster ? soundUntil : Long.MIN_VALUE, claimed);
            forgetSitesThatCountAgain(name -> next.site(name).filter(_ -> isSameCluster));
        }
        write(store, KEY, next);
        fleet = next;
        LOG.info(
                "Going by version {} of the fleet: {} sites, and the hubs {}",
                next.version(),
                next.sites().size(),
                next.hubNames());
        activate(now);
    }

    static Optional<Fleet> read(Store store, byte[] key) {
        return Optional.ofNullable(store.get(key)).map(bytes -> FleetFormat.read(new ByteReader(bytes)));
    }

    static void write(Store store, byte[] key, Fleet fleet) {
        var out = new ByteWriter();
        fleet.write(out);
        store.write(List.of(new Store.Put(key, out.toArray())));
        store.sync();
    }

    /** Changes that were made while this hub was no member took no account of its finals, which may contradict them. */
    private boolean wasAskedAbout(Fleet next) {
        return next.foundedAt() == fleet.foundedAt()
                && hasSelf()
                && next.hub(self).equals(fleet.hub(self));
    }

    /** How far that version carries this hub's claims. The other hub has made no such window anew, and may lack its final. */
    private long claimedThrough(Fleet next) {
        return claims.sent().all().byClaimant().keySet().stream()
                .filter(claimant -> claimant != FinalWindowClaims.UNKNOWN_CLAIMANT)
                .mapToLong(claimant -> next.claims().madeBy(claimant).end())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** The window store does not remember which windows it has cleared after a site left, so none of those may rest on its old reports. */
    private void forgetSitesThatCountAgain(Function<String, Optional<FleetSite>> inNext) {
        for (FleetSite site : fleet.sites()) {
            Optional<FleetSite> after = inNext.apply(site.name());
            if (after.map(FleetSite::until).orElse(Long.MAX_VALUE) > site.until()
                    || after.map(ActiveFleet::writtenOffFrom).orElse(Long.MAX_VALUE) > writtenOffFrom(site)) {
                links.sites().forgetReports(site.name());
            }
        }
    }

    private static long writtenOffFrom(FleetSite site) {
        return site.writeOff().map(FleetSite.WriteOff::from).orElse(Long.MAX_VALUE);
    }

    /** The write of the fleet that follows makes the note last. */
    private void noteDoubtfulFinals(Fleet next, Now now) {
        Optional<RemovedHubWindows> before = hasSelf()
                ? Optional.of(
                        new RemovedHubWindows(Long.MAX_VALUE, links.sites().latestTime(now)))
                : RemovedHubWindows.read(store);
        before.map(known -> known.withChangeAfter(next.firstDifferenceFrom(fleet)))
                .ifPresent(doubtful -> {
                    doubtful.write(store);
                    doubtful.describe().ifPresent(LOG::error);
                });
    }

    private String explainAbsence() {
        return NO_MEMBER
                + RemovedHubWindows.read(store)
                        .map(doubtful -> ". It was removed"
                                + doubtful.describe().map(". "::concat).orElse(""))
                        .orElse("");
    }

    private void activate(Now now) {
        if (!SchemaGrowth.contains(file.schema(), fleet.schema().founding())) {
            throw new TopologyRefusedException(
                    ("the topology's schema is %s, but the cluster's is %s. Stored totals and"
                                    + " answers were made under that one, so it cannot change, except by gaining columns: put it back, or start a new cluster")
                            .formatted(SchemaFormat.describe(file.schema()), SchemaFormat.describe(fleet.schema())));
        }
        whyNotMember = hasSelf() ? Optional.empty() : Optional.of(explainAbsence());
        whyNotMember.ifPresent(why -> LOG.error("This hub gives no answers. It waits for {}", why));
        digest = fleet.digest();
        links.onFleet(fleet, now);
        claims.onFleet(fleet);
        fleet.sites().forEach(links.sites()::applyLosses);
        answers.onFleet(fleet);
        RemovedHubWindows.read(store).ifPresent(removal -> answers.setRemovedAt(removal.upTo()));
    }
}
